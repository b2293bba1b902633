package io.freshet.expr;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Builds, searches and rewrites expressions. */
public final class Exprs {
    public static final Expr.Literal TRUE = new Expr.Literal(Datum.TRUE, SqlType.BOOLEAN);
    public static final Expr.Literal FALSE = new Expr.Literal(Datum.FALSE, SqlType.BOOLEAN);

    /** The name of the call that {@link #key} makes. */
    public static final String KEY = "$key";

    /** The name of the call that {@link #ordered} makes. */
    public static final String ORDERED = "$ordered";
    /** The name of the call that {@link #errorOf} makes. */
    public static final String ERROR_OF = "$error_of";

    private Exprs() {}

    public static Expr.Literal nullOf(SqlType type) {
        return new Expr.Literal(Datum.NULL, type);
    }

    public static Expr.Literal int4(int value) {
        return new Expr.Literal(Datum.of(value), SqlType.INT4);
    }

    public static Expr.Literal int8(long value) {
        return new Expr.Literal(Datum.of(value), SqlType.INT8);
    }

    public static Expr.Literal text(String value) {
        return new Expr.Literal(Datum.of(value), SqlType.TEXT);
    }

    /** A quoted literal, whose type its context decides. */
    public static Expr.Literal unknown(String value) {
        return new Expr.Literal(Datum.of(value), SqlType.UNKNOWN);
    }

    /**
     * The canonical form of a value: an equal value, encoded in the one way that all values equal to it share, whatever
     * their modifiers. It is {@code value} itself for most types. Hash, join and group by it; never show it, since the
     * key of 1.50 is 1.5.
     */
    public static Expr key(Expr value) {
        SqlType type = value.type().withoutModifier();
        return type.hasUniqueEncoding() ? value : new Expr.Call(KEY, List.of(value), keyType(type));
    }

    /** Under a nondeterministic collation the key is not a string, but bytes that have the strings' order. */
    private static SqlType keyType(SqlType type) {
        return type.collation().deterministic() ? type : type.isArray() ? SqlType.BYTEA.array() : SqlType.BYTEA;
    }

    /** A value to sort or compare by: itself, but an ERROR if its place in the order may not be the one that it has upstream. */
    public static Expr ordered(Expr value) {
        return value.type().orderingCollation().order().disputed().isEmpty()
                ? value
                : new Expr.Call(ORDERED, List.of(value), value.type());
    }

    /** The message of the ERROR that an expression gives, or NULL if it gives none. This itself never fails. */
    public static Expr errorOf(Expr value) {
        return new Expr.Call(ERROR_OF, List.of(value), SqlType.TEXT);
    }

    /** The AND of the conditions, flattened and without TRUEs; TRUE if there are none. */
    public static Expr and(List<? extends Expr> conditions) {
        List<Expr> operands = new ArrayList<>();
        conditions.forEach(condition -> operands.addAll(conjuncts(condition)));
        return switch (operands.size()) {
            case 0 -> TRUE;
            case 1 -> operands.getFirst();
            default -> new Expr.And(List.copyOf(operands));
        };
    }

    public static Expr and(Expr... conditions) {
        return and(List.of(conditions));
    }

    /** The OR of the conditions, flattened and without FALSEs; FALSE if there are none. */
    public static Expr or(List<? extends Expr> conditions) {
        List<Expr> operands = new ArrayList<>();
        conditions.forEach(condition -> operands.addAll(disjuncts(condition)));
        return switch (operands.size()) {
            case 0 -> FALSE;
            case 1 -> operands.getFirst();
            default -> new Expr.Or(List.copyOf(operands));
        };
    }

    public static Expr or(Expr... conditions) {
        return or(List.of(conditions));
    }

    public static Expr not(Expr condition) {
        return switch (condition) {
            case Expr.Not not -> not.operand();
            case Expr.Compare c -> new Expr.Compare(c.operator().negated(), c.left(), c.right());
            default -> new Expr.Not(condition);
        };
    }

    /** {@code condition IS TRUE}. */
    public static Expr isTrue(Expr condition) {
        return new Expr.Compare(Comparison.NOT_DISTINCT, condition, TRUE);
    }

