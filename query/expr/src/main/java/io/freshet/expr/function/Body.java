package io.freshet.expr.function;

import io.freshet.core.SqlException;
import io.freshet.expr.Datum;
import io.freshet.expr.value.Numerics;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How a function or cast is computed.
 *
 * @param strict whether a NULL argument makes the result NULL without a call
 * @param words for one or two arguments that are all words, a way to the result's word that allocates nothing. It may
 *     answer {@link Numerics#NO_WORD} to leave that row to {@code row}.
 */
public record Body(
        RowFunction row, boolean strict, @Nullable LongBinaryOperator words) {
    /** Computes one row's result. It never sees an ERROR argument, and fails by throwing a {@link SqlException}. */
    @FunctionalInterface
    public interface RowFunction {
        Datum apply(Arguments arguments);
    }

    static Body of(RowFunction row) {
        return new Body(row, true, null);
    }

    static Body ofWord(LongUnaryOperator f) {
        return new Body(a -> Datum.of(f.applyAsLong(a.word(0))), true, (x, _) -> f.applyAsLong(x));
    }

    static Body ofWords(LongBinaryOperator f) {
        return new Body(a -> Datum.of(f.applyAsLong(a.word(0), a.word(1))), true, f);
    }
}
