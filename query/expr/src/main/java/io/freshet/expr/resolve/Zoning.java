package io.freshet.expr.resolve;

import io.freshet.core.SqlException;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.value.Interval;
import io.freshet.expr.value.TimeZones;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes an expression follow a time zone. Each cast or call that depends on the zone gets operands whose types name it, so
 * a plan keeps its zone wherever it runs, and what doesn't depend on the zone is the same for every session.
 */
public final class Zoning {
    private static final Set<String> ON_THE_CALENDAR = Set.of(
            "extract",
            "date_part",
            "date_trunc",
            "age",
            "date_add",
            "date_subtract",
            "overlaps",
            "timezone",
            "make_timestamptz",
            "$generate_series",
            Builtins.COMPARED_INSTANT);

    private Zoning() {}

    /** A stored expression, such as a column's default, in another zone than it was bound in. Null is UTC. */
    public static Expr moveTo(@Nullable String zone, Expr stored) {
        return Exprs.transform(stored, node -> apply(zone, withoutZone(node)));
    }

    private static Expr withoutZone(Expr node) {
        Expr plain = withType(node, node.type().inZone(null));
        return plain instanceof Expr.Cast cast && cast.operand().type().equals(cast.type()) ? cast.operand() : plain;
    }

    /** One cast or call in the zone. */
    static Expr apply(@Nullable String zone, Expr node) {
        if (zone == null || !dependsOnZone(node) || isAsInUtc(node, zone)) {
            return node;
        }
        if (node.children().stream().anyMatch(operand -> operand.type().holdsInstants())) {
            return node.mapChildren(
                    operand -> Conventions.relabel(operand, operand.type().inZone(zone)));
        }
        return node.type().holdsInstants()
                ? Conventions.relabel(
                        Evaluator.foldNode(withType(node, node.type().inZone(zone))), node.type())
                : node;
    }

    /** Whether a call's constant first argument keeps this zone out of its result. */
    private static boolean isAsInUtc(Expr node, String zone) {
        if (!(node instanceof Expr.Call call
                && call.arguments().size() == 2
                && call.arguments().getFirst() instanceof Expr.Literal(Datum.Bytes first, SqlType type))) {
            return false;
        }
        return switch (Builtins.unrevised(call.name())) {
            case "extract", "date_part" -> first.text().equalsIgnoreCase("epoch");
            case "timezone" -> type.kind() == TypeKind.INTERVAL || meansTheSame(first.text(), zone);
            default -> false;
        };
    }

    /** A session's zone may have an abbreviation of its own for another's name. */
    private static boolean meansTheSame(String name, String zone) {
        try {
            return TimeZones.named(name, zone)
                    .normalized()
                    .equals(TimeZones.named(name, null).normalized());
        } catch (SqlException unknown) {
            return false;
        }
    }

    /** Whether a cast or call could give another value in another zone. */
    public static boolean varies(Expr node) {
        return dependsOnZone(node)
                && (node.type().holdsInstants()
                        || node.children().stream()
                                .anyMatch(operand -> operand.type().holdsInstants()));
    }

    static Expr withType(Expr node, SqlType type) {
        return switch (node) {
            case Expr.Cast cast -> new Expr.Cast(cast.operand(), type, cast.explicit());
            case Expr.Call call -> new Expr.Call(call.name(), call.arguments(), type);
            case Expr.Literal literal -> new Expr.Literal(literal.value(), type);
            default -> node;
        };
    }

    private static boolean dependsOnZone(Expr node) {
        return switch (node) {
            case Expr.Cast cast ->
                cast.operand().type().holdsInstants() != cast.type().holdsInstants();
            case Expr.Call call
            when call.name().equals("+") || call.name().equals("-") ->
                call.type().kind() == TypeKind.TIMESTAMPTZ
                        && call.arguments().stream().anyMatch(Zoning::mayHoldDays);
            case Expr.Call call
            when call.name().equals("to_timestamp") -> call.arguments().size() > 1;
            case Expr.Call call ->
                ON_THE_CALENDAR.contains(Builtins.unrevised(call.name()))
                        || isText(call.type().kind());
            default -> false;
        };
    }

    static boolean isText(TypeKind kind) {
        return kind.isString() || kind == TypeKind.JSON || kind == TypeKind.JSONB;
    }

    private static boolean mayHoldDays(Expr span) {
        return span.type().kind() == TypeKind.INTERVAL
                && !(span instanceof Expr.Literal(Datum.Bytes value, SqlType _)
                        && Interval.of(value).months() == 0
                        && Interval.of(value).days() == 0);
    }
}
