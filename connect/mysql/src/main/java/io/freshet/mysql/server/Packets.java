package io.freshet.mysql.server;

import com.github.shyiko.mysql.binlog.network.ServerException;
import com.github.shyiko.mysql.binlog.network.protocol.ErrorPacket;
import io.freshet.core.Check;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A server's messages, each in one buffer that the next overwrites. A message can be a gigabyte, so only the start of a long one is kept. */
public final class Packets {
    /** Enough for the old and the new form of the biggest row that Freshet holds. */
    public static final int MOST_BYTES = 40 << 20;

    private static final int FULL_PACKET = 0xFFFFFF;
    private static final int USUAL_BYTES = 64 << 10;
    private static final int NULL = 0xFB;

    private final DataInputStream in;
    private final byte[] header = new byte[Integer.BYTES];
    private ByteBuffer message = allocate(USUAL_BYTES);
    private boolean cutShort;

    Packets(InputStream in) {
        this.in = new DataInputStream(new BufferedInputStream(in, USUAL_BYTES));
    }

    /** Reads a number of one to nine bytes, or gives -1 for the mark of NULL. */
    public static long packed(ByteBuffer from) {
        int first = Byte.toUnsignedInt(from.get());
        return switch (first) {
            case NULL -> -1;
            case 0xFC -> Short.toUnsignedInt(from.getShort());
            case 0xFD -> Short.toUnsignedInt(from.getShort()) | Byte.toUnsignedInt(from.get()) << Short.SIZE;
            case 0xFE -> from.getLong();
            default -> first;
        };
    }

    /** Throws an error of the server's. */
    public ByteBuffer next() throws IOException {
        message = message.capacity() > USUAL_BYTES * 16 ? allocate(USUAL_BYTES) : message.clear();
        cutShort = false;
        for (int length = FULL_PACKET; length == FULL_PACKET; ) {
            in.readFully(header);
            length = (header[0] & 0xFF) | (header[1] & 0xFF) << Byte.SIZE | (header[2] & 0xFF) << Short.SIZE;
            int kept = Math.min(length, MOST_BYTES - message.position());
            if (kept > message.remaining()) {
                message = allocate(message.position() + kept).put(message.flip());
            }
            in.readFully(arrayOf(message), message.position(), kept);
            message.position(message.position() + kept);
            in.skipNBytes(length - kept);
            cutShort |= kept < length;
        }
        requireNoError(arrayOf(message), message.position());
        return message.flip();
    }

    /** Whether the last message was longer than {@link #MOST_BYTES}. */
    public boolean wasCutShort() {
        return cutShort;
    }

    /** Whether a message ends a result or a stream. */
    public static boolean isEnd(ByteBuffer message) {
        return message.limit() <= Long.BYTES && message.get(0) == (byte) 0xFE;
    }

    static void requireNoError(byte[] message, int length) throws IOException {
        if (length > 0 && message[0] == (byte) 0xFF) {
            ErrorPacket error = new ErrorPacket(Arrays.copyOfRange(message, 1, length));
            throw new ServerException(error.getErrorMessage(), error.getErrorCode(), error.getSqlState());
        }
    }

    private static ByteBuffer allocate(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** The array that a message's positions are indexes of. */
    public static byte[] arrayOf(ByteBuffer message) {
        Check.that(message.arrayOffset() == 0, "a message is a slice");
        return message.array();
    }
}
