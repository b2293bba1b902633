package io.freshet.mysql.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Reads what clients have sent in their own character sets. The server converts it, since Java's tables are not quite its own. For one thread. */
public final class Charsets {
    private static final int MOST_BYTES = 1 << 20;

    private final Session.Opener server;
    private final Set<Integer> ofUtf8 = new HashSet<>();

    public Charsets(Session.Opener server) {
        this.server = server;
    }

    /**
     * Empty if it is not valid there, or too long.
     *
     * @param raw a character for each byte
     * @param collation the server's number for one of the character set's
     */
    public Optional<String> decode(String raw, int collation) throws IOException {
        byte[] bytes = raw.getBytes(ISO_8859_1);
        if (ofUtf8.contains(collation) || raw.chars().allMatch(one -> one <= Byte.MAX_VALUE)) {
            return Optional.of(new String(bytes, UTF_8));
        }
        try (Session session = server.open()) {
            String name = session.value(
                    "SELECT MAX(CHARACTER_SET_NAME) FROM information_schema.COLLATIONS WHERE ID = " + collation);
            if (name.matches("utf8mb[34]|binary")) {
                ofUtf8.add(collation);
                return decode(raw, collation);
            }
            if (name.isEmpty() || bytes.length > MOST_BYTES) {
                return Optional.empty();
            }
            List<String> read = session.rows("""
                    SELECT text, CAST(CONVERT(text USING %1$s) AS BINARY) = sent
                    FROM (SELECT CONVERT(CONVERT(sent USING %1$s) USING utf8mb4) text, sent FROM (SELECT X'%2$s' sent) a) b""".formatted(name, HexFormat.of().formatHex(bytes)))
                    .getFirst();
            return Optional.of(read.getFirst()).filter(_ -> read.getLast().equals("1"));
        }
    }
}
