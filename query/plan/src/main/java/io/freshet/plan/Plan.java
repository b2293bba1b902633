package io.freshet.plan;

import io.freshet.core.codec.Tag;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query over bags of rows. In each operator's expressions, a column is a place in that operator's input row.
 *
 * <p>A plan is as the query was written: filters sit above the joins that they restrict, and scans give every column.
 * Pushing filters, ordering joins and pruning columns are left to the dataflow compiler.
 */
public sealed interface Plan {
    /** The types of the output's columns. There may be none. */
    List<SqlType> types();

    default List<Plan> inputs() {
        return switch (this) {
            case TableScan _, ViewScan _, SystemScan _, Values _, RecursiveScan _ -> List.of();
            case Filter filter -> List.of(filter.input);
            case Project project -> List.of(project.input);
            case Join join -> List.of(join.left, join.right);
            case Aggregate aggregate -> List.of(aggregate.input);
            case UnionAll union -> union.branches;
            case TopK top -> List.of(top.input);
            case Window window -> List.of(window.input);
            case Expand expand -> List.of(expand.input);
            case Recursive recursive -> List.of(recursive.base, recursive.step);
        };
    }

    /** This operator over rewritten inputs, which must keep their columns. */
    default Plan mapInputs(UnaryOperator<Plan> rewrite) {
        return switch (this) {
            case TableScan _, ViewScan _, SystemScan _, Values _, RecursiveScan _ -> this;
            case Filter f -> new Filter(rewrite.apply(f.input), f.predicate);
            case Project p -> new Project(rewrite.apply(p.input), p.outputs);
            case Join j -> new Join(j.kind, rewrite.apply(j.left), rewrite.apply(j.right), j.condition);
            case Aggregate a -> new Aggregate(rewrite.apply(a.input), a.keys, a.calls);
            case UnionAll u -> new UnionAll(u.branches.stream().map(rewrite).toList());
            case TopK t -> new TopK(rewrite.apply(t.input), t.partition, t.order, t.offset, t.limit, t.numbered);
            case Window w -> new Window(rewrite.apply(w.input), w.partition, w.order, w.calls);
            case Expand e -> new Expand(rewrite.apply(e.input), e.arrays);
            case Recursive r ->
                new Recursive(rewrite.apply(r.base), rewrite.apply(r.step), r.distinct, r.rounds, r.wanted, r.finite);
        };
    }

    /** This whole tree with each expression replaced by one of the same type, as when parameters get their values. */
    default Plan mapExpressions(UnaryOperator<Expr> rewrite) {
        UnaryOperator<List<Expr>> all = list -> list.stream().map(rewrite).toList();
        return switch (mapInputs(input -> input.mapExpressions(rewrite))) {
            case SystemScan s -> new SystemScan(s.schema, s.name, all.apply(s.arguments), s.types);
            case Values v -> new Values(v.types, v.rows.stream().map(all).toList());
            case Filter f -> new Filter(f.input, rewrite.apply(f.predicate));
            case Project p -> new Project(p.input, all.apply(p.outputs));
            case Join j -> new Join(j.kind, j.left, j.right, rewrite.apply(j.condition));
            case Aggregate a ->
                new Aggregate(
                        a.input,
                        all.apply(a.keys),
                        a.calls.stream()
                                .map(call -> call.mapExpressions(rewrite))
                                .toList());
            case Window w ->
                new Window(
                        w.input,
                        w.partition,
                        w.order,
                        w.calls.stream()
                                .map(call -> call.mapExpressions(rewrite))
                                .toList());
            case Expand e -> new Expand(e.input, all.apply(e.arrays));
            case Recursive r ->
                new Recursive(
                        r.base,
                        r.step,
                        r.distinct,
                        r.rounds,
                        r.wanted == null ? null : rewrite.apply(r.wanted),
                        r.finite);
            case Plan other -> other;
        };
    }

    /** The distinct operators of one kind in this tree, from left to right. */
    default <T extends Plan> List<T> find(Class<T> kind) {
        Set<T> found = new LinkedHashSet<>();
        collect(kind, found);
        return List.copyOf(found);
    }

    private <T extends Plan> void collect(Class<T> kind, Set<T> found) {
        if (kind.isInstance(this)) {
            found.add(kind.cast(this));
        }
        inputs().forEach(input -> input.collect(kind, found));
    }

    /** The ids of the tables and views that this tree scans. */
    default Set<Long> scannedIds() {
        Set<Long> ids = new LinkedHashSet<>();
        collectScannedIds(ids);
        return ids;
    }

