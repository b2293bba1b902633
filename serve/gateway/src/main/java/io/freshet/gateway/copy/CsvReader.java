package io.freshet.gateway.copy;

import io.freshet.core.SqlException;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads the CSV format. As in PostgreSQL, a quote may open anywhere in a field, and spaces are data. */
final class CsvReader extends LineReader {
    private final Predicate<Fields> isRow;
    private boolean scanningQuoted;

    CsvReader(CopyOptions options, Consumer<Fields> consumer, Predicate<Fields> isRow) {
        super(options, consumer);
        this.isRow = isRow;
    }

    @Override
    boolean scanToLineEnd() {
        byte[] in = buffer;
        byte quote = options.quote();
        byte escape = options.escape();
        int i = start + scanned;
        for (; i < limit; i++) {
            byte b = in[i];
            if (b == quote) {
                scanningQuoted = !scanningQuoted;
            } else if (!scanningQuoted) {
                if (b == '\n' || b == '\r') {
                    break;
                }
            } else if (b == '\n') {
                line++;
            } else if (b == escape) {
                if (i + 1 == limit) {
                    scanned = i - start;
                    return false;
                }
                i += in[i + 1] == quote || in[i + 1] == escape ? 1 : 0;
            }
        }
        scanned = i - start;
        return i < limit;
    }

    @Override
    void split(int from, int to) {
        byte[] in = buffer;
        byte[] out = fields.reset(to - from);
        byte delimiter = options.delimiter();
        byte quote = options.quote();
        byte escape = options.escape();
        int written = 0;
        int fieldStart = from;
        boolean quoted = false;
        boolean sawQuote = false;
        for (int i = from; i < to; ) {
            byte b = in[i++];
            if (quoted && b == escape && i < to && (in[i] == escape || in[i] == quote)) {
                out[written++] = in[i++];
            } else if (b == quote) {
                quoted = !quoted;
                sawQuote = true;
            } else if (b == delimiter && !quoted) {
                fields.add(sawQuote ? Fields.Kind.QUOTED : bareKind(fieldStart, i - 1), written);
                fieldStart = i;
                sawQuote = false;
            } else {
                out[written++] = b;
            }
        }
        if (quoted) {
            throw badFormat("unterminated CSV quoted field");
        }
        fields.add(sawQuote ? Fields.Kind.QUOTED : bareKind(fieldStart, to), written);
    }

    @Override
    SqlException strayReturn() {
        return badFormat("unquoted carriage return found in data", "Quote a field that holds a carriage return.");
    }

    /** PostgreSQL takes it for the end up to version 17, and for data from 18 on. */
    @Override
    void checkEndMarker(int from, int to) {
        split(from, to);
        if (isRow.test(fields)) {
            throw badFormat(
                    "\\. may be a value or the end-of-copy marker",
                    "Quote it if it is a value, and otherwise remove it.");
        }
    }

    @Override
    void afterEndMarker() {
        // The marker may have been meant as a value, and then ignoring the rest would lose rows.
        throw badFormat("data follows the end-of-copy marker", "Quote \\. if it is a value.");
    }
}
