package io.freshet.mysql.log;

import io.freshet.mysql.server.Packets;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * One record of a binary log. Its body is valid until the next is read.
 *
 * @param whole false if it was too long to be kept, so that the body is only its start
 * @param ignorable whether the server says that a reader who doesn't know its type may pass it over
 */
record Event(int type, ByteBuffer body, boolean whole, boolean ignorable) {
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

    /** The one that has these bytes, header and all. */
    static Event of(byte[] data, int start, int end, boolean whole) {
        return new Event(
                Byte.toUnsignedInt(data[start + TYPE_AT]),
                ByteBuffer.wrap(data, start + HEADER_BYTES, end - start - HEADER_BYTES)
                        .order(ByteOrder.LITTLE_ENDIAN),
                whole,
                (data[start + FLAGS_AT] & IGNORABLE) != 0);
    }

    /** What is left of the body. */
    byte[] bytes() {
        return Arrays.copyOfRange(Packets.arrayOf(body), body.position(), body.limit());
    }

    Event copy() {
        return new Event(type, ByteBuffer.wrap(bytes()).order(ByteOrder.LITTLE_ENDIAN), whole, ignorable);
    }
}
