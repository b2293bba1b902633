package io.freshet.expr.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlException;
import io.freshet.expr.Datum;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** {@code aclitem}. A value is BYTES: the OIDs of the grantee and the grantor, and then its text, such as {@code ana=r/freshet}. */
public record GrantType() implements PlainBytesType {
    private static final int HEADER = 2 * Integer.BYTES;
    private static final String LETTERS = "arwdDxtXUCTcsAm";
    private static final List<String> PRIVILEGES = List.of(
            "INSERT",
            "SELECT",
            "UPDATE",
            "DELETE",
            "TRUNCATE",
            "REFERENCES",
            "TRIGGER",
            "EXECUTE",
            "USAGE",
            "CREATE",
            "TEMPORARY",
            "CONNECT",
            "SET",
            "ALTER SYSTEM",
            "MAINTAIN");

    /** One privilege that a value grants. A grantee of 0 is everyone. */
    public record Granted(long grantor, long grantee, String privilege) {}

    /**
     * The value in which one role grants these to another.
     *
     * @param granteeName empty for everyone
     */
    public static Datum of(
            long grantee, String granteeName, Collection<String> privileges, long grantor, String grantorName) {
        StringBuilder text = new StringBuilder(quoted(granteeName)).append('=');
        privileges.stream().mapToInt(PRIVILEGES::indexOf).sorted().forEach(place -> text.append(LETTERS.charAt(place)));
        byte[] bytes = text.append('/').append(quoted(grantorName)).toString().getBytes(UTF_8);
        return Datum.of(ByteBuffer.allocate(HEADER + bytes.length)
                .putInt((int) grantee)
                .putInt((int) grantor)
                .put(bytes)
                .array());
    }

    /** The privileges that letters such as {@code rw} stand for. */
    public static List<String> privileges(String letters) {
        return letters.chars()
                .mapToObj(letter -> PRIVILEGES.get(LETTERS.indexOf(letter)))
                .toList();
    }

    public static Stream<Granted> explode(Datum value) {
        ByteBuffer header = ByteBuffer.wrap(value.bytes());
        long grantee = Integer.toUnsignedLong(header.getInt());
        long grantor = Integer.toUnsignedLong(header.getInt());
        String text = new GrantType().format(value);
        int start = text.indexOf('=', endOfName(text)) + 1;
        return privileges(text.substring(start, text.indexOf('/', start))).stream()
                .map(privilege -> new Granted(grantor, grantee, privilege));
    }

    private static int endOfName(String text) {
        int at = 0;
        while (text.charAt(at) == '"') {
            at = text.indexOf('"', at + 1) + 1;
        }
        return at;
    }

    private static String quoted(String name) {
        return name.matches("\\w*") ? name : '"' + name.replace("\"", "\"\"") + '"';
    }

    @Override
    public Datum parse(String text) {
        throw SqlException.unsupported("reading an aclitem");
    }

    @Override
    public Datum receive(byte[] binary) {
        return parse("");
    }

    @Override
    public String format(Datum value) {
        return new String(value.bytes(), HEADER, value.bytes().length - HEADER, UTF_8);
    }

    @Override
    public byte[] send(Datum value) {
        return formatUtf8(value);
    }
}
