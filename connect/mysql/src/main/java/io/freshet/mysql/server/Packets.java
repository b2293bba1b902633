package io.freshet.mysql.server;

import static java.nio.charset.StandardCharsets.UTF_8;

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

    /** The length of a value that {@link #nextRow} has left out. The server never begins a value with its mark. */
    public static final int TOO_LONG = -2;

    private static final int LEFT_OUT = 0xFF;

    private final DataInputStream in;
    private final byte[] header = new byte[Integer.BYTES];
    private ByteBuffer message = allocate(USUAL_BYTES);
    private boolean cutShort;

    // Of the packet that is being read.
    private int left;
    private boolean isLast;

    Packets(InputStream in) {
        this.in = new DataInputStream(new BufferedInputStream(in, USUAL_BYTES));
    }

    /** Reads a number of one to nine bytes, or gives -1 for the mark of NULL. */
    public static long packed(ByteBuffer from) {
        int first = Byte.toUnsignedInt(from.get());
        return switch (first) {
            case NULL -> -1;
            case LEFT_OUT -> TOO_LONG;
            case 0xFC -> Short.toUnsignedInt(from.getShort());
            case 0xFD -> Short.toUnsignedInt(from.getShort()) | Byte.toUnsignedInt(from.get()) << Short.SIZE;
            case 0xFE -> from.getLong();
            default -> first;
        };
    }

    /** Reads a row's next value, which must be there. */
    public static byte[] value(ByteBuffer row) throws IOException {
        long length = packed(row);
        if (length < 0) {
            throw new IOException("a value of a key is too long");
        }
        byte[] value = new byte[(int) length];
        row.get(value);
        return value;
    }

    /** Reads it as text, in which NULL is empty. */
    static String text(ByteBuffer row) {
        int length = (int) Math.max(0, packed(row));
        String text = new String(arrayOf(row), row.position(), length, UTF_8);
        row.position(row.position() + length);
        return text;
    }

    public static void skip(ByteBuffer row) {
        int length = (int) Math.max(0, packed(row));
        row.position(row.position() + length);
    }

    /** Throws an error of the server's. */
    public ByteBuffer next() throws IOException {
        begin();
        return keepStart();
    }

    /** The same for a row of a result. A row of several packets loses those of its long values that don't fit in one, and keeps the rest. */
    ByteBuffer nextRow() throws IOException {
        begin();
        if (isLast) {
            return keepStart();
        }
        long room = FULL_PACKET + 1;
        while (hasMore()) {
            int start = message.position();
            keep(1);
            keep(
                    switch (Byte.toUnsignedInt(message.get(start))) {
                        case 0xFC -> 2;
                        case 0xFD -> 3;
                        case 0xFE -> Long.BYTES;
                        default -> 0;
                    });
            long length = Math.max(0, packed(message.position(start)));
            if (length > Math.max(room, USUAL_BYTES)) {
                message.position(start).put((byte) LEFT_OUT);
                pass(length);
            } else {
                keep((int) length);
                room -= length;
            }
        }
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

    private void begin() throws IOException {
        message = message.capacity() > USUAL_BYTES * 16 ? allocate(USUAL_BYTES) : message.clear();
        cutShort = false;
        readHeader();
    }

    private ByteBuffer keepStart() throws IOException {
        while (hasMore()) {
            keep(Math.min(left, MOST_BYTES - message.position()));
            cutShort |= left > 0;
            pass(left);
        }
        requireNoError(arrayOf(message), message.position());
        return message.flip();
    }

    private void readHeader() throws IOException {
        in.readFully(header);
        left = (header[0] & 0xFF) | (header[1] & 0xFF) << Byte.SIZE | (header[2] & 0xFF) << Short.SIZE;
        isLast = left < FULL_PACKET;
    }

    /** Whether the message goes on. If so, some of it is {@link #left} in the present packet. */
    private boolean hasMore() throws IOException {
        if (left == 0 && !isLast) {
            readHeader();
        }
        return left > 0;
    }

    private void keep(int bytes) throws IOException {
        if (bytes > message.remaining()) {
            message = allocate(message.position() + bytes + USUAL_BYTES).put(message.flip());
        }
        for (int wanted = bytes, step; wanted > 0; wanted -= step) {
            step = stepFor(wanted);
            in.readFully(arrayOf(message), message.position(), step);
            message.position(message.position() + step);
        }
    }

    private void pass(long bytes) throws IOException {
        for (long wanted = bytes, step; wanted > 0; wanted -= step) {
            step = stepFor(wanted);
            in.skipNBytes(step);
        }
    }

    /** Takes as many of these bytes as the present packet has. */
    private int stepFor(long wanted) throws IOException {
        if (!hasMore()) {
            throw new IOException("a message ends within a value");
        }
        int step = (int) Math.min(wanted, left);
        left -= step;
        return step;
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
