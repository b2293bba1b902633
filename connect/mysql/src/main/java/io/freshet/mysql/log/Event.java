package io.freshet.mysql.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.mysql.server.Packets;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * One record of a binary log. Its body is valid until the next is read.
 *
 * @param whole false if it was too long to be kept, so that the body is only its start
 */
record Event(int type, ByteBuffer body, boolean whole, int flags) {
    static final int QUERY = 2;
    static final int STOP = 3;
    static final int ROTATE = 4;
    static final int INTVAR = 5;
    static final int APPEND_BLOCK = 9;
    static final int DELETE_FILE = 11;
    static final int RAND = 13;
    static final int USER_VAR = 14;
    static final int FORMAT = 15;
    static final int XID = 16;
    static final int BEGIN_LOAD = 17;
    static final int EXECUTE_LOAD = 18;
    static final int TABLE_MAP = 19;
    static final int INCIDENT = 26;
    static final int HEARTBEAT = 27;
    static final int ROWS_QUERY = 29;
    static final int WRITE_ROWS = 30;
    static final int UPDATE_ROWS = 31;
    static final int DELETE_ROWS = 32;
    static final int GTID = 33;
    static final int PREVIOUS_GTIDS = 35;
    static final int VIEW_CHANGE = 37;
    static final int XA_PREPARE = 38;
    static final int PARTIAL_UPDATE_ROWS = 39;
    static final int PAYLOAD = 40;
    static final int HEARTBEAT_V2 = 41;
    static final int TAGGED_GTID = 42;

    static final int HEADER_BYTES = 19;
    static final int TYPE_AT = 4;
    static final int LENGTH_AT = 9;

    private static final int FLAGS_AT = 17;
    private static final int IGNORABLE = 0x80;
    private static final int ARTIFICIAL = 0x20;

    /** The one that has these bytes, header and all. */
    static Event of(byte[] data, int start, int end, boolean whole) {
        return new Event(
                Byte.toUnsignedInt(data[start + TYPE_AT]),
                ByteBuffer.wrap(data, start + HEADER_BYTES, end - start - HEADER_BYTES)
                        .order(ByteOrder.LITTLE_ENDIAN),
                whole,
                data[start + FLAGS_AT]);
    }

    /** Whether the server says that a reader who doesn't know its type may pass it over. */
    boolean ignorable() {
        return (flags & IGNORABLE) != 0;
    }

    /** Whether it is in no file, and only tells the reader where it is. */
    boolean isMadeUp() {
        return (flags & ARTIFICIAL) != 0;
    }

    /** Whether it says that this file comes next. A checksum may follow the name. */
    boolean leadsTo(String file) {
        byte[] name = file.getBytes(UTF_8);
        int rest = body.remaining() - Long.BYTES - name.length;
        return type == ROTATE
                && (rest == 0 || rest == Integer.BYTES)
                && body.slice(body.position() + Long.BYTES, name.length).equals(ByteBuffer.wrap(name));
    }

    boolean isHeader() {
        return type == GTID || type == TAGGED_GTID;
    }

    /** Whether it is about the log itself. */
    boolean isBetweenTransactions() {
        return switch (type) {
            case STOP, ROTATE, FORMAT, PREVIOUS_GTIDS, HEARTBEAT, HEARTBEAT_V2 -> true;
            default -> false;
        };
    }

    boolean says(String statement) {
        return type == QUERY && Query.of(this).raw().equals(statement);
    }

    /** Whether it ends a transaction that did nothing to any table. A replica logs no {@code DROP TRIGGER} of one that it lacks. */
    boolean isVoid() {
        if (type != QUERY) {
            return false;
        }
        String text = Query.of(this).raw();
        return text.equals("COMMIT") || (!text.equals("BEGIN") && dropsTrigger(new Tokens(text, Tokens.Quoting.USUAL)));
    }

    private static boolean dropsTrigger(Tokens words) {
        return words.is(0, "drop") && words.is(1, "trigger");
    }

    /** What is left of the body. */
    byte[] bytes() {
        return Arrays.copyOfRange(Packets.arrayOf(body), body.position(), body.limit());
    }

    Event copy() {
        return new Event(type, ByteBuffer.wrap(bytes()).order(ByteOrder.LITTLE_ENDIAN), whole, flags);
    }
}
