package io.freshet.mysql.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.connect.api.Edits;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.mysql.server.Packets;
import io.freshet.mysql.table.Bytes;
import io.freshet.mysql.table.Column.Kind;
import io.freshet.mysql.table.Followed;
import io.freshet.mysql.table.RowEncoder;
import java.nio.ByteBuffer;

/** How the log lays out a followed table's rows, and the edits that they make. */
final class TableMap {
    private static final int TINY = 1;
    private static final int SHORT = 2;
    private static final int LONG = 3;
    private static final int FLOAT = 4;
    private static final int DOUBLE = 5;
    private static final int LONGLONG = 8;
    private static final int INT24 = 9;
    private static final int DATE = 10;
    private static final int YEAR = 13;
    private static final int VARCHAR = 15;
    private static final int BIT = 16;
    private static final int TIMESTAMP = 17;
    private static final int DATETIME = 18;
    private static final int TIME = 19;
    private static final int VECTOR = 242;
    private static final int JSON = 245;
    private static final int DECIMAL = 246;
    private static final int ENUM = 247;
    private static final int SET = 248;
    private static final int BLOB = 252;
    private static final int STRING = 254;
    private static final int GEOMETRY = 255;

    private static final int FLAGS_AT = 6;
    private static final int USE_SQL_FOREIGN_KEY = 1 << 4;

    private static final int DIGITS_IN_A_GROUP = 9;
    private static final int[] BYTES_FOR_DIGITS = {0, 1, 1, 2, 2, 3, 3, 4, 4};

    private final Followed table;
    private final RowEncoder encoder;
    private final int[] metadata;

    /** For each column the bytes of its values, or if negative those of the length before each. */
    private final int[] widths;

    private final RowBuilder key = new RowBuilder();
    private final RowBuilder oldKey = new RowBuilder();

    TableMap(Followed table) {
        this.table = table;
        this.encoder = new RowEncoder(table);
        this.metadata = new int[table.columns().size()];
        this.widths = new int[metadata.length];
    }

    /** Reads the number by which a transaction's events know a table, with which they all begin. */
    static long numberIn(ByteBuffer body) {
        return body.getLong() << Short.SIZE >>> Short.SIZE;
    }

    /** Whether the session whose rows these are had cascades done above InnoDB, where they are logged. Replicas keep that mark. */
    static boolean logsCascades(ByteBuffer body) {
        return (body.getShort(body.position() + FLAGS_AT) & USE_SQL_FOREIGN_KEY) != 0;
    }

    /** Reads the name of the database, and then that of the table. */
    static String nameIn(ByteBuffer body) {
        int length = Byte.toUnsignedInt(body.get());
        String name = new String(Packets.arrayOf(body), body.position(), length, UTF_8);
        body.position(body.position() + length + 1);
        return name;
    }

    Followed table() {
        return table;
    }

    /** Reads the rest of a table's map, and says whether that is of the table as it was described. */
    boolean readLayout(ByteBuffer body) {
        if (Packets.packed(body) != widths.length) {
            return false;
        }
        int types = body.position();
        Packets.packed(body.position(types + widths.length));
        for (int column = 0; column < widths.length; column++) {
            int type = Byte.toUnsignedInt(body.get(types + column));
            metadata[column] = switch (type) {
                case FLOAT, DOUBLE, TIMESTAMP, DATETIME, TIME, VECTOR, JSON, BLOB, GEOMETRY ->
                    Byte.toUnsignedInt(body.get());
                case VARCHAR, BIT, DECIMAL, STRING -> Short.toUnsignedInt(body.getShort());
                default -> 0;
            };
            widths[column] = widthOf(type, metadata[column]);
            int own = type == STRING ? (metadata[column] & 0xFF) | 0x30 : type;
            if (widths[column] == 0 || !fits(table.columns().get(column).kind(), own)) {
                return false;
            }
        }
        return true;
    }

