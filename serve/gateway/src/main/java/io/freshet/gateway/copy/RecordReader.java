package io.freshet.gateway.copy;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Finds the records in a COPY's input, and gives each to a consumer as soon as it is whole. */
abstract sealed class RecordReader permits LineReader, BinaryReader {
    static final int MAX_RECORD_BYTES = 16 << 20;

    final Fields fields = new Fields();
    final Consumer<Fields> consumer;

    /** The input that is not yet consumed is {@code buffer[start, limit)}. */
    byte[] buffer = new byte[0];

    int start;
    int limit;

    /** The line being read, from 1. In the binary format, the record. */
    long line = 1;

    RecordReader(Consumer<Fields> consumer) {
        this.consumer = consumer;
    }

    /** @param isRow whether the consumer would take a record as a row */
    static RecordReader of(CopyOptions options, Consumer<Fields> consumer, Predicate<Fields> isRow) {
        return switch (options.format()) {
            case TEXT -> new TextReader(options, consumer);
            case CSV -> new CsvReader(options, consumer, isRow);
            case BINARY -> new BinaryReader(consumer);
        };
    }

    final void feed(byte[] piece) {
        if (buffer.length - limit < piece.length) {
            int kept = limit - start;
            int needed = kept + piece.length;
            buffer = Arrays.copyOfRange(buffer, start, start + Math.max(buffer.length, 2 * needed));
            start = 0;
            limit = kept;
        }
        System.arraycopy(piece, 0, buffer, limit, piece.length);
        limit += piece.length;
        read(false);
        checkSize(limit - start);
        if (start == limit) {
            start = 0;
            limit = 0;
        }
    }

    final void finish() {
        read(true);
    }

    /** Consumes the whole records in the buffer, and if no more input will come, everything. */
    abstract void read(boolean last);

    static void checkSize(long recordBytes) {
        if (recordBytes > MAX_RECORD_BYTES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "a row is over the limit of " + MAX_RECORD_BYTES + " bytes");
        }
    }

    static SqlException badFormat(String message) {
        return new SqlException(SqlState.BAD_COPY_FILE_FORMAT, message);
    }

    static SqlException badFormat(String message, String detail) {
        return new SqlError(SqlState.BAD_COPY_FILE_FORMAT, message, detail).toException();
    }
}
