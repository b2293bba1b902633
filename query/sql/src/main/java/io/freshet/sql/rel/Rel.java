package io.freshet.sql.rel;

import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.function.Conversions;
import io.freshet.expr.function.HostedCalls;
import io.freshet.plan.AggregateCall;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import io.freshet.plan.WindowCall;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A relational tree: an operator, the columns that it gives, and what is known about them. */
public final class Rel {
    /** The most operators in a plan, where one that is used twice, such as a WITH query, counts twice. */
    private static final int MAX_SIZE = 20_000;

    private static final int MAX_DEPTH = 500;

    /** One row without columns: the input of a SELECT without FROM. */
    public static final Rel UNIT = leaf(new Plan.Values(List.of(), List.of(List.of())), List.of(), new BitSet());

    private final Step step;
    private final List<Column> columns;
    private final BitSet free;
    private final BitSet notNull;
    private final int size;
    private final int depth;
    private final boolean acts;

    private Rel(Step step, List<Column> columns, BitSet notNull) {
        this.step = step;
        this.columns = columns;
        this.notNull = notNull;
        List<Rel> inputs = step.inputs();
        this.free = ColumnIds.usedBy(step.expressions());
        inputs.forEach(input -> input.columns.forEach(column -> free.clear(column.index())));
        inputs.forEach(input -> free.or(input.free));
        Plan own = step instanceof Step.Leaf(Plan plan) ? plan : null;
        long operators = (own == null ? 1 : sizeOf(own))
                + inputs.stream().mapToLong(input -> input.size).sum();
        this.depth = (own == null ? 1 : depthOf(own))
                + inputs.stream().mapToInt(input -> input.depth).max().orElse(0);
        if (operators > MAX_SIZE || depth > MAX_DEPTH) {
            throw new SqlException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "query needs more than " + MAX_SIZE + " operators, or more than " + MAX_DEPTH + " levels of them");
        }
        this.size = (int) operators;
        this.acts = inputs.stream().anyMatch(Rel::acts)
                || step.expressions().stream().anyMatch(HostedCalls::actIn)
                || (own instanceof Plan.Values values
                        && values.rows().stream().flatMap(List::stream).anyMatch(HostedCalls::actIn));
    }

    /** A leaf is more than a scan if it stands for a plain view. */
    private static long sizeOf(Plan plan) {
        long size = 1;
        for (Plan input : plan.inputs()) {
            size += sizeOf(input);
        }
        return size;
    }

    private static int depthOf(Plan plan) {
        int deepest = 0;
        for (Plan input : plan.inputs()) {
            deepest = Math.max(deepest, depthOf(input));
        }
        return 1 + deepest;
    }

    static Rel of(Step step, List<Column> columns) {
        return new Rel(step, columns, Nullability.of(step, columns));
    }

    private static Rel leaf(Plan plan, List<Column> columns, BitSet notNull) {
        return new Rel(new Step.Leaf(plan), columns, notNull);
    }

    /** A plan's rows under fresh columns. */
    public static Rel scan(Plan plan, List<ColumnDef> definitions, ColumnIds ids) {
        List<Column> columns = ids.fresh(plan.types());
        BitSet notNull = new BitSet();
        for (int i = 0; i < definitions.size(); i++) {
            notNull.set(columns.get(i).index(), definitions.get(i).notNull());
        }
        return leaf(plan, columns, notNull);
    }

    /** The branches' rows, column by column, under the given columns. */
    public static Rel union(List<Rel> branches, List<Column> columns) {
        return branches.size() == 1
                ? branches.getFirst().project(branches.getFirst().columns, columns)
                : of(new Step.Union(branches), columns);
    }

    Step step() {
        return step;
    }

    public List<Column> columns() {
        return columns;
    }

    public BitSet columnSet() {
        return ColumnIds.usedBy(columns);
    }

    /** The columns of outer queries that this tree reads. */
    public BitSet free() {
        return (BitSet) free.clone();
    }

    public boolean dependsOn(BitSet outerColumns) {
        return free.intersects(outerColumns);
    }

    /** Whether a plan may hold it twice: not a recursion's own rows, nor so much that doubling it would near the limit. */
    boolean canBeRepeated() {
        return size < MAX_SIZE / 16 && !readsRecursion();
    }

    /** Whether its operators call a function that has an effect. */
    public boolean acts() {
        return acts;
    }

    boolean readsRecursion() {
        return switch (step) {
            case Step.Leaf(Plan plan) -> plan instanceof Plan.RecursiveScan;
            case Step.Recursive _ -> false;
            default -> step.inputs().stream().anyMatch(Rel::readsRecursion);
        };
    }

    /** False only if this expression over the tree's columns is never NULL. */
    public boolean mayBeNull(Expr value) {
        return switch (value) {
            case Column column -> !notNull.get(column.index());
            case Expr.Literal literal -> literal.value().isNull();
            case Expr.Cast cast ->
                Conversions.mayGiveNull(cast.operand().type(), cast.type()) || mayBeNull(cast.operand());
            case Expr.Coalesce coalesce -> coalesce.operands().stream().allMatch(this::mayBeNull);
            case Expr.Compare _, Expr.And _, Expr.Or _, Expr.Not _ ->
                value.children().stream().anyMatch(this::mayBeNull);
            default -> true;
        };
    }

    public Rel filter(Expr predicate) {
        if (predicate.equals(Exprs.TRUE)) {
            return this;
        }
        return step instanceof Step.Filter(Rel input, Expr earlier)
                ? of(new Step.Filter(input, Exprs.and(earlier, predicate)), columns)
                : of(new Step.Filter(this, predicate), columns);
    }

    /** The values, under the given columns. */
    public Rel project(List<? extends Expr> values, List<Column> as) {
        return values.equals(columns) && as.equals(columns)
                ? this
                : of(new Step.Project(this, List.copyOf(values)), as);
    }

    public Rel keep(List<Column> kept) {
        return project(kept, kept);
    }

    /** Only those of its columns that are in the set. */
    public Rel keep(BitSet kept) {
        return keep(columns.stream().filter(column -> kept.get(column.index())).toList());
    }

    /** Its columns, and then the values under the given columns. */
    public Rel extend(List<? extends Expr> values, List<Column> as) {
        return project(Lists.<Expr>concat(columns, values), Lists.concat(columns, as));
    }

    /** A join whose right side doesn't depend on its left. */
    public Rel join(JoinKind kind, Rel right, Expr condition) {
        return of(
                new Step.Join(kind, this, right, condition),
                kind.keepsRight() ? Lists.concat(columns, right.columns) : columns);
    }

    /** The groups, with the keys and then the calls under the given columns. */
    public Rel aggregate(List<? extends Expr> keys, List<AggregateCall> calls, List<Column> as) {
        return of(new Step.Aggregate(this, List.copyOf(keys), calls), as);
    }

    /** Whether its conditions or joins would be mixed with those of a query that reads it. */
    public boolean needsFence() {
        return switch (step) {
            case Step.Project project -> project.input().needsFence();
            // Nothing that looks at several rows may stand over a recursion's own.
            case Step.Filter _ -> !readsRecursion();
            case Step.Join join -> join.kind() == JoinKind.INNER && !readsRecursion();
            default -> false;
        };
    }

    /** Whether its rows are an aggregate's groups, which come in no order. */
    public boolean isGrouped() {
        return step instanceof Step.Filter filter ? filter.input().isGrouped() : step instanceof Step.Aggregate;
    }

    /** The same rows, such that a reader can fail only on those. As with OFFSET 0, that takes a top-k that cuts nothing. */
    public Rel fenced() {
        return needsFence() ? topK(List.of(), List.of(), 0, Plan.TopK.NO_LIMIT, null) : this;
    }

    public Rel distinct() {
        return columns.isEmpty() ? topK(List.of(), List.of(), 0, 1, null) : aggregate(columns, List.of(), columns);
    }

    public Rel topK(List<Column> partition, List<SortKey> order, long offset, long limit, @Nullable Column number) {
        return of(
                new Step.TopK(this, partition, order, offset, limit, number),
                number == null ? columns : Lists.append(columns, number));
    }

    public Rel window(List<Column> partition, List<SortKey> order, List<WindowCall> calls, List<Column> as) {
        return of(new Step.Window(this, partition, order, calls), Lists.concat(columns, as));
    }

    /** Each row with each place of the arrays: their elements and then the place, under the given columns. */
    public Rel expand(List<Expr> arrays, List<Column> as) {
        return of(new Step.Expand(this, arrays), Lists.concat(columns, as));
    }

    /** The columns that an operator adds after those of its one input. */
    List<Column> addedColumns() {
        return columns.subList(step.inputs().getFirst().columns.size(), columns.size());
    }

    /** The plan of a tree that has no free column. */
    public Plan toPlan() {
        Check.that(free.isEmpty(), "columns %s are still free", free);
        return Lowering.lower(this);
    }
}
