package io.freshet.gateway.query;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.dataflow.OneShot;
import io.freshet.dataflow.optimize.ScanSize;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.gateway.async.Job;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.Plan;
import io.freshet.plan.Pushdown;
import io.freshet.plan.TableDef;
import io.freshet.plan.Write;
import io.freshet.plan.read.Conditions;
import io.freshet.plan.read.KeyLink;
import io.freshet.plan.read.Wanted;
import io.freshet.plan.read.WantedRows;
import io.freshet.sql.bound.Bound;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A SELECT, ready to be run any number of times. */
public final class CompiledQuery {
    /** A bigger plan takes too long to start on the loop, and more memory than its statement is counted for. */
    static final int MOST_KEPT_OPERATORS = 40;

    /** Fewer rows are joined in any order in about the time that compiling takes. */
    private static final long LEAST_ORDERED_ROWS = 10_000;

    final Bound.Select select;
    final List<Input> inputs = new ArrayList<>();

    /** What the write that it feeds reads for each of its rows, if anything. */
    @Nullable
    Lookup lookup;

    final Evaluator offset;
    final Evaluator limit;

    /** The plan, in which each input is a system scan that is named by its place in {@link #inputs}. */
    final Plan plan;

    /** The whole of {@link #plan}, if that is a projection of one input. It is empty if no column changes. */
    final @Nullable List<Evaluator> projection;

    /** The leaves of {@link #plan} that have the rows of a followed table, which may hold an ERROR in place of a value. */
    final Set<Plan> followed;

    /** Which inputs can be read for just the values of others. */
    final List<KeyLink> links;

    /** Whether {@link #plan} is the same for every execution, so that its {@link #operators} are kept. */
    private final boolean isFixed;

    private volatile OneShot.@Nullable Compiled operators;
    private volatile @Nullable List<TableDef> behindViews;
    private final List<ViewDef> views;
    private final Catalog catalog;
    private final Stored stored;
    private final BitSet testedHere;
    private final Map<Leaf, Plan> placeholders = new HashMap<>();

    private record Leaf(Plan scan, Expr filter, BitSet read, Wanted wanted) {}

    /** Compiles a query. A view that is not {@code stored} is computed from its definition. */
    public CompiledQuery(Bound.Select select, Catalog catalog, Stored stored) {
        this(select, catalog, stored, new BitSet());
    }

    private CompiledQuery(Bound.Select select, Catalog catalog, Stored stored, BitSet testedHere) {
        this.testedHere = testedHere;
        this.select = select;
        this.catalog = catalog;
        this.stored = stored;
        this.offset = Evaluator.compile(select.offset());
        this.limit = Evaluator.compile(select.limit());
        this.plan = extract(
                Pushdown.apply(select.plan()),
                ColumnUse.all(select.plan()),
                new Wanted.First(select.order(), Input.View.LIMIT));
        this.views = inputs.stream()
                .filter(Input.View.class::isInstance)
                .map(input -> ((Input.View) input).view())
                .distinct()
                .toList();
        this.followed = placeholders.entrySet().stream()
                .filter(entry -> entry.getKey().scan instanceof Plan.TableScan scan
                        && scan.table().upstream() != null)
                .map(Map.Entry::getValue)
                .collect(Collectors.toSet());
        this.projection = projection(plan);
        this.links = inputs.size() > 1 ? KeyLink.in(plan) : List.of();
        this.isFixed = projection == null && !Constants.areIn(plan);
    }

    /** The same query, but no source or mirror gets a condition that reads one of these parameters, as it might look for its value. */
    public CompiledQuery testingHere(BitSet parameters) {
        BitSet all = (BitSet) testedHere.clone();
        all.or(parameters);
        return like(select, all);
    }

    /** Whether some parameters get their values only as runs of the query show them to be needed. */
    boolean isTriedOut() {
        return !testedHere.isEmpty();
    }