    private void collectScannedIds(Set<Long> ids) {
        switch (this) {
            case TableScan scan -> ids.add(scan.table.id());
            case ViewScan scan -> ids.add(scan.viewId);
            default -> inputs().forEach(input -> input.collectScannedIds(ids));
        }
    }

    /** Whether this tree scans any table or view with one of these ids. */
    default boolean readsAny(Set<Long> ids) {
        return scannedIds().stream().anyMatch(ids::contains);
    }

    /** Whether this tree scans the table or view with this id. */
    default boolean reads(long id) {
        return switch (this) {
            case TableScan scan -> scan.table.id() == id;
            case ViewScan scan -> scan.viewId == id;
            default -> inputs().stream().anyMatch(input -> input.reads(id));
        };
    }

    @Tag(1)
    record TableScan(TableDef table) implements Plan {
        @Override
        public List<SqlType> types() {
            return table.types();
        }

        /** Every search for a plan's scans hashes them, and a table may have hundreds of columns. */
        @Override
        public int hashCode() {
            return Long.hashCode(table.id());
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof TableScan scan && table.equals(scan.table);
        }
    }

    /** A view, with the columns that it had when the plan was made. */
    @Tag(2)
    record ViewScan(long viewId, long relation, String name, List<ColumnDef> columns) implements Plan {
        /** The name is only for messages. It may have changed, and the plan is still the same. */
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof ViewScan scan
                    && viewId == scan.viewId
                    && relation == scan.relation
                    && columns.equals(scan.columns);
        }

        @Override
        public int hashCode() {
            return Long.hashCode(viewId);
        }

