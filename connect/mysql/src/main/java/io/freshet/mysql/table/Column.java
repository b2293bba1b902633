package io.freshet.mysql.table;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.freshet.connect.api.Edits;
import io.freshet.core.codec.Tag;
import io.freshet.mysql.server.Session;
import java.util.HexFormat;
import java.util.List;

/**
 * A column as MySQL has it.
 *
 * @param size of a {@code BINARY}, which the log gives without its trailing zeros; otherwise 0
 * @param collation empty unless it holds text
 * @param labels of an enum or a set
 */
public record Column(String name, Kind kind, int size, String collation, List<String> labels) {
    /** How its values are read. */
    public enum Kind {
        @Tag(1)
        LEFT_OUT,
        @Tag(2)
        SIGNED,
        @Tag(3)
        UNSIGNED,
        @Tag(4)
        BITS,
        @Tag(5)
        DECIMAL,
        @Tag(6)
        FLOATING,
        @Tag(7)
        YEAR,
        @Tag(8)
        DATE,
        @Tag(9)
        DATETIME,
        @Tag(10)
        TIMESTAMP,
        @Tag(11)
        TIME,
        @Tag(12)
        UTF8,
        @Tag(13)
        LATIN1,
        @Tag(14)
        BYTES,
        @Tag(15)
        ENUM,
        @Tag(16)
        SET,
        @Tag(17)
        JSON
    }

    /** The size of a column whose values may be longer than a row of Freshet's. */
    static final int UNBOUNDED = -1;

    /** What a query selects, to get its exact value. A {@code FLOAT} would come with six digits. */
    public String expression() {
        String own = Session.identifier(name);
        return switch (kind) {
            case FLOATING -> "CAST(" + own + " AS DOUBLE)";
            case BITS, ENUM, SET -> "CAST(" + own + " AS UNSIGNED)";
            default ->
                size == UNBOUNDED ? "LEFT(CAST(" + own + " AS BINARY), " + (Edits.MOST_ROW_BYTES + 1) + ")" : own;
        };
    }

    /** A value of that expression's, as a constant that the server compares with the column in the order of its index. */
    public String literalOf(byte[] value) {
        String bytes = "X'" + HexFormat.of().formatHex(value) + "'";
        String text = new String(value, US_ASCII).replaceAll("[^0-9 .:-]", "");
        return switch (kind) {
            case UTF8, LATIN1 ->
                "_" + collation.substring(0, collation.indexOf('_')) + " " + bytes + " COLLATE " + collation;
            case BYTES -> bytes;
            case DATE, DATETIME, TIMESTAMP, TIME -> "'" + text + "'";
            default -> text;
        };
    }

    /** The same for a value as {@code SELECT *} shows it. */
    public String literalOfShown(byte[] value) {
        return switch (kind) {
            case ENUM, SET -> "_binary X'" + HexFormat.of().formatHex(value) + "'";
            case BITS -> Long.toUnsignedString(Bytes.big(value, 0, value.length));
            default -> literalOf(value);
        };
    }

    boolean mayBeInKey() {
        return kind != Kind.LEFT_OUT && kind != Kind.FLOATING && kind != Kind.JSON;
    }
}
