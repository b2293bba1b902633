package io.freshet.postgres.decode;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** What a replication stream sends: a message of {@code pgoutput}'s, or a keepalive. */
@SuppressWarnings("ArrayRecordComponent") // None is compared.
record Frame(byte[] bytes) {
    static final int HEADER_BYTES = 25;

    private static final int REPLY_WANTED_AT = 17;

    /** Reads what {@link #writeTo} wrote. */
    static Frame readFrom(ByteBuffer packed) {
        byte[] bytes = new byte[packed.getInt()];
        packed.get(bytes);
        return new Frame(bytes);
    }

    void writeTo(ByteArrayOutputStream packed) {
        packed.writeBytes(
                ByteBuffer.allocate(Integer.BYTES).putInt(bytes.length).array());
        packed.writeBytes(bytes);
    }

    boolean isKeepalive() {
        return bytes[0] != 'w';
    }

    boolean wantsReply() {
        return isKeepalive() && bytes[REPLY_WANTED_AT] != 0;
    }

    /** Where a change's record starts, or how far a keepalive's server has sent every transaction that committed. */
    long position() {
        return ByteBuffer.wrap(bytes).getLong(1);
    }

    /** The letter that names the message's kind. */
    byte type() {
        return bytes[HEADER_BYTES];
    }

    /** What follows that. */
    ByteBuffer body() {
        return ByteBuffer.wrap(bytes).position(HEADER_BYTES + 1);
    }

    /** The relation that a change is to. */
    long relation() {
        return Integer.toUnsignedLong(body().getInt());
    }

    /** The relations that a {@code TRUNCATE} empties. */
    long[] truncated() {
        ByteBuffer body = body();
        long[] relations = new long[body.getInt()];
        body.get();
        for (int i = 0; i < relations.length; i++) {
            relations[i] = Integer.toUnsignedLong(body.getInt());
        }
        return relations;
    }

    /** Of the transaction that this begins. */
    Begun begun() {
        ByteBuffer body = body();
        return new Begun(body.getLong(), body.getLong(), body.getInt());
    }

    /** Where the record ends, if this is a commit. */
    long commitEnd() {
        return ByteBuffer.wrap(bytes).getLong(HEADER_BYTES + 2 + Long.BYTES);
    }

    /** All but the header. */
    byte[] message() {
        return Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length);
    }

    /** The transaction or savepoint that a message names first, if it is of one that is sent in parts. */
    int xid() {
        return body().getInt();
    }

    /** That message, as it is in a transaction that is sent whole. */
    Frame withoutXid() {
        int body = HEADER_BYTES + 1;
        byte[] shorter = Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length);
        System.arraycopy(bytes, 0, shorter, 0, body);
        return new Frame(shorter);
    }

    /** Whether a Stream Abort is of a transaction, and not of one of its savepoints. */
    boolean abortsAll() {
        ByteBuffer body = body();
        int transaction = body.getInt();
        return body.getInt() == transaction;
    }

    /** The Commit that a Stream Commit stands for. */
    Frame asCommit() {
        Frame commit = withoutXid();
        commit.bytes[HEADER_BYTES] = 'C';
        return commit;
    }

    /** The Begin that goes with that. */
    Frame asBegin() {
        ByteBuffer body = body();
        int xid = body.getInt();
        body.get();
        long start = body.getLong();
        body.getLong();
        return new Frame(ByteBuffer.allocate(HEADER_BYTES + 1 + 2 * Long.BYTES + Integer.BYTES)
                .put(bytes, 0, HEADER_BYTES)
                .put((byte) 'B')
                .putLong(start)
                .putLong(body.getLong())
                .putInt(xid)
                .array());
    }

    /** A transaction begins here only once it has committed, so its start says where and when it did. */
    record Begun(long commitStart, long micros, int xid) {
        static final Begun NONE = new Begun(0, 0, 0);
    }

    /** When the server sent it, by its own clock. It is not a keepalive. */
    long sentMicros() {
        return ByteBuffer.wrap(bytes).getLong(HEADER_BYTES - Long.BYTES);
    }
}