    /** Another query over the same inputs. */
    public CompiledQuery of(Bound.Select other) {
        return like(other, testedHere);
    }

    /** Compiles the query for whose rows a write is run. */
    public static CompiledQuery feeding(Write write, Bound.Select select, Catalog catalog, Stored stored) {
        CompiledQuery query = new CompiledQuery(select, catalog, stored);
        query.lookup = Lookup.of(write, new Origins(catalog, query.views, List.of()).has(write.table()));
        return query;
    }

    private CompiledQuery like(Bound.Select other, BitSet parameters) {
        CompiledQuery query = new CompiledQuery(other, catalog, isStored(), parameters);
        query.lookup = lookup;
        return query;
    }

    /** A plan outlives the transaction that it was compiled in, so that is not asked again. */
    private Stored isStored() {
        return new Stored(views::contains, stored.committed());
    }

    public Bound.Select select() {
        return select;
    }

    /** The operators that compute {@link #plan} in one execution, for inputs of these sizes. */
    CompletableFuture<OneShot.Compiled> operators(Job job, Bindings bindings, List<ScanSize> sizes) {
        if (isWorthOrdering(sizes)) {
            return job.offload(() ->
                    new OneShot.Compiled(Constants.fix(plan, bindings), followed, leaf -> sizes.get(place(leaf))));
        }
        OneShot.Compiled kept = operators;
        return kept != null
                ? CompletableFuture.completedFuture(kept)
                : job.offload(() -> {
                    OneShot.Compiled compiled = new OneShot.Compiled(Constants.fix(plan, bindings), followed);
                    operators = isFixed && compiled.size() <= MOST_KEPT_OPERATORS ? compiled : null;
                    return compiled;
                });
    }

    static boolean isWorthOrdering(List<ScanSize> sizes) {
        return sizes.size() > 1 && sizes.stream().anyMatch(size -> size.given() > LEAST_ORDERED_ROWS);
    }

    static int place(Plan placeholder) {
        return Integer.parseInt(((Plan.SystemScan) placeholder).name());
    }

    /** Replaces the leaves, and the filters directly on them. Of the node's columns, only {@code read} are used, and of its rows the {@code wanted}. */
    private Plan extract(Plan node, BitSet read, Wanted wanted) {
        return switch (node) {
            case Plan.TableScan scan
            when stored.inPlaceOf(scan).isPresent() ->
                extract(stored.inPlaceOf(scan).orElseThrow(), read, wanted);
            case Plan.Filter(Plan.TableScan scan, Expr predicate)
            when stored.inPlaceOf(scan).isPresent() ->
                extract(Pushdown.apply(new Plan.Filter(stored.inPlaceOf(scan).orElseThrow(), predicate)), read, wanted);
            case Plan.ViewScan scan
            when !stored.views().test(view(scan)) -> extract(view(scan).plan(), read, wanted);
            case Plan.Filter(Plan input, Expr predicate) when isLeaf(input) -> filtered(input, predicate, read, wanted);
            case Plan leaf when isLeaf(leaf) -> placeholder(leaf, Exprs.TRUE, read, wanted);
            case Plan.TopK top when top.isFence() -> top.mapInputs(input -> extract(input, read, wanted));
            // Here any column may break a tie.
            case Plan.TopK _, Plan.Window _ ->
                node.mapInputs(input -> extract(input, ColumnUse.all(input), WantedRows.ofInput(node, wanted)));
            default -> {
                Iterator<BitSet> used = ColumnUse.ofInputs(node, read).iterator();
                yield node.mapInputs(input -> extract(input, used.next(), WantedRows.ofInput(node, wanted)));
            }
        };
    }

