package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.Identifiers;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.value.ValueType;
import java.util.List;

/**
 * The constants that take the places of dropped columns when a stored query is written out. The query needs nothing of such a
 * column but its type, and that it is not NULL if it never could be.
 */
final class StandIns {
    /** Each type that a NOT NULL column can have reads one of these. */
    private static final List<String> SAMPLES = List.of(
            "1",
            "epoch",
            "00:00",
            "{}",
            "empty",
            "0".repeat(32),
            "0.0.0.0/0",
            "(0,0)",
            "<(0,0),1>",
            "(0,0),(1,1)",
            "$");

    private StandIns() {}

    static Expr of(SqlType written, boolean mayBeNull, Context context) {
        SqlType type = !(written.scalar().detail() instanceof TypeDetail.Named)
                ? written.bare()
                : written.isArray() ? SqlType.TEXT.array() : SqlType.TEXT;
        for (String sample : mayBeNull ? List.<String>of() : SAMPLES) {
            try {
                return noted(context.resolver.cast(Exprs.unknown(sample), type, CastContext.EXPLICIT), context);
            } catch (SqlException _) {
                // The type may read the next one.
            }
        }
        return noted(context.resolver.cast(ExpressionBinder.NULL, type, CastContext.EXPLICIT), context);
    }

    private static Expr noted(Expr value, Context context) {
        context.standIns.add(value);
        return value;
    }

    static boolean isOne(Expr value, Context context) {
        return context.standIns.contains(value);
    }

    static String text(Expr standIn) {
        Datum value = ((Expr.Literal) standIn).value();
        String text = value.isNull()
                ? "NULL"
                : Identifiers.literal(ValueType.of(standIn.type()).format(value));
        return standIn.type().kind() == TypeKind.UNKNOWN
                ? text
                : "CAST(" + text + " AS " + standIn.type().toSql() + ")";
    }
}