        @Override
        public List<SqlType> types() {
            return ColumnDef.types(columns);
        }
    }

    /**
     * Rows that a gateway supplies: one of its own relations, or a table function with arguments that read no column.
     * Never part of a view.
     */
    @Tag(3)
    record SystemScan(String schema, String name, List<Expr> arguments, List<SqlType> types) implements Plan {}

    /** Fixed rows, of expressions that read no column. One empty row is the input of a SELECT without FROM. */
    @Tag(4)
    record Values(List<SqlType> types, List<List<Expr>> rows) implements Plan {}

    /** The rows for which the predicate is true. */
    @Tag(5)
    record Filter(Plan input, Expr predicate) implements Plan {
        @Override
        public List<SqlType> types() {
            return input.types();
        }
    }

    @Tag(6)
    record Project(Plan input, List<Expr> outputs) implements Plan {
        @Override
        public List<SqlType> types() {
            return outputs.stream().map(Expr::type).toList();
        }
    }

    /**
     * A join on any condition, which reads the left row followed by the right row. A pair matches when the condition is
     * true. Conjuncts that compare the two sides with {@code =} or {@code IS NOT DISTINCT FROM} are its keys; it may
     * have none.
     */
    @Tag(7)
    record Join(JoinKind kind, Plan left, Plan right, Expr condition) implements Plan {
        @Override
        public List<SqlType> types() {
            return kind.keepsRight() ? concat(left.types(), right.types()) : left.types();
        }
    }

    /**
     * One row for each group: the keys, then the calls' results. With no keys there is exactly one row, even for an
     * empty input. With no calls it is DISTINCT.
     */
    @Tag(8)
    record Aggregate(Plan input, List<Expr> keys, List<AggregateCall> calls) implements Plan {
        @Override
        public List<SqlType> types() {
            return concat(
                    keys.stream().map(Expr::type).toList(),
                    calls.stream().map(AggregateCall::type).toList());
        }
    }

    /** All rows of two or more branches, whose columns have the same types but for their modifiers. */
    @Tag(9)
    record UnionAll(List<Plan> branches) implements Plan {
        @Override
        public List<SqlType> types() {
            List<SqlType> types = new ArrayList<>(branches.getFirst().types());
            for (Plan branch : branches.subList(1, branches.size())) {
                List<SqlType> others = branch.types();
                for (int i = 0; i < types.size(); i++) {
                    if (!types.get(i).equals(others.get(i))) {
                        types.set(i, types.get(i).withoutModifier());
                    }
                }
            }
            return types;
        }
    }

    /**
     * From each partition in the given order, at most {@code limit} rows after the first {@code offset}. Ties break by
     * the whole row.
     *
     * @param limit {@link #NO_LIMIT} for all rows
     * @param numbered whether each row gets a last, bigint column with its place in the partition, from 1 and counting
     *     the rows that the offset skips
     */
    @Tag(10)
    record TopK(Plan input, List<Integer> partition, List<SortKey> order, long offset, long limit, boolean numbered)
            implements Plan {
        public static final long NO_LIMIT = Long.MAX_VALUE;

        /** Whether it gives its input as it is, and only keeps that input's joins apart from those above. */
        public boolean isFence() {
            return partition.isEmpty() && order.isEmpty() && offset == 0 && limit == NO_LIMIT && !numbered;
        }

        @Override
        public List<SqlType> types() {
            return numbered ? concat(input.types(), List.of(SqlType.INT8)) : input.types();
        }
    }

    /** Each row, followed by each call's result for it. Within a partition, ties break by the whole row. */
    @Tag(11)
    record Window(Plan input, List<Integer> partition, List<SortKey> order, List<WindowCall> calls) implements Plan {
        @Override
        public List<SqlType> types() {
            return concat(input.types(), calls.stream().map(WindowCall::type).toList());
        }
    }

    /**
     * Each row once for each place in the longest of the arrays, followed by each array's element there, or NULL, and by the
     * place as a bigint from 1. Every set-returning function is an array that is expanded like this.
     */
    @Tag(12)
    record Expand(Plan input, List<Expr> arrays) implements Plan {
        @Override
        public List<SqlType> types() {
            List<SqlType> elements =
                    arrays.stream().map(array -> array.type().elementType()).toList();
            return concat(input.types(), concat(elements, List.of(SqlType.INT8)));
        }
    }

    /**
     * The least fixed point of {@code base UNION [ALL] step}. The step holds one {@link RecursiveScan} of its own, and is
     * linear in it: above that scan lie only filters, projections, expansions, unions, inner joins, and left, semi or anti joins
     * that have it on their left.
     *
     * @param rounds null in plans of release 0.1.0. Otherwise the recursion stops after so many rounds, and its rows have
     *     two columns more than the step's: the last of the base row that they stem from, and the first round that gave them.
     * @param wanted null unless a statement's parameters say after how many rounds it may stop
     * @param finite true if its tables bound its rows, so that it needs no limit of rounds; otherwise null
     */
    @Tag(13)
    record Recursive(
            Plan base,
            Plan step,
            boolean distinct,
            @Nullable Long rounds,
            @Nullable Expr wanted,
            @Nullable Boolean finite)
            implements Plan {
        public static final long ALL_ROUNDS = Long.MAX_VALUE;

        public Recursive(Plan base, Plan step, boolean distinct, @Nullable Long rounds) {
            this(base, step, distinct, rounds, null, null);
        }

        /** The same, marked as finite if it is a UNION whose step computes no value from the rows of the round before. */
        public Recursive finiteIfItOnlyCopies() {
            return distinct && onlyCopies(step) ? new Recursive(base, step, true, rounds, wanted, true) : this;
        }

        /** Whether this part of a step reads the rows of the round before. */
        public static boolean recursesIn(Plan part) {
            return switch (part) {
                case RecursiveScan _ -> true;
                case Recursive inner -> recursesIn(inner.base);
                default -> part.inputs().stream().anyMatch(Recursive::recursesIn);
            };
        }

        private static boolean onlyCopies(Plan part) {
            boolean copies = switch (part) {
                case Project project ->
                    project.outputs().stream()
                            .allMatch(output -> output.children().isEmpty());
                case Expand _, Recursive _ -> false;
                default -> true;
            };
            return !recursesIn(part) || (copies && part.inputs().stream().allMatch(Recursive::onlyCopies));
        }

        /** The same, stopped after this many rounds. That reads no column, and is NULL for no end. */
        public Recursive stoppedAfter(Expr count) {
            if (!(count instanceof Expr.Literal known)) {
                return new Recursive(base, step, distinct, rounds, count, finite);
            }
            return rounds != null && known.value() instanceof Datum.Word(long most)
                    ? new Recursive(base, step, distinct, Math.min(most, rounds), null, finite)
                    : this;
        }

        @Override
        public List<SqlType> types() {
            return rounds == null ? base.types() : concat(base.types(), List.of(SqlType.INT8));
        }
    }

    /** The rows of the nearest {@link Recursive} whose step this is in. */
    @Tag(14)
    record RecursiveScan(List<SqlType> types) implements Plan {}

    private static List<SqlType> concat(List<SqlType> first, List<SqlType> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