    /** {@code condition IS FALSE}. */
    public static Expr isFalse(Expr condition) {
        return new Expr.Compare(Comparison.NOT_DISTINCT, condition, FALSE);
    }

    /** The conditions whose AND this is; none for TRUE. */
    public static List<Expr> conjuncts(Expr condition) {
        if (condition instanceof Expr.And and) {
            return and.operands().stream().flatMap(e -> conjuncts(e).stream()).toList();
        }
        return condition.equals(TRUE) ? List.of() : List.of(condition);
    }

    /** The conditions whose OR this is; none for FALSE. */
    public static List<Expr> disjuncts(Expr condition) {
        if (condition instanceof Expr.Or or) {
            return or.operands().stream().flatMap(e -> disjuncts(e).stream()).toList();
        }
        return condition.equals(FALSE) ? List.of() : List.of(condition);
    }

    /** Visits every node, parents first. */
    public static void forEach(Expr expr, Consumer<Expr> visitor) {
        visitor.accept(expr);
        expr.children().forEach(child -> forEach(child, visitor));
    }

    public static boolean anyMatch(Expr expr, Predicate<Expr> test) {
        if (test.test(expr)) {
            return true;
        }
        for (Expr child : expr.children()) {
            if (anyMatch(child, test)) {
                return true;
            }
        }
        return false;
    }

    /** Rewrites every node, children first. */
    public static Expr transform(Expr expr, UnaryOperator<Expr> rule) {
        return rule.apply(expr.mapChildren(child -> transform(child, rule)));
    }

    /** The indexes of the columns that it reads. */
    public static BitSet columns(Expr expr) {
        BitSet columns = new BitSet();
        forEach(expr, node -> {
            if (node instanceof Expr.Column column) {
                columns.set(column.index());
            }
        });
        return columns;
    }

    /** Whether the expression reads some columns, and all of them are on one side. */
    public static boolean readsOnly(Expr expr, IntPredicate side) {
        BitSet columns = columns(expr);
        return !columns.isEmpty() && columns.stream().allMatch(side);
    }

    public static Expr replaceColumns(Expr expr, Function<Expr.Column, Expr> replacement) {
        return transform(expr, node -> node instanceof Expr.Column column ? replacement.apply(column) : node);
    }

    /** Gives each column the index that {@code newIndex} maps its own to. */
    public static Expr remapColumns(Expr expr, IntUnaryOperator newIndex) {
        return replaceColumns(expr, column -> new Expr.Column(newIndex.applyAsInt(column.index()), column.type()));
    }

    public static Expr shiftColumns(Expr expr, int offset) {
        return remapColumns(expr, index -> index + offset);
    }

    /** Replaces column i with {@code inputs.get(i)}: the same expression, moved below a projection. */
    public static Expr substitute(Expr expr, List<? extends Expr> inputs) {
        return replaceColumns(expr, column -> inputs.get(column.index()));
    }

    /** Whether it reads no column, parameter or clock. */
    public static boolean isConstant(Expr expr) {
        return !anyMatch(expr, e -> e instanceof Expr.Column || e instanceof Expr.Param || e instanceof Expr.Now);
    }

    public static boolean usesNow(Expr expr) {
        return anyMatch(expr, node -> node instanceof Expr.Now);
    }

    /** False only if it can't give an ERROR for inputs that hold none. */
    public static boolean canFail(Expr expr) {
        return anyMatch(expr, node -> switch (node) {
            case Expr.Call call -> !call.name().equals(KEY);
            case Expr.Cast cast -> !isWidening(cast.operand().type(), cast.type());
            case Expr.Literal literal -> literal.value() instanceof Datum.Failure;
            default -> false;
        });
    }

    private static boolean isWidening(SqlType from, SqlType to) {
        if (to.hasModifier()) {
            return false;
        }
        return switch (to.kind()) {
            case TEXT, VARCHAR -> true;
            case INT4 -> from.kind() == TypeKind.INT2;
            case INT8, NUMERIC, FLOAT8 -> from.kind().isInteger() || from.kind() == to.kind();
            default -> from.isSameType(to);
        };
    }
}
