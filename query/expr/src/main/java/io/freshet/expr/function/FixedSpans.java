package io.freshet.expr.function;

import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Interval;
import io.freshet.expr.value.Times;
import java.util.List;

/** Moves and bins timestamps by a constant interval without months, which is only arithmetic on words. */
final class FixedSpans {
    private static final String PLUS = "$plus_micros";
    private static final String BIN = "$bin_micros";
    private static final int MOST_DAYS = 1_000_000;

    private FixedSpans() {}

    static void define(Library library) {
        for (String type : TimeOperators.TIMESTAMPS) {
            library.words(PLUS + "(" + type + ", int8) " + type, Times::plusMicros);
            library.words(
                    BIN + "(" + type + ", int8) " + type,
                    (time, width) -> Times.plusMicros(time, -Math.floorMod(time, width)));
        }
    }

    static Expr.Call specialise(Expr.Call call) {
        List<Expr> arguments = call.arguments();
        boolean moves = (call.name().equals("+") || call.name().equals("-"))
                && TimeOperators.TIMESTAMPS.contains(
                        arguments.getFirst().type().kind().catalogName());
        long micros =
                moves ? micros(arguments.getLast()) : call.name().equals("date_bin") ? micros(arguments.getFirst()) : 0;
        // Outside UTC, a day is not always 24 hours.
        if (micros == 0 || arguments.getFirst().type().zone() != null) {
            return call;
        }
        if (moves) {
            return new Expr.Call(
                    PLUS,
                    List.of(arguments.getFirst(), Exprs.int8(call.name().equals("+") ? micros : -micros)),
                    call.type());
        }
        boolean aligned = arguments.getLast() instanceof Expr.Literal(Datum.Word(long origin), SqlType _)
                && origin % micros == 0
                && Math.abs(origin / Times.MICROS_PER_DAY) < MOST_DAYS;
        return aligned ? new Expr.Call(BIN, List.of(arguments.get(1), Exprs.int8(micros)), call.type()) : call;
    }

    /** The length of a constant interval of positive days and time, or else 0. */
    private static long micros(Expr span) {
        if (!(span instanceof Expr.Literal(Datum.Bytes value, SqlType type)) || type.kind() != TypeKind.INTERVAL) {
            return 0;
        }
        Interval interval = Interval.of(value);
        boolean plain = interval.months() == 0
                && interval.days() >= 0
                && interval.micros() >= 0
                && interval.spanDays() < MOST_DAYS;
        return plain ? interval.days() * Times.MICROS_PER_DAY + interval.micros() : 0;
    }
}