    private Plan filtered(Plan leaf, Expr predicate, BitSet read, Wanted wanted) {
        List<Expr> own = Exprs.conjuncts(predicate).stream()
                .filter(test ->
                        Exprs.anyMatch(test, part -> part instanceof Expr.Param param && testedHere.get(param.index())))
                .toList();
        if (own.isEmpty()) {
            return placeholder(leaf, predicate, read, wanted);
        }
        Expr rest = Exprs.and(Exprs.conjuncts(predicate).stream()
                .filter(test -> !own.contains(test))
                .toList());
        return new Plan.Filter(placeholder(leaf, rest, plus(read, List.of(predicate)), Wanted.ALL), predicate);
    }

    /** The views that it reads from the mirror. */
    public List<ViewDef> views() {
        return views;
    }

    /** The scan that a placeholder in {@link #plan} stands for. */
    Plan scanOf(Plan placeholder) {
        return placeholders.entrySet().stream()
                .filter(entry -> entry.getValue().equals(placeholder))
                .findFirst()
                .orElseThrow()
                .getKey()
                .scan;
    }

    /** The tables that its {@link #views} are computed from, through any others. */
    List<TableDef> behindViews() {
        List<TableDef> known = behindViews;
        if (known == null) {
            known = new Origins(catalog, views, List.of()).allTables().toList();
            behindViews = known;
        }
        return known;
    }

    Catalog catalog() {
        return catalog;
    }

    private boolean isLeaf(Plan node) {
        return node instanceof Plan.ViewScan scan
                ? stored.views().test(view(scan))
                : node instanceof Plan.TableScan || node instanceof Plan.SystemScan || node instanceof Plan.Values;
    }

    private Plan placeholder(Plan scan, Expr filter, BitSet read, Wanted wanted) {
        Wanted asked = !(scan instanceof Plan.ViewScan)
                ? Wanted.ALL
                : read.isEmpty() && filter.equals(Exprs.TRUE) ? new Wanted.Count() : wanted;
        return placeholders.computeIfAbsent(new Leaf(scan, filter, read, asked), leaf -> {
            inputs.add(input(leaf));
            return new Plan.SystemScan("", Integer.toString(inputs.size() - 1), List.of(), scan.types());
        });
    }

    private Input input(Leaf leaf) {
        int width = leaf.scan.types().size();
        Evaluator filter = Evaluator.compile(Conditions.asTested(leaf.filter));
        return switch (leaf.scan) {
            case Plan.ViewScan scan -> new Input.View(view(scan), leaf.filter, leaf.wanted);
            case Plan.TableScan scan -> Input.Table.of(scan.table(), leaf.read, leaf.filter, filter);
            case Plan.SystemScan scan ->
                new Input.Computed(
                        scan.schema(),
                        scan.name(),
                        compile(scan.arguments()),
                        plus(leaf.read, List.of(leaf.filter)),
                        width,
                        filter);
            case Plan.Values values ->
                new Input.Values(
                        values.rows().stream().map(CompiledQuery::compile).toList(), width, filter);
            default ->
                throw new IllegalArgumentException(
                        "not a leaf: " + leaf.scan.getClass().getSimpleName());
        };
    }

    private ViewDef view(Plan.ViewScan scan) {
        return catalog.view(scan.viewId()).orElseThrow();
    }

    private static @Nullable List<Evaluator> projection(Plan plan) {
        if (plan instanceof Plan.SystemScan) {
            return List.of();
        }
        if (!(plan instanceof Plan.Project(Plan.SystemScan input, List<Expr> outputs))) {
            return null;
        }
        // Encoders ignore values beyond the result's columns, so keeping the first few needs no work either.
        boolean unchanged = IntStream.range(0, outputs.size())
                .allMatch(i -> outputs.get(i) instanceof Expr.Column column && column.index() == i);
        return unchanged && outputs.size() <= input.types().size() ? List.of() : compile(outputs);
    }

    private static BitSet plus(BitSet read, List<Expr> expressions) {
        BitSet union = (BitSet) read.clone();
        expressions.forEach(expression -> union.or(Exprs.columns(expression)));
        return union;
    }

    private static List<Evaluator> compile(List<Expr> expressions) {
        return expressions.stream().map(Evaluator::compile).toList();
    }
}