    /** Adds the edits of an event whose table's number has been read. Returns false if its rows lack columns. */
    boolean addEdits(int type, ByteBuffer body, RowBuilder out) {
        int extra = Short.toUnsignedInt(body.getShort(body.position()));
        if (Packets.packed(body.position(body.position() + extra)) != widths.length
                || !hasAllColumns(body)
                || (type == Event.UPDATE_ROWS && !hasAllColumns(body))) {
            return false;
        }
        while (body.hasRemaining()) {
            locateRow(body);
            switch (type) {
                case Event.WRITE_ROWS -> Edits.insert(out, table.id(), encoder.key(key), encoder.row());
                case Event.DELETE_ROWS -> Edits.delete(out, table.id(), encoder.key(key));
                default -> {
                    Slice before = encoder.key(oldKey);
                    locateRow(body);
                    Edits.update(out, table.id(), before, encoder.key(key), encoder.row());
                }
            }
        }
        return true;
    }

    private boolean hasAllColumns(ByteBuffer body) {
        int bits = skipBits(body);
        for (int column = 0; column < widths.length; column++) {
            if (!isSet(body, bits, column)) {
                return false;
            }
        }
        return true;
    }

    private void locateRow(ByteBuffer body) {
        encoder.wrapLogged(Packets.arrayOf(body), metadata);
        int nulls = skipBits(body);
        int at = body.position();
        for (int column = 0; column < widths.length; column++) {
            if (!isSet(body, nulls, column)) {
                int width = widths[column];
                int length = width > 0 ? width : Math.toIntExact(Bytes.little(Packets.arrayOf(body), at, -width));
                at += Math.max(0, -width);
                encoder.locate(column, at, length);
                at += length;
            }
        }
        body.position(at);
    }

    /** Passes over a bit for each column, and gives where they start. */
    private int skipBits(ByteBuffer body) {
        int start = body.position();
        body.position(start + Math.ceilDiv(widths.length, Byte.SIZE));
        return start;
    }

    private static boolean isSet(ByteBuffer body, int bits, int column) {
        return (body.get(bits + column / Byte.SIZE) >> (column % Byte.SIZE) & 1) == 1;
    }

    /** It is 0 for a type that is not known. */
    private static int widthOf(int type, int metadata) {
        int low = metadata & 0xFF;
        int high = metadata >> Byte.SIZE;
        return switch (type) {
            case TINY, YEAR -> 1;
            case SHORT -> 2;
            case INT24, DATE -> 3;
            case LONG, FLOAT -> 4;
            case LONGLONG, DOUBLE -> 8;
            case TIME -> 3 + Math.ceilDiv(metadata, 2);
            case TIMESTAMP -> 4 + Math.ceilDiv(metadata, 2);
            case DATETIME -> 5 + Math.ceilDiv(metadata, 2);
            case BIT -> high + (low > 0 ? 1 : 0);
            case DECIMAL -> bytesFor(low - high) + bytesFor(high);
            case VECTOR, JSON, BLOB, GEOMETRY -> -metadata;
            case VARCHAR -> metadata > 0xFF ? -2 : -1;
            // A CHAR of over 255 bytes keeps the high bits of that in those of its type.
            case STRING -> low == ENUM || low == SET ? high : low == STRING ? -1 : -2;
            default -> 0;
        };
    }

    private static int bytesFor(int digits) {
        return digits / DIGITS_IN_A_GROUP * Integer.BYTES + BYTES_FOR_DIGITS[digits % DIGITS_IN_A_GROUP];
    }

    private static boolean fits(Kind kind, int type) {
        return switch (kind) {
            case LEFT_OUT -> true;
            case SIGNED, UNSIGNED -> type == TINY || type == SHORT || type == INT24 || type == LONG || type == LONGLONG;
            case BITS -> type == BIT;
            case DECIMAL -> type == DECIMAL;
            case FLOATING -> type == FLOAT || type == DOUBLE;
            case YEAR -> type == YEAR;
            case DATE -> type == DATE;
            case DATETIME -> type == DATETIME;
            case TIMESTAMP -> type == TIMESTAMP;
            case TIME -> type == TIME;
            case UTF8, LATIN1, BYTES ->
                type == VARCHAR || type == STRING || type == BLOB || type == GEOMETRY || type == VECTOR;
            case ENUM -> type == ENUM;
            case SET -> type == SET;
            case JSON -> type == JSON;
        };
    }
}
