package io.freshet.expr.eval;

import io.freshet.core.SqlException;
import io.freshet.core.row.Effort;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.Builtins;

/** A compiled expression. It is immutable: compile once, then run it on any thread. */
public final class Evaluator {
    private static final Vector[] NO_COLUMNS = {};

    private final Kernel.Operand root;

    private Evaluator(Kernel.Operand root) {
        this.root = root;
    }

    public static Evaluator compile(Expr expr) {
        return new Evaluator(KernelCompiler.compile(expr));
    }

    /**
     * The value for each of the first {@code rows} rows; a row that fails has an ERROR value. The result must not be
     * changed, since for a bare column it is the input's own vector. Columns that aren't read may be null.
     */
    public Vector evaluate(Vector[] columns, int rows, Bindings bindings) {
        Vector result = root.run(new Kernel.Batch(columns, null, rows, bindings, new Effort.Tab()));
        return root.mask() == 0 ? result.repeat(0, rows) : result;
    }

    public Vector evaluate(Vector[] columns, int rows) {
        return evaluate(columns, rows, Bindings.NONE);
    }

    /**
     * The value of an expression that reads no column.
     *
     * @throws SqlException if it fails
     */
    public Datum value(Bindings bindings) {
        Vector result = evaluate(NO_COLUMNS, 1, bindings);
        if (result.isError(0)) {
            throw new SqlException(result.error(0));
        }
        return Datum.of(result, 0);
    }

    /** Whether a condition's result is true, rather than false, NULL or an ERROR. */
    public static boolean isTrue(Vector result, int row) {
        return result.tag(row) == RowFormat.WORD && result.word(row) != 0;
    }

    /**
     * Replaces each constant part with its value. A part that fails is left to fail if it is ever needed. As in
     * PostgreSQL's planner, a strict operation on a literal NULL is NULL, even if its other operands would fail.
     */
    public static Expr fold(Expr expr) {
        return Exprs.transform(
                expr, node -> isNulled(node) ? Exprs.nullOf(node.type()) : withoutNeedlessCast(foldNode(node)));
    }

    /** A date is compared with a midnight as with its day. That can't fail, and an index or a replica can test it. */
    private static Expr withoutNeedlessCast(Expr node) {
        if (node instanceof Expr.Compare(Comparison operator, Expr.Call cast, Expr.Literal time)
                && cast.name().equals(Builtins.COMPARED_TIMESTAMP)
                && time.type().kind() == TypeKind.TIMESTAMP
                && foldNode(new Expr.Cast(time, SqlType.DATE, true)) instanceof Expr.Literal day
                && foldNode(new Expr.Cast(day, time.type(), true)).equals(time)) {
            return new Expr.Compare(operator, cast.arguments().getFirst(), day);
        }
        return node;
    }

    private static boolean isNulled(Expr node) {
        return node.children().stream()
                        .anyMatch(child ->
                                child instanceof Expr.Literal l && l.value().isNull())
                && switch (node) {
                    case Expr.Compare compare -> compare.operator().isStrict();
                    case Expr.Call call -> Builtins.isStrict(call);
                    default -> false;
                };
    }

    /** Replaces this one node with its value, if its operands are all literals and it doesn't fail. */
    public static Expr foldNode(Expr node) {
        if (node.children().isEmpty() || !node.children().stream().allMatch(Expr.Literal.class::isInstance)) {
            return node;
        }
        Vector result = compile(node).evaluate(NO_COLUMNS, 1);
        return result.isError(0) ? node : new Expr.Literal(Datum.of(result, 0), node.type());
    }
}
