package io.freshet.plan;

import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes queries that find the rows on which a view's query fails. A stored error names no row, because that would cost
 * every view its keys and its sharing. So the query is run again, with a last column that says where each row is from.
 */
public final class Provenance {
    /** So many rows are enough to start mending. */
    private static final int ROWS = 3;

    private static final int MAX_VALUES = 16;

    private final String message;
    private final List<Probe> probes = new ArrayList<>();

    /**
     * A query for the places where one operator fails. It may fail itself, if one below that does.
     *
     * @param plan gives one text column
     * @param exact whether it names rows, rather than groups
     */
    public record Probe(Plan plan, boolean exact) {}

    private Provenance(String message) {
        this.message = message;
    }

    /** The probes for an error with this message, outermost first. */
    public static List<Probe> probes(Plan plan, String message) {
        Provenance search = new Provenance(message);
        search.probe(search.trace(plan), columns(plan), plan);
        return search.probes.reversed();
    }

    /** The plan with one more column. It notes a probe for each operator with an expression that can fail. */
    private Plan trace(Plan node) {
        return switch (node) {
            case Plan.TableScan(TableDef table) ->
                label(
                        node,
                        table.qualifiedName(),
                        table.columns(),
                        table.primaryKey().isEmpty() ? table.visiblePlaces() : table.primaryKey());
            case Plan.ViewScan view ->
                label(
                        node,
                        view.name(),
                        view.columns(),
                        IntStream.range(0, view.columns().size()).boxed().toList());
            case Plan.Filter(Plan input, Expr predicate) -> {
                Plan traced = trace(input);
                probeCondition(traced, predicate, input);
                yield new Plan.Filter(traced, predicate);
            }
            case Plan.Project(Plan input, List<Expr> outputs) -> {
                Plan traced = trace(input);
                probe(traced, fallible(outputs), input);
                yield project(traced, outputs, last(traced));
            }
            case Plan.Join join -> trace(join);
            case Plan.UnionAll union -> union.mapInputs(this::trace);
            case Plan.Aggregate aggregate -> {
                List<Expr> read = new ArrayList<>(aggregate.keys());
                aggregate
                        .calls()
                        .forEach(call -> read.addAll(Stream.concat(call.arguments().stream(), Stream.of(call.filter()))
                                .toList()));
                probe(trace(aggregate.input()), fallible(read), aggregate.input());
                yield project(
                        node,
                        columns(node),
                        tuple(
                                "the group (",
                                columns(node).subList(0, aggregate.keys().size())));
            }
            case Plan.TopK top -> throughLast(top, top.input(), List.of());
            case Plan.Window window -> throughLast(window, window.input(), List.of());
            case Plan.Expand expand -> throughLast(expand, expand.input(), expand.arrays());
            default -> project(node, columns(node), tuple("(", columns(node)));
        };
    }

    private Plan trace(Plan.Join join) {
        int width = join.left().types().size();
        Plan left = trace(join.left());
        Plan right = trace(join.right());
        Expr condition = Exprs.remapColumns(join.condition(), column -> column < width ? column : column + 1);
        Plan pairs = new Plan.Join(JoinKind.INNER, left, right, Exprs.TRUE);
        Expr both = concat(List.of(orEmpty(last(left)), Exprs.text(" with "), orEmpty(last(pairs))));
        probeCondition(project(pairs, columns(pairs), both), condition, join);
        Plan joined = new Plan.Join(join.kind(), left, right, condition);
        if (!join.kind().keepsRight()) {
            return joined;
        }
        List<Expr> kept = new ArrayList<>(columns(joined));
        kept.removeLast();
        kept.remove(width);
        return project(joined, kept, both);
    }

    /** For an operator that appends columns to its input's. */
    private Plan throughLast(Plan node, Plan input, List<Expr> expressions) {
        Plan traced = trace(input);
        probe(traced, fallible(expressions), input);
        Plan result = node.mapInputs(_ -> traced);
        List<Expr> kept = new ArrayList<>(columns(result));
        Expr origin = kept.remove(input.types().size());
        return project(result, kept, origin);
    }

    /** The conjuncts that can't fail stay as they are, so that a join keeps its keys. */
    private void probeCondition(Plan traced, Expr condition, Plan source) {
        List<Expr> conjuncts = Exprs.conjuncts(condition);
        List<Expr> safe =
                conjuncts.stream().filter(conjunct -> !Exprs.canFail(conjunct)).toList();
        if (safe.size() < conjuncts.size()) {
            probe(new Plan.Filter(traced, Exprs.and(safe)), List.of(condition), source);
        }
    }

    private void probe(Plan traced, List<Expr> values, Plan source) {
        if (!values.isEmpty()) {
            Expr fails = Exprs.or(values.stream()
                    .map(value -> new Expr.Compare(Comparison.EQUAL, Exprs.errorOf(value), Exprs.text(message)))
                    .toList());
            Plan found = new Plan.Project(new Plan.Filter(traced, fails), List.of(last(traced)));
            Plan first = new Plan.TopK(found, List.of(), List.of(SortKey.ascending(0)), 0, ROWS, false);
            probes.add(new Probe(first, source.find(Plan.Aggregate.class).isEmpty()));
        }
    }

    private static List<Expr> fallible(List<Expr> values) {
        return values.stream().filter(Exprs::canFail).toList();
    }

    /** As PostgreSQL names a row: {@code orders.items (id, line)=(7, 2)}. */
    private static Plan label(Plan scan, String name, List<ColumnDef> columns, List<Integer> key) {
        String names = key.stream().map(place -> columns.get(place).name()).collect(Collectors.joining(", "));
        return project(
                scan,
                columns(scan),
                tuple(
                        name + " (" + names + ")=(",
                        key.stream().map(columns(scan)::get).toList()));
    }

    private static Expr tuple(String opening, List<Expr> values) {
        List<Expr> parts = new ArrayList<>(List.of(Exprs.text(opening)));
        for (Expr value : values.subList(0, Math.min(values.size(), MAX_VALUES))) {
            if (parts.size() > 1) {
                parts.add(Exprs.text(", "));
            }
            // A value that is itself the error must not spoil the name.
            Expr text = new Expr.Coalesce(
                    List.of(new Expr.Cast(value, SqlType.TEXT, true), Exprs.text("null")), SqlType.TEXT);
            parts.add(new Expr.Case(
                    List.of(new Expr.When(new Expr.IsNull(Exprs.errorOf(value)), text)),
                    Exprs.text("?"),
                    SqlType.TEXT));
        }
        parts.add(Exprs.text(")"));
        return concat(parts);
    }

    private static Expr orEmpty(Expr origin) {
        return new Expr.Coalesce(List.of(origin, Exprs.text("no row")), SqlType.TEXT);
    }

    private static Expr concat(List<Expr> parts) {
        return parts.stream()
                .reduce((a, b) -> new Expr.Call("||", List.of(a, b), SqlType.TEXT))
                .orElseThrow();
    }

    private static Plan project(Plan input, List<Expr> values, Expr origin) {
        return new Plan.Project(
                input, Stream.concat(values.stream(), Stream.of(origin)).toList());
    }

    private static Expr last(Plan traced) {
        return columns(traced).getLast();
    }

    private static List<Expr> columns(Plan plan) {
        List<SqlType> types = plan.types();
        return IntStream.range(0, types.size())
                .<Expr>mapToObj(column -> new Expr.Column(column, types.get(column)))
                .toList();
    }
}
