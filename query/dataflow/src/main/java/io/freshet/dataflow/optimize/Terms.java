package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Node;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.expr.value.Numerics;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * An aggregate's argument over both sides of a join, as a sum of products of one side's value and the other's. Its sum over rows that meet the same
 * row of the other side then needs only the sums of their own values. That holds for numerics as long as nothing is rounded or overflows, which
 * it can't while the values are <em>tame</em>: no infinity or NaN, and at most a thousand digits on each side of the point. A product of two integers
 * overflows if and only if that of the least or the greatest own value does.
 *
 * @param leaves the largest parts of the argument that read only the own side. A row counts only if none is NULL.
 * @param unbounded the columns that must be found to be tame, since their types don't say so
 */
record Terms(List<Term> terms, List<Expr> leaves, Set<Integer> unbounded) {
    /** With at most so many factors, a product of tame values stays within the 16,383 digits of a fraction. */
    private static final int MOST_FACTORS = 8;

    private static final int MOST_TERMS = 4;
    private static final int MOST_DIGITS = 1000;
    private static final Expr ONE = new Expr.Literal(Numerics.of(1, 0), SqlType.NUMERIC);
    private static final Expr ZERO = new Expr.Literal(Numerics.of(0, 0), SqlType.NUMERIC);

    record Term(Expr own, Expr other) {}

    /**
     * @param joined the node whose columns the argument reads
     * @param isOwn whether a column is of the side that is to be aggregated first
     */
    static Optional<Terms> of(Expr argument, Node joined, IntPredicate isOwn) {
        Expansion expansion = new Expansion(joined, isOwn);
        List<Term> terms =
                argument.type().kind().isInteger() ? expansion.ofIntegers(argument) : expansion.expand(argument);
        // With one own part that may fail, both forms raise the same error. With more, they might choose differently.
        boolean failsAlike = expansion.failing == 0 || (expansion.failing == 1 && terms.size() == 1);
        return terms.isEmpty() || !failsAlike || expansion.factors > MOST_FACTORS
                ? Optional.empty()
                : Optional.of(new Terms(terms, expansion.leaves, expansion.unbounded));
    }

    /** Whether a numeric is NULL or tame. */
    static Expr isTame(Expr number) {
        Resolver resolver = new Resolver();
        Expr tame = Exprs.and(
                resolver.operator("<", resolver.function("abs", List.of(number)), Resolver.number("1e" + MOST_DIGITS)),
                resolver.operator("<=", resolver.function("scale", List.of(number)), Exprs.int4(MOST_DIGITS)));
        return Exprs.or(new Expr.IsNull(number), tame);
    }

    /**
     * The argument's sum, as a numeric.
     *
     * @param partial arranges for a fold of an own value, and gives its result
     */
    Expr sum(BiFunction<AggregateKind, Expr, Expr> partial) {
        Resolver resolver = new Resolver();
        List<Expr> products = new ArrayList<>();
        for (Term term : terms) {
            products.add(resolver.operator("*", partial.apply(AggregateKind.SUM, ifCounted(term.own)), term.other));
            if (term.own.type().kind().isInteger()) {
                for (AggregateKind end : List.of(AggregateKind.MIN, AggregateKind.MAX)) {
                    products.add(resolver.operator(
                            "*", ZERO, resolver.operator("*", partial.apply(end, term.own), term.other)));
                }
            }
        }
        return products.stream()
                .reduce((left, right) -> resolver.operator("+", left, right))
                .orElseThrow();
    }

    /** The number of the argument's values, or NULL for none. */
    Expr count(BiFunction<AggregateKind, Expr, Expr> partial) {
        Expr counted = partial.apply(AggregateKind.COUNT, ifCounted(terms.getFirst().own));
        return unless(new Expr.IsNull(sum(partial)), counted);
    }

    private Expr ifCounted(Expr own) {
        return terms.size() == 1
                ? own
                : unless(Exprs.or(leaves.stream().map(Expr.IsNull::new).toList()), own);
    }

