package io.freshet.expr;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The default of a serial key. A source puts the next number in its place as it inserts a row. Anywhere else it is an error. */
public final class Serial {
    private static final String MISPLACED = "a serial column takes its next number only in INSERT and COPY";

    private Serial() {}

    /** The default, which is shown with the name of the sequence that PostgreSQL would make. */
    public static Expr next(String sequence, SqlType type) {
        return new Expr.Literal(
                new Datum.Failure(new SqlError(SqlState.FEATURE_NOT_SUPPORTED, MISPLACED, sequence)), type);
    }

    public static boolean isNext(Datum value) {
        return value instanceof Datum.Failure(SqlError error) && error.message().equals(MISPLACED);
    }

    /** The name that a column's default is shown with, if it is a serial key's. */
    public static Optional<String> sequenceOf(@Nullable Expr expression) {
        return isDefault(expression) && expression instanceof Expr.Literal(Datum.Failure(SqlError error), SqlType _)
                ? Optional.ofNullable(error.detail())
                : Optional.empty();
    }

    public static boolean isDefault(@Nullable Expr expression) {
        return expression instanceof Expr.Literal literal && isNext(literal.value());
    }
}
