package io.freshet.gateway.copy;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.Arrays;
import java.util.function.Consumer;

/** What the text and CSV formats share: a record is a line, and {@code \.} alone on a line ends the data. */
abstract sealed class LineReader extends RecordReader permits TextReader, CsvReader {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    final CopyOptions options;

    /** How much of the current line is known to hold no line end. */
    int scanned;

    private boolean begun;
    private boolean ended;
    private boolean sawLineEnd;
    private boolean bareReturns;

    LineReader(CopyOptions options, Consumer<Fields> consumer) {
        super(consumer);
        this.options = options;
    }

    /** Advances {@link #scanned} to the next CR or LF that is not data, and says whether there is one. */
    abstract boolean scanToLineEnd();

    /** Fills {@link #fields} from {@code buffer[from, to)}. */
    abstract void split(int from, int to);

    abstract SqlException strayReturn();

    /** Fails if the end-of-data marker in {@code buffer[from, to)} could mean something else. */
    void checkEndMarker(int from, int to) {}

    /** Deals with input that follows the end-of-data marker. */
    abstract void afterEndMarker();

    @Override
    final void read(boolean last) {
        if (!begun && !begin(last)) {
            return;
        }
        while (!ended && scanToLineEnd()) {
            int end = start + scanned;
            if (buffer[end] == '\r' && end + 1 == limit && !last) {
                return;
            }
            takeLine(end, end + lineEndLength(end));
        }
        if (last && !ended && start < limit) {
            takeLine(limit, limit);
        }
        for (; ended && start < limit; start++) {
            if (buffer[start] != '\n' && buffer[start] != '\r') {
                afterEndMarker();
            }
        }
    }

    private boolean begin(boolean last) {
        int present = limit - start;
        if (present < BYTE_ORDER_MARK.length && !last) {
            return false;
        }
        if (present >= 3 && Arrays.equals(buffer, start, start + 3, BYTE_ORDER_MARK, 0, 3)) {
            start += BYTE_ORDER_MARK.length;
        } else if (present >= 2 && (buffer[start] & 0xFE) == 0xFE && (buffer[start + 1] & 0xFE) == 0xFE) {
            throw new SqlException(
                    SqlState.CHARACTER_NOT_IN_REPERTOIRE, "the data starts like UTF-16 text: save it as UTF-8");
        }
        begun = true;
        return true;
    }

    /** A CR alone ends lines only if it ends them all. Otherwise it is more likely damage than a line end. */
    private int lineEndLength(int end) {
        boolean isReturn = buffer[end] == '\r';
        boolean pair = isReturn && end + 1 < limit && buffer[end + 1] == '\n';
        boolean bare = isReturn && !pair;
        if (!sawLineEnd) {
            sawLineEnd = true;
            bareReturns = bare;
        } else if (bare && !bareReturns) {
            throw strayReturn();
        } else if (!bare && bareReturns) {
            throw badFormat(
                    "newline found in data whose first line ended with a carriage return",
                    "Use one kind of line end, and quote or escape a carriage return that is data.");
        }
        return pair ? 2 : 1;
    }

    private void takeLine(int end, int next) {
        checkSize(end - start);
        if (end - start == 2 && buffer[start] == '\\' && buffer[start + 1] == '.') {
            checkEndMarker(start, end);
            ended = true;
        } else {
            split(start, end);
            consumer.accept(fields);
        }
        start = next;
        scanned = 0;
        line++;
    }

    /** What a field that was written as {@code buffer[from, to)}, without quotes, stands for. */
    final Fields.Kind bareKind(int from, int to) {
        byte[] nullText = options.nullText();
        if (to - from == nullText.length && Arrays.equals(buffer, from, to, nullText, 0, nullText.length)) {
            return Fields.Kind.NULL;
        }
        byte[] defaultText = options.defaultText();
        if (defaultText != null && Arrays.equals(buffer, from, to, defaultText, 0, defaultText.length)) {
            return Fields.Kind.DEFAULT;
        }
        return Fields.Kind.BARE;
    }
}
