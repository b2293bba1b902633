package io.freshet.expr.resolve;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.value.Ascii;
import io.freshet.expr.value.Spellings;
import io.freshet.expr.value.Times;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies casts for one statement, and records the types that its parameters take on the way. */
final class Coercion {
    private static final int MAX_PARAMETERS = 65_535;

    private final List<SqlType> parameters;

    private final Conventions conventions;

    /** What a relative time in a literal, such as 'today', counts from. */
    private Expr now = new Expr.Now();

    private boolean forAnyZone;
    private Conventions ofLiterals;

    /** Makes a cast to {@code regclass} or its like, or gives null if there is no catalog to look in. */
    BiFunction<Expr, SqlType, @Nullable Expr> toObjectName = (_, _) -> null;

    /** What becomes of some literals of no type if they are read as text. */
    final IdentityHashMap<Expr, UnaryOperator<Expr>> asText = new IdentityHashMap<>(0);

    Runnable onClock = () -> {};
    Runnable onRelativeTime = () -> {};
    BiConsumer<Expr, Expr> onLiteral = (_, _) -> {};

    Coercion(List<SqlType> declared, Conventions conventions) {
        this.conventions = conventions;
        this.ofLiterals = conventions;
        this.parameters = new ArrayList<>(declared);
    }

    void fixNow(long unixMicros) {
        now = new Expr.Literal(Datum.of(Times.UNIX_EPOCH + unixMicros), SqlType.TIMESTAMPTZ);
    }

    void readLiteralsIn(@Nullable String zone) {
        ofLiterals = conventions.movedTo(zone);
    }

    <T> T asWritten(@Nullable String zone, long unixMicros, List<TypeDetail.Enumeration> enums, Supplier<T> binder) {
        Expr outerNow = now;
        Conventions outer = ofLiterals;
        ofLiterals = conventions.movedTo(zone).writtenFor(enums);
        now = new Expr.Now();
        if (unixMicros != 0) {
            fixNow(unixMicros);
        }
        try {
            return binder.get();
        } finally {
            now = outerNow;
            ofLiterals = outer;
        }
    }

    void leaveZoneOpen() {
        forAnyZone = true;
    }

    /** A cast or call in the statement's zone. */
    Expr inZone(Expr node) {
        return forAnyZone ? node : Zoning.apply(conventions.zone(), node);
    }

    /** Its value, if it is constant. */
    Expr folded(Expr node) {
        return forAnyZone && Zoning.varies(node) ? node : Evaluator.foldNode(node);
    }

