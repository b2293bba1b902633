package io.freshet.postgres.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.charset.Charset;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A server's encoding in which some bytes stand for no character. The server stores them, but can't convert them, and would
 * send nothing after a row that has one. So Freshet converts such a database's text itself.
 */
public final class CodePage {
    static final Map<String, String> CHARSETS = Map.ofEntries(
            Map.entry("WIN874", "x-windows-874"),
            Map.entry("WIN1250", "windows-1250"),
            Map.entry("WIN1251", "windows-1251"),
            Map.entry("WIN1252", "windows-1252"),
            Map.entry("WIN1253", "windows-1253"),
            Map.entry("WIN1254", "windows-1254"),
            Map.entry("WIN1255", "windows-1255"),
            Map.entry("WIN1257", "windows-1257"),
            Map.entry("WIN1258", "windows-1258"),
            Map.entry("LATIN3", "ISO-8859-3"),
            Map.entry("ISO_8859_6", "ISO-8859-6"),
            Map.entry("ISO_8859_7", "ISO-8859-7"),
            Map.entry("ISO_8859_8", "ISO-8859-8"));

    private static final byte NEVER_IN_UTF8 = -1;

    private final Charset charset;
    private final byte[][] utf8 = new byte[1 << Byte.SIZE][];

    private CodePage(Charset charset) {
        this.charset = charset;
        for (int code = 0; code < utf8.length; code++) {
            String letter = new String(new byte[] {(byte) code}, charset);
            utf8[code] = letter.equals("\ufffd") ? new byte[] {NEVER_IN_UTF8, (byte) code} : letter.getBytes(UTF_8);
        }
    }

    /** Null if the server can convert all that it stores in this encoding. */
    public static @Nullable CodePage of(String encoding) {
        String name = CHARSETS.get(encoding);
        return name == null ? null : new CodePage(Charset.forName(name));
    }

    public Charset charset() {
        return charset;
    }

    /** Text with a byte that is no character comes out as invalid UTF-8, and still differs from any other. */
    public byte[] toUtf8(byte[] text, int offset, int length) {
        ByteArrayOutputStream out = new ByteArrayOutputStream(length);
        for (int i = offset; i < offset + length; i++) {
            out.writeBytes(utf8[Byte.toUnsignedInt(text[i])]);
        }
        return out.toByteArray();
    }
}
