package io.freshet.dataflow;

import io.freshet.core.Check;
import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.optimize.Program;
import io.freshet.expr.Expr;
import io.freshet.expr.ExprText;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Describes a program's operators to a person. Columns are named after those of the scans that they come from. */
final class Explanation {
    /** A name is built from others, so it could double in length with each operator. */
    private static final int LONGEST_NAME = 120;

    private final Map<Node, List<String>> names = new HashMap<>();

    private Explanation() {}

    /** One description for each step, or none if it only picks, renames or watches its input's columns. */
    static List<Optional<String>> of(Program program) {
        Explanation explanation = new Explanation();
        program.steps().forEach(step -> explanation.name(step.node()));
        return program.steps().stream()
                .map(step -> Optional.ofNullable(explanation.describe(step)))
                .toList();
    }

    private @Nullable String describe(Program.Step step) {
        Node node = step.node();
        return switch (node.op()) {
            case Op.Source source ->
                "Scan " + nameOf(source.scan())
                        + (step.live().isEmpty()
                                ? ""
                                : " (" + list(node, step.live().stream().boxed().toList()) + ")");
            case Op.Constant constant -> "Constant rows: " + constant.rows().size();
            case Op.Filter filter ->
                "Filter "
                        + join(
                                filter.conditions(),
                                " AND ",
                                condition -> (condition.mode() == Condition.Mode.EVALUATES ? "no error in " : "")
                                        + text(condition.expr(), node.input()));
            case Op.Project project -> {
                List<Integer> computed = step.live().stream()
                        .filter(column ->
                                !project.outputs().get(column).children().isEmpty())
                        .boxed()
                        .toList();
                yield computed.isEmpty() ? null : "Compute " + list(node, computed);
            }
            case Op.Lookup lookup ->
                "Look up %s among %d constants of similar views"
                        .formatted(list(node, lookup.keys()), lookup.entries().size());
            case Op.Expand expand -> "Expand " + list(node, expand.arrays());
            case Op.Join join -> describe(join, node);
            case Op.Index index -> index.keys().isEmpty() ? "Keep all rows" : "Index by " + list(node, index.keys());
            case Op.Aggregate aggregate -> describe(aggregate, node.input());
            case Op.GroupJoin(Op.Aggregate aggregate, Op.Join join, int side) ->
                describe(aggregate, node.inputs().get(side)) + ", with " + describe(join, named(node));
            case Op.TopK top -> "First " + Collections.max(top.limits()) + order(node, top.partition(), top.order());
            case Op.Window window -> "Window" + order(node, window.partition(), window.order());
            case Op.Threshold _ -> "Track " + namesOf(node).getLast();
            case Op.Clock _ -> "Clock";
            case Op.Fixpoint _ -> "Recurse";
            case Op.Feedback _ -> "Rows of the round before";
            case Op.Union _ -> "Union";
            case Op.Boundary boundary -> boundary.consolidates() ? "Add up the changes" : null;
            case Op.Exchange exchange ->
                exchange.keys().isEmpty()
                        ? "Gather in one range"
                        : "Exchange by " + list(node, exchange.keys()) + describeHot(exchange);
            case Op.Broadcast _ -> "Copy to every range";
            case Op.Sentry _ -> null;
            case Op.Output _ -> "Output";
        };
    }

    private String describe(Op.Aggregate aggregate, Node input) {
        return (aggregate.partial() ? "Partly aggregate " : "Aggregate ")
                + join(aggregate.folds(), ", ", fold -> text(fold, input))
                + by(" by ", input, aggregate.keys());
    }

    /** The join that a fused one stands for, once its columns have names. */
    private Node named(Node fused) {
        Node join = fused.unfused();
        join.inputs().stream().filter(side -> !names.containsKey(side)).forEach(this::name);
        name(join);
        return join;
    }