    Expr parameter(int index) {
        if (index < 0 || index >= MAX_PARAMETERS) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + (index + 1));
        }
        while (parameters.size() <= index) {
            parameters.add(SqlType.UNKNOWN);
        }
        return new Expr.Param(index, parameters.get(index));
    }

    List<SqlType> parameterTypes() {
        int unknown = parameters.indexOf(SqlType.UNKNOWN);
        if (unknown >= 0) {
            throw new SqlException(
                    SqlState.INDETERMINATE_DATATYPE, "could not determine data type of parameter $" + (unknown + 1));
        }
        return List.copyOf(parameters);
    }

    /** The operand as this type. It keeps its collation and its currency, unless the type has its own. */
    Expr cast(Expr operand, SqlType target, CastContext context) {
        if (target.scalar().kind().namesObjects()
                && !operand.type().isSameType(target)
                && CastRules.allows(operand.type(), target, context)) {
            Expr named = toObjectName.apply(operand, target);
            if (named != null) {
                return named;
            }
        }
        SqlType type = conventions.complete(target, List.of(operand));
        Expr typed = operand.type().kind() == TypeKind.UNKNOWN ? giveType(operand, type) : operand;
        if (type.kind() == TypeKind.TEXT) {
            typed = asText.getOrDefault(operand, UnaryOperator.identity()).apply(typed);
        }
        if (typed.type().equals(type)) {
            return typed;
        }
        if (type.scalar().kind().isFollowedAsText()) {
            typed = computable(typed);
            if (typed.type().equals(type)) {
                return typed;
            }
        }
        if (!CastRules.allows(typed.type(), type, context) || isOtherCurrency(typed.type(), type)) {
            if (typed.type().scalar().kind() == TypeKind.OPAQUE) {
                throw typed.type().refusal("casting");
            }
            if (type.scalar().kind() == TypeKind.OPAQUE) {
                throw type.refusal("reading");
            }
            throw new SqlException(
                    SqlState.CANNOT_COERCE,
                    "cannot cast type " + typed.type().withoutModifier() + " to " + type.withoutModifier());
        }
        if (!type.isArray() && DelimitedArrays.include(typed.type())) {
            return cast(DelimitedArrays.textOf(typed), target, context);
        }
        Exactness.checkCast(typed.type(), type);
        return folded(inZone(new Expr.Cast(
                Encodings.guardCast(conventions.encoding(), respelled(typed, type), type),
                type,
                context == CastContext.EXPLICIT && type.hasModifier())));
    }

    private Expr respelled(Expr operand, SqlType type) {
        if (!Spellings.matterTo(type) || !operand.type().scalar().kind().isString()) {
            return operand;
        }
        return folded(new Expr.Call(
                Builtins.RESPELLED,
                List.of(operand, Exprs.nullOf(type)),
                operand.type().withoutModifier()));
    }

    /** A followed column of shapes or paths as values, in place of their text. */
    static Expr computable(Expr operand) {
        SqlType type = operand.type().computedAs();
        return type.equals(operand.type()) ? operand : new Expr.Cast(operand, type, false);
    }

    static boolean isOtherCurrency(SqlType from, SqlType to) {
        return from.scalar().kind() == TypeKind.MONEY && to.scalar().kind() == TypeKind.MONEY && !from.isSameType(to);
    }

    /** The operand as an argument for a parameter of this type, which takes any modifier. */
    Expr argument(Expr operand, SqlType type) {
        return operand.type().isSameType(type) ? operand : cast(operand, type.with(null), CastContext.IMPLICIT);
    }

    /** The arguments of one call, with one collation. */
    List<Expr> arguments(List<Expr> operands, List<SqlType> types) {
        return conventions.align(IntStream.range(0, operands.size())
                .mapToObj(i -> argument(operands.get(i), conventions.withDetailOf(types.get(i), operands)))
                .toList());
    }

    private Expr giveType(Expr operand, SqlType type) {
        if (type.scalar().kind() == TypeKind.OPAQUE
                && !operand.equals(Exprs.nullOf(SqlType.UNKNOWN))
                && !(type.isArray() && operand.equals(Exprs.unknown("{}")))) {
            throw type.refusal("reading");
        }
        if (operand instanceof Expr.Param param) {
            // Another use of the parameter may have settled it since this one was made.
            if (parameter(param.index()).type().kind() == TypeKind.UNKNOWN) {
                parameters.set(param.index(), type.bare());
            }
            return parameter(param.index());
        }
        if (!(operand instanceof Expr.Literal literal)) {
            return operand;
        }
        if (!(literal.value() instanceof Datum.Bytes text)) {
            return new Expr.Literal(literal.value(), type);
        }
        Expr relative = type.kind().category() == 'D' ? relativeTime(text.text(), type) : null;
        if (relative != null) {
            onLiteral.accept(literal, relative);
            onRelativeTime.run();
            if (now instanceof Expr.Now) {
                onClock.run();
            }
            return relative;
        }
        // An interval's qualifier decides how it is read; any other modifier is applied by a cast.
        SqlType parsed = type.kind() == TypeKind.INTERVAL ? type : type.withoutModifier();
        Expr read = new Expr.Literal(ofLiterals.parse(text.text(), parsed), parsed);
        if (parsed.scalar().kind() == TypeKind.ENUM) {
            onLiteral.accept(literal, read);
        }
        return read;
    }

    private @Nullable Expr relativeTime(String text, SqlType type) {
        // A literal is read in the zone in which it is written, even for a default.
        Coercion here = new Coercion(List.of(), ofLiterals);
        Expr today = here.cast(now, SqlType.DATE, CastContext.ASSIGNMENT);
        Expr time = switch (Ascii.lower(Ascii.trim(text))) {
            case "now" -> now;
            case "today" -> today;
            case "tomorrow" -> new Expr.Call("+", List.of(today, Exprs.int4(1)), SqlType.DATE);
            case "yesterday" -> new Expr.Call("-", List.of(today, Exprs.int4(1)), SqlType.DATE);
            default -> null;
        };
        return time == null ? null : here.cast(Evaluator.foldNode(time), type, CastContext.ASSIGNMENT);
    }
}