    private static Expr unless(Expr condition, Expr value) {
        return new Expr.Case(List.of(new Expr.When(condition, Exprs.nullOf(value.type()))), value, value.type());
    }

    /** Each method gives no terms for what can't be expanded. */
    private static final class Expansion {
        private final Resolver resolver = new Resolver();
        private final Node joined;
        private final IntPredicate isOwn;
        private final List<Expr> leaves = new ArrayList<>();
        private final Set<Integer> unbounded = new TreeSet<>();
        private int factors;
        private int failing;

        Expansion(Node joined, IntPredicate isOwn) {
            this.joined = joined;
            this.isOwn = isOwn;
        }

        List<Term> ofIntegers(Expr product) {
            if (product instanceof Expr.Call(String name, List<Expr> operands, SqlType _)
                    && name.equals("*")
                    && operands.stream().noneMatch(joined::mayFail)) {
                for (List<Expr> sides : List.of(operands, operands.reversed())) {
                    if (Exprs.readsOnly(sides.getFirst(), isOwn) && Exprs.readsOnly(sides.getLast(), isOwn.negate())) {
                        return List.of(new Term(sides.getFirst(), sides.getLast()));
                    }
                }
            }
            return List.of();
        }

        List<Term> expand(Expr number) {
            if (number.type().kind() != TypeKind.NUMERIC) {
                return List.of();
            }
            if (Exprs.columns(number).stream().noneMatch(isOwn)) {
                int failed = failing;
                return isExact(number) && failing == failed ? List.of(new Term(ONE, number)) : List.of();
            }
            if (Exprs.readsOnly(number, isOwn)) {
                leaves.add(number);
                return isExact(number) ? List.of(new Term(number, ONE)) : List.of();
            }
            if (!(number instanceof Expr.Call(String name, List<Expr> operands, SqlType _)) || operands.size() != 2) {
                return List.of();
            }
            List<Term> left = expand(operands.getFirst());
            List<Term> right = expand(operands.getLast());
            List<Term> terms = switch (left.isEmpty() || right.isEmpty() ? "" : name) {
                case "+" -> Stream.concat(left.stream(), right.stream()).toList();
                case "-" ->
                    Stream.concat(
                                    left.stream(),
                                    right.stream().map(term -> new Term(term.own, resolver.operator("-", term.other))))
                            .toList();
                case "*" ->
                    left.stream()
                            .flatMap(a ->
                                    right.stream().map(b -> new Term(times(a.own, b.own), times(a.other, b.other))))
                            .toList();
                default -> List.of();
            };
            return terms.size() <= MOST_TERMS ? terms : List.of();
        }

        private Expr times(Expr left, Expr right) {
            return left.equals(ONE) ? right : right.equals(ONE) ? left : resolver.operator("*", left, right);
        }

        /** Whether a value of one side is made of tame ones, by sums and products. A bounded type may hold NaN, which spreads alike in both forms. */
        private boolean isExact(Expr number) {
            if (number instanceof Expr.Call(String name, List<Expr> operands, SqlType type)
                    && type.kind() == TypeKind.NUMERIC
                    && Set.of("+", "-", "*").contains(name)) {
                return operands.stream().allMatch(this::isExact);
            }
            factors++;
            Expr value = number instanceof Expr.Cast cast
                            && cast.operand().type().kind().isInteger()
                            && !cast.type().hasModifier()
                    ? cast.operand()
                    : number;
            boolean mayFail = joined.mayFail(value);
            failing += mayFail ? 1 : 0;
            if (value instanceof Expr.Literal) {
                return !mayFail
                        && Evaluator.fold(isTame(resolver.cast(value, SqlType.NUMERIC, CastContext.IMPLICIT)))
                                .equals(Exprs.TRUE);
            }
            if (value.type().kind().isInteger()
                    || ((value instanceof Expr.Column || value instanceof Expr.Cast)
                            && value.type().hasModifier())) {
                return true;
            }
            if (value instanceof Expr.Column column && !mayFail) {
                unbounded.add(column.index());
                return true;
            }
            return false;
        }
    }
}
