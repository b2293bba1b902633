package io.freshet.gateway.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/** Reads the binary format: a header, then records of length-prefixed fields, then a count of -1. */
final class BinaryReader extends RecordReader {
    static final byte[] SIGNATURE = "PGCOPY\n\377\r\n\0".getBytes(ISO_8859_1);
    private static final int HEADER_BYTES = SIGNATURE.length + 2 * Integer.BYTES;

    private boolean begun;
    private boolean ended;

    BinaryReader(Consumer<Fields> consumer) {
        super(consumer);
    }

    @Override
    void read(boolean last) {
        ByteBuffer in = ByteBuffer.wrap(buffer);
        begun = begun || readHeader(in);
        while (begun && !ended && limit - start >= Short.BYTES) {
            int count = in.getShort(start);
            int end = recordEnd(in, count);
            if (end < 0) {
                break;
            }
            ended = count == -1;
            if (!ended) {
                split(in, count, end);
                consumer.accept(fields);
                line++;
            }
            start = end;
        }
        if (ended && start < limit) {
            throw badFormat("received copy data after EOF marker");
        }
        if (last && (!begun || start < limit)) {
            throw badFormat(begun ? "unexpected EOF in COPY data" : "COPY file signature not recognized");
        }
    }

    private boolean readHeader(ByteBuffer in) {
        if (limit - start < HEADER_BYTES) {
            return false;
        }
        if (!Arrays.equals(buffer, start, start + SIGNATURE.length, SIGNATURE, 0, SIGNATURE.length)) {
            throw badFormat("COPY file signature not recognized");
        }
        if (in.getInt(start + SIGNATURE.length) >>> 16 != 0) {
            throw badFormat("unrecognized critical flags in COPY file header");
        }
        long length = HEADER_BYTES + Integer.toUnsignedLong(in.getInt(start + HEADER_BYTES - Integer.BYTES));
        checkSize(length);
        if (limit - start < length) {
            return false;
        }
        start += (int) length;
        return true;
    }

    /** Where the record at {@link #start} ends, or -1 if it has not all arrived. */
    private int recordEnd(ByteBuffer in, int count) {
        long end = start + (long) Short.BYTES;
        for (int i = 0; i < count; i++) {
            if (end + Integer.BYTES > limit) {
                return -1;
            }
            int length = in.getInt((int) end);
            if (length < -1) {
                throw badFormat("invalid field size");
            }
            end += Integer.BYTES + (long) Math.max(0, length);
            checkSize(end - start);
        }
        return end > limit ? -1 : (int) end;
    }

    private void split(ByteBuffer in, int count, int end) {
        byte[] out = fields.reset(end - start);
        in.position(start + Short.BYTES);
        int written = 0;
        for (int i = 0; i < count; i++) {
            int length = in.getInt();
            if (length > 0) {
                in.get(out, written, length);
                written += length;
            }
            fields.add(length < 0 ? Fields.Kind.NULL : Fields.Kind.QUOTED, written);
        }
    }
}
