package io.freshet.sql.bind;

import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.function.Builtins;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.WrittenCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Simplifies as PostgreSQL's planner does. It then looks for the keys of grouping sets a second time, so {@code NOT a >= 2}
 * is NULL wherever the key {@code a < 2} is. The expressions have {@link Unwritten}'s marks.
 */
final class Simplified {
    private static final Pattern PATTERN_TEST = Pattern.compile("!?~~?\\*?");

    private Simplified() {}

    static Expr of(Expr expression) {
        return Exprs.transform(expression, Simplified::node);
    }

    /** Whether nothing of it that reads a column is left. */
    static boolean isConstant(Expr expression) {
        return Exprs.columns(of(expression)).isEmpty();
    }

    private static Expr node(Expr node) {
        return switch (node) {
            case Expr.Call _ when Unwritten.bare(node) instanceof Expr.Literal constant -> constant;
            case Expr.Call _ when WrittenCalls.isConstantOnlyHere(node) -> node;
            case Expr.Call _ when WrittenCalls.of(node) != null -> WrittenCalls.body(node);
            case Expr.Not(Expr operand) -> negation(Unwritten.bare(operand));
            case Expr.And(List<Expr> operands) -> operands.contains(Exprs.FALSE) ? Exprs.FALSE : Exprs.and(operands);
            case Expr.Or(List<Expr> operands) -> operands.contains(Exprs.TRUE) ? Exprs.TRUE : Exprs.or(operands);
            case Expr.Compare _, Expr.Call _ when takesNull(node) -> Exprs.nullOf(node.type());
            case Expr.Compare compare -> Evaluator.foldNode(withoutTruthValue(compare));
            case Expr.Case choice -> withoutDecidedBranches(choice);
            case Expr.Coalesce coalesce -> withoutIdleOperands(coalesce);
            default -> Evaluator.foldNode(node);
        };
    }

    /** Whether it is NULL because one of its operands is the constant. */
    private static boolean takesNull(Expr node) {
        return node.children().stream().anyMatch(Simplified::isNull)
                && (node instanceof Expr.Call call
                        ? Builtins.isStrict(call)
                        : ((Expr.Compare) node).operator().isStrict());
    }

    private static boolean isNull(Expr value) {
        return value instanceof Expr.Literal constant && constant.value().isNull();
    }

    private static Expr withoutIdleOperands(Expr.Coalesce coalesce) {
        List<Expr> reached = new ArrayList<>();
        for (Expr operand : coalesce.operands()) {
            if (!isNull(operand) && (reached.isEmpty() || !(reached.getLast() instanceof Expr.Literal))) {
                reached.add(operand);
            }
        }
        if (reached.isEmpty()) {
            return Exprs.nullOf(coalesce.type());
        }
        return reached.getFirst() instanceof Expr.Literal constant
                ? new Expr.Literal(constant.value(), coalesce.type())
                : new Expr.Coalesce(List.copyOf(reached), coalesce.type());
    }

    private static Expr negation(Expr test) {
        return switch (test) {
            case Expr.Call _ when Unwritten.isMarked(test) -> Unwritten.mark(negation(Unwritten.bare(test)));
            case Expr.Not(Expr operand) -> Unwritten.bare(operand);
            case Expr.Call(String name, List<Expr> operands, SqlType type)
            when PATTERN_TEST.matcher(name).matches() ->
                new Expr.Call(name.startsWith("!") ? name.substring(1) : "!" + name, operands, type);
            case Expr.IsNull _ -> new Expr.Not(Unwritten.mark(test));
            // IS TRUE and IS FALSE have negations of their own, and IS DISTINCT FROM has none.
            case Expr.Compare compare
            when !compare.operator().isStrict() ->
                new Expr.Not(compare.operator() == Comparison.DISTINCT ? test : Unwritten.mark(test));
            case Expr.And(List<Expr> operands) -> Exprs.or(Lists.map(operands, Simplified::negation));
            case Expr.Or(List<Expr> operands) -> Exprs.and(Lists.map(operands, Simplified::negation));
            default -> Evaluator.foldNode(Exprs.not(test));
        };
    }

    /** {@code a = true} is {@code a}, and so on. */
    private static Expr withoutTruthValue(Expr.Compare compare) {
        boolean equal = compare.operator() == Comparison.EQUAL;
        boolean onLeft = isTruthValue(compare.left());
        Expr constant = onLeft ? compare.left() : compare.right();
        Expr test = onLeft ? compare.right() : compare.left();
        if (!isTruthValue(constant) || !(equal || compare.operator() == Comparison.NOT_EQUAL)) {
            return compare;
        }
        return constant.equals(Exprs.TRUE) == equal ? test : negation(test);
    }

    private static boolean isTruthValue(Expr value) {
        return value.equals(Exprs.TRUE) || value.equals(Exprs.FALSE);
    }

    private static Expr withoutDecidedBranches(Expr.Case choice) {
        List<Expr.When> open = new ArrayList<>();
        Expr otherwise = choice.otherwise();
        for (Expr.When branch : choice.branches()) {
            if (branch.condition().equals(Exprs.TRUE)) {
                otherwise = branch.result();
                break;
            }
            if (!branch.condition().equals(Exprs.FALSE) && !branch.condition().equals(Conditions.UNKNOWN)) {
                open.add(branch);
            }
        }
        return open.isEmpty() && otherwise.type().equals(choice.type())
                ? otherwise
                : open.isEmpty() ? choice : new Expr.Case(List.copyOf(open), otherwise, choice.type());
    }
}
