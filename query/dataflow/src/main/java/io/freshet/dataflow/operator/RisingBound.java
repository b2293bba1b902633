package io.freshet.dataflow.operator;

import io.freshet.core.row.Vector;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.resolve.Resolver;
import io.freshet.expr.value.Ascii;
import io.freshet.expr.value.Interval;
import io.freshet.expr.value.Times;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A threshold's bound that depends on the time alone and rises with it, so that it can be told for the past and the future. */
public final class RisingBound {
    /** The clock is seldom set back at all, and then the rows that were forgotten cost a fill. */
    private static final Duration MARGIN = Duration.ofMinutes(1);

    /** Local time goes back when summer ends, and {@code now() - interval '1 month'} in the last days of a long month. */
    private static final Duration ZONED_MARGIN = Duration.ofHours(3);

    private static final Duration MONTHLY_MARGIN = Duration.ofDays(5);

    private static final Set<TypeKind> ORDERED_ALIKE = EnumSet.of(
            TypeKind.TIMESTAMPTZ,
            TypeKind.TIMESTAMP,
            TypeKind.DATE,
            TypeKind.NUMERIC,
            TypeKind.INT4,
            TypeKind.INT8,
            TypeKind.FLOAT8);

    private final Evaluator bound;
    private final long marginMicros;

    private RisingBound(Expr overClock) {
        this.bound = Evaluator.compile(overClock);
        boolean hasMonths = Exprs.anyMatch(
                overClock,
                part -> part instanceof Expr.Literal(Datum.Bytes span, SqlType type)
                        && type.kind() == TypeKind.INTERVAL
                        && Interval.of(span).months() != 0);
        boolean hasZone = Exprs.anyMatch(
                overClock,
                part -> part.type().zone() != null
                        || (part instanceof Expr.Call call
                                && (call.name().equals("timezone")
                                        || call.arguments().size() > 2)));
        this.marginMicros = TimeUnit.MICROSECONDS.convert(hasMonths ? MONTHLY_MARGIN : hasZone ? ZONED_MARGIN : MARGIN);
    }

    /** That of a threshold's node, or null if it has another kind. A wrong guess that it rises costs fills, never an answer. */
    public static @Nullable RisingBound of(Node threshold) {
        Node node = threshold.inputs().getLast();
        Expr bound = node.column(0);
        for (;
                node.op() instanceof Op.Project
                        || node.op() instanceof Op.Broadcast
                        || node.op() instanceof Op.Exchange;
                node = node.input()) {
            bound = node.op() instanceof Op.Project project ? Exprs.substitute(bound, project.outputs()) : bound;
        }
        return node.op() instanceof Op.Clock && rises(bound) ? new RisingBound(bound) : null;
    }

    /** Its value at a time since 1970. */
    Datum at(long micros) {
        Vector clock = new Vector(1);
        Datum.of(micros + Times.UNIX_EPOCH).setIn(clock, 0);
        return Datum.of(bound.evaluate(new Vector[] {clock}, 1), 0);
    }

    /** A value that it won't fall to after this time, unless the clock is set back. */
    Datum floorAfter(long micros) {
        return at(micros - marginMicros);
    }

    private static boolean rises(Expr expr) {
        if (!ORDERED_ALIKE.contains(expr.type().kind())) {
            return false;
        }
        return switch (expr) {
            case Expr.Column _ -> true;
            case Expr.Cast cast -> rises(cast.operand());
            case Expr.Call(String name, List<Expr> arguments, SqlType _)
            when arguments.stream()
                            .filter(each -> !(each instanceof Expr.Literal))
                            .count()
                    == 1 ->
                switch (Builtins.unrevised(name)) {
                    case "+", "date_trunc", "date_bin", "timezone", "floor", "ceil", "round" ->
                        arguments.stream().anyMatch(RisingBound::rises);
                    case "-" -> arguments.size() == 2 && rises(arguments.getFirst());
                    case "*", "/" ->
                        rises(arguments.getFirst())
                                && Evaluator.fold(new Resolver().operator(">", arguments.getLast(), Exprs.int4(0)))
                                        .equals(Exprs.TRUE);
                    case "extract", "date_part" ->
                        arguments.getFirst() instanceof Expr.Literal(Datum.Bytes field, SqlType _)
                                && Ascii.lower(field.text()).equals("epoch")
                                && rises(arguments.getLast());
                    default -> false;
                };
            default -> false;
        };
    }
}
