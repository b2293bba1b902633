package io.freshet.expr.resolve;

import io.freshet.core.SqlException;
import io.freshet.core.Versions;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.value.EarlierZones;
import io.freshet.expr.value.SessionZones;
import io.freshet.expr.value.TimeZones;
import io.freshet.expr.value.ZoneSetting;
import java.time.ZoneId;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps an expression on the zone rules of the cluster version that it was planned at, wherever this build's newest has others. */
public final class ZonePins {
    private final int version;

    private ZonePins(int version) {
        this.version = version;
    }

    /** The result is equal to the expression if no zone that it can use has changed. */
    public static Expr pin(Expr expr, int version) {
        return Exprs.transform(expr, new ZonePins(version)::pinNode);
    }

    /** Whether it reads a text as a time without a zone, which fails if that names a zone that only a later version has. */
    public static boolean mayMeetNewZone(Expr expr, int version) {
        return EarlierZones.areAddedAfter(version)
                && ((expr instanceof Expr.Cast cast
                                && isText(cast.operand())
                                && cast.type().scalar().kind().category() == 'D')
                        || expr.children().stream().anyMatch(child -> mayMeetNewZone(child, version)));
    }

    private Expr pinNode(Expr node) {
        Expr typed = differs(node.type().zone(), SessionZones::named) ? pinType(node) : node;
        String zone = Stream.concat(typed.children().stream(), Stream.of(typed))
                .map(each -> each.type().zone())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        if (!mayReadChangedZone(typed, zone)) {
            return typed;
        }
        if (typed.children().stream().anyMatch(operand -> operand.type().holdsInstants())) {
            return typed.mapChildren(operand -> Conventions.relabel(operand, pinned(operand.type())));
        }
        return Conventions.relabel(pinType(typed), typed.type());
    }

    /** A zone can be named by any text that goes into a time: one that is parsed, or the argument for that. */
    private boolean mayReadChangedZone(Expr node, @Nullable String zone) {
        boolean parses = node instanceof Expr.Cast
                || (node instanceof Expr.Call call
                        && (call.name().equals("to_timestamp") || call.name().startsWith(Builtins.READABLE)));
        boolean hasInstants = Stream.concat(node.children().stream(), Stream.of(node))
                .anyMatch(each -> each.type().holdsInstants());
        return hasInstants
                && (parses || Zoning.varies(node))
                && !Zoning.isText(node.type().kind())
                && node.children().stream()
                        .filter(ZonePins::isText)
                        .anyMatch(text -> parses
                                || !(text instanceof Expr.Literal(Datum.Bytes name, SqlType _))
                                || differs(zone, session -> TimeZones.calendarNamed(name.text(), session)));
    }

    private boolean differs(@Nullable String zone, Function<String, ZoneId> meaning) {
        String name = ZoneSetting.of(zone).name();
        return !meaningIn(new ZoneSetting(name, version), meaning)
                .equals(meaningIn(new ZoneSetting(name, Versions.OF_THIS_BUILD.newest()), meaning));
    }

    private static Optional<ZoneId> meaningIn(ZoneSetting setting, Function<String, ZoneId> meaning) {
        try {
            return Optional.of(meaning.apply(setting.pinned()));
        } catch (SqlException _) {
            return Optional.empty();
        }
    }

    private Expr pinType(Expr node) {
        return Zoning.withType(node, pinned(node.type()));
    }

    private SqlType pinned(SqlType type) {
        return type.inZone(new ZoneSetting(ZoneSetting.of(type.zone()).name(), version).pinned());
    }

    private static boolean isText(Expr operand) {
        TypeKind kind = operand.type().scalar().kind();
        return Zoning.isText(kind) || kind == TypeKind.UNKNOWN;
    }
}