    private String describe(Op.Join join, Node node) {
        String kind =
                join.kind().name().charAt(0) + join.kind().name().substring(1).toLowerCase(Locale.ROOT);
        String keys = join(
                join.keys(),
                " AND ",
                key -> namesOf(node.input()).get(key.left()) + " = "
                        + namesOf(node.inputs().getLast()).get(key.right()));
        return kind
                + (join.band() == null ? " join" : " join by range")
                + (keys.isEmpty() ? " with no key" : " on " + keys);
    }

    private static String describeHot(Op.Exchange exchange) {
        return exchange.hot().isEmpty()
                ? ""
                : ", %s %d hot keys"
                        .formatted(
                                exchange.copiesHot() ? "copying" : "leaving",
                                exchange.hot().size());
    }

    private void name(Node node) {
        List<String> known = new ArrayList<>(node.inputs().isEmpty() ? List.of() : namesOf(node.input()));
        switch (node.op()) {
            case Op.Source(Plan.TableScan scan) ->
                scan.table().columns().forEach(column -> known.add(scan.table().name() + "." + column.name()));
            case Op.Source(Plan.ViewScan scan) ->
                scan.columns().forEach(column -> known.add(scan.name() + "." + column.name()));
            case Op.Project project -> {
                known.clear();
                project.outputs().forEach(output -> known.add(text(output, node.input())));
            }
            case Op.Aggregate aggregate -> {
                known.clear();
                aggregate.keys().forEach(key -> known.add(namesOf(node.input()).get(key)));
                aggregate.folds().forEach(fold -> known.add(text(fold, node.input())));
            }
            case Op.Join _ -> known.addAll(namesOf(node.inputs().getLast()));
            case Op.GroupJoin _ -> {
                known.clear();
                known.addAll(namesOf(named(node)));
            }
            case Op.Lookup lookup -> lookup.added().forEach(_ -> known.add("<view>"));
            case Op.Threshold threshold ->
                known.add(known.get(threshold.column()) + " "
                        + threshold.comparison().symbol() + " "
                        + namesOf(node.inputs().getLast()).getFirst());
            case Op.Clock _ -> known.add("now()");
            default -> {}
        }
        names.put(
                node,
                IntStream.range(0, node.width())
                        .mapToObj(column -> column < known.size() ? shorten(known.get(column)) : "#" + (column + 1))
                        .toList());
    }

    private List<String> namesOf(Node node) {
        return Check.notNull(names.get(node), "the names of a node's columns");
    }

    private String text(Expr expr, Node input) {
        return ExprText.of(expr, namesOf(input));
    }

    private String text(Fold fold, Node input) {
        return fold.kind().name().toLowerCase(Locale.ROOT) + "("
                + (fold.countsRows() ? "*" : list(input, fold.columns())) + ")";
    }

    private String order(Node node, List<Integer> partition, List<SortKey> order) {
        String keys = join(order, ", ", key -> namesOf(node).get(key.column()) + (key.descending() ? " DESC" : ""));
        return by(" for each ", node, partition) + (keys.isEmpty() ? "" : " ordered by " + keys);
    }

    private String by(String word, Node node, List<Integer> columns) {
        return columns.isEmpty() ? "" : word + list(node, columns);
    }

    private String list(Node node, List<Integer> columns) {
        return join(columns, ", ", namesOf(node)::get);
    }

    private static <T> String join(List<T> items, String separator, Function<T, String> text) {
        return items.stream().map(text).collect(Collectors.joining(separator));
    }

    private static String nameOf(Plan scan) {
        return switch (scan) {
            case Plan.TableScan(TableDef table) -> table.qualifiedName();
            case Plan.ViewScan view -> view.name();
            case Plan.SystemScan system -> system.schema() + "." + system.name();
            default -> throw new IllegalArgumentException("not a scan: " + scan);
        };
    }

    private static String shorten(String name) {
        return name.codePointCount(0, name.length()) <= LONGEST_NAME
                ? name
                : name.substring(0, name.offsetByCodePoints(0, LONGEST_NAME)) + "...";
    }
}
