package io.freshet.expr;

import io.freshet.core.codec.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A typed scalar expression over the columns of one row. Build calls, casts and comparisons with {@code Resolver},
 * rewrite them with {@link Exprs}, and run them with {@code Evaluator}.
 *
 * <p>Evaluation is pure and total: a failure is an ERROR value, which flows to the result unless a CASE, COALESCE, AND
 * or OR doesn't need that operand. So an expression may be computed early, twice, or for rows that are dropped later.
 */
public sealed interface Expr {
    SqlType type();

    /** The input row's column at {@code index}, counted from 0. */
    @Tag(1)
    record Column(int index, SqlType type) implements Expr {}

    @Tag(2)
    record Literal(Datum value, SqlType type) implements Expr {}

    /** A statement's parameter; {@code $1} has index 0. */
    @Tag(3)
    record Param(int index, SqlType type) implements Expr {}

    /** {@code now()}: the time of the transaction or moment. */
    @Tag(4)
    record Now() implements Expr {
        @Override
        public SqlType type() {
            return SqlType.TIMESTAMPTZ;
        }
    }

    /** A function or operator. The name and the arguments' types select the overload; no cast is left to apply. */
    @Tag(5)
    record Call(String name, List<Expr> arguments, SqlType type) implements Expr {}

    /** A conversion. An explicit one cuts a string that is too long for the type, where an assignment fails. */
    @Tag(6)
    record Cast(Expr operand, SqlType type, boolean explicit) implements Expr {}

    /**
     * Both operands have one representation (the same kind, or two integer kinds, or two of text, varchar and name), so
     * they are equal exactly when their {@link Exprs#key keys} have the same encoding.
     */
    @Tag(7)
    record Compare(Comparison operator, Expr left, Expr right) implements Expr {
        @Override
        public SqlType type() {
            return SqlType.BOOLEAN;
        }
    }

    /** False if any operand is, even beside an ERROR, so that the operands' order doesn't matter. */
    @Tag(8)
    record And(List<Expr> operands) implements Expr {
        @Override
        public SqlType type() {
            return SqlType.BOOLEAN;
        }
    }

    /** True if any operand is, even beside an ERROR. {@code IN (...)} is an Or, which the evaluator hashes. */
    @Tag(9)
    record Or(List<Expr> operands) implements Expr {
        @Override
        public SqlType type() {
            return SqlType.BOOLEAN;
        }
    }

    @Tag(10)
    record Not(Expr operand) implements Expr {
        @Override
        public SqlType type() {
            return SqlType.BOOLEAN;
        }
    }

    @Tag(11)
    record IsNull(Expr operand) implements Expr {
        @Override
        public SqlType type() {
            return SqlType.BOOLEAN;
        }
    }

    @Tag(12)
    record Case(List<When> branches, Expr otherwise, SqlType type) implements Expr {}

    @Tag(13)
    record Coalesce(List<Expr> operands, SqlType type) implements Expr {}

    /** One branch of a {@link Case}. */
    record When(Expr condition, Expr result) {}

    /** The direct subexpressions, in the order written. */
    default List<Expr> children() {
        return switch (this) {
            case Column _, Literal _, Param _, Now _ -> List.of();
            case Call call -> call.arguments();
            case Cast cast -> List.of(cast.operand());
            case Compare compare -> List.of(compare.left(), compare.right());
            case And and -> and.operands();
            case Or or -> or.operands();
            case Not not -> List.of(not.operand());
            case IsNull test -> List.of(test.operand());
            case Coalesce coalesce -> coalesce.operands();
            case Case choice -> {
                List<Expr> children = new ArrayList<>();
                for (When branch : choice.branches()) {
                    children.add(branch.condition());
                    children.add(branch.result());
                }
                children.add(choice.otherwise());
                yield children;
            }
        };
    }

    /** This node with each direct subexpression replaced, in order, by one of the same type. */
    default Expr mapChildren(UnaryOperator<Expr> f) {
        return switch (this) {
            case Column _, Literal _, Param _, Now _ -> this;
            case Call call -> new Call(call.name(), map(call.arguments(), f), call.type());
            case Cast cast -> new Cast(f.apply(cast.operand()), cast.type(), cast.explicit());
            case Compare compare -> new Compare(compare.operator(), f.apply(compare.left()), f.apply(compare.right()));
            case And and -> new And(map(and.operands(), f));
            case Or or -> new Or(map(or.operands(), f));
            case Not not -> new Not(f.apply(not.operand()));
            case IsNull test -> new IsNull(f.apply(test.operand()));
            case Coalesce coalesce -> new Coalesce(map(coalesce.operands(), f), coalesce.type());
            case Case choice ->
                new Case(
                        choice.branches().stream()
                                .map(branch -> new When(f.apply(branch.condition()), f.apply(branch.result())))
                                .toList(),
                        f.apply(choice.otherwise()),
                        choice.type());
        };
    }

    private static List<Expr> map(List<Expr> expressions, UnaryOperator<Expr> f) {
        // Not a stream, which would add eight frames to the stack for each level of nesting.
        List<Expr> mapped = new ArrayList<>(expressions.size());
        for (Expr expression : expressions) {
            mapped.add(f.apply(expression));
        }
        return List.copyOf(mapped);
    }
}
