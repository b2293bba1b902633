package io.freshet.mysql.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.mysql.server.Charsets;
import io.freshet.mysql.server.Packets;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * An event that has a statement, as its client sent it.
 *
 * @param database the session's default, or empty
 * @param raw a character for each byte. The server itself writes the statements that begin and end transactions, always alike.
 * @param collation the number of one of the client's character set's, or 0 if the event doesn't say
 */
record Query(String database, String raw, boolean whole, long sqlMode, int collation) {
    private static final int STATUS_AT = 13;

    // The status variables that come first. Each is a code and a value.
    private static final int FLAGS = 0;
    private static final int SQL_MODE = 1;
    private static final int AUTO_INCREMENT = 3;
    private static final int CHARSET = 4;
    private static final int CATALOG = 6;

    private static final long ANSI_QUOTES = 1 << 2;
    private static final long NO_BACKSLASH_ESCAPES = 1 << 20;

    static Query of(Event event) {
        ByteBuffer body = event.body();
        int start = body.position();
        int nameLength = Byte.toUnsignedInt(body.get(start + 8));
        int name = start + STATUS_AT + Short.toUnsignedInt(body.getShort(start + 11));
        int text = name + nameLength + 1;
        long sqlMode = 0;
        int collation = 0;
        for (int at = start + STATUS_AT; at < name; ) {
            int code = body.get(at++);
            sqlMode = code == SQL_MODE ? body.getLong(at) : sqlMode;
            collation = code == CHARSET ? Short.toUnsignedInt(body.getShort(at)) : collation;
            at = switch (code) {
                case FLAGS, AUTO_INCREMENT -> at + Integer.BYTES;
                case SQL_MODE -> at + Long.BYTES;
                case CATALOG -> at + 1 + Byte.toUnsignedInt(body.get(at));
                default -> name;
            };
        }
        return new Query(
                new String(Packets.arrayOf(body), name, nameLength, UTF_8),
                new String(Packets.arrayOf(body), text, body.limit() - text, ISO_8859_1),
                event.whole(),
                sqlMode,
                collation);
    }

    /** Empty if it can have changed neither a table nor the catalog. */
    Optional<Effect> effectOn(String followed, Charsets charsets) throws IOException {
        Optional<String> text = charsets.decode(raw, collation);
        Tokens.Quoting quoting = (sqlMode & NO_BACKSLASH_ESCAPES) != 0
                ? Tokens.Quoting.NO_BACKSLASH_ESCAPES
                : (sqlMode & ANSI_QUOTES) != 0 ? Tokens.Quoting.ANSI_QUOTES : Tokens.Quoting.USUAL;
        return new Statement(database, new Tokens(text.orElse(raw), quoting), followed)
                .effect(whole && text.isPresent());
    }
}
