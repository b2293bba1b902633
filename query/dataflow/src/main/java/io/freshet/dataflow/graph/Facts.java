package io.freshet.dataflow.graph;

import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import io.freshet.plan.UniqueKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives what is known of a node's result from its operation and its inputs. */
final class Facts {
    private static final int MAX_UNIQUE_KEYS = 4;

    private Facts() {}

    static List<SqlType> types(Op op, List<Node> inputs) {
        return switch (op) {
            case Op.Source source -> source.scan().types();
            case Op.Constant constant -> constant.types();
            case Op.Project project ->
                project.outputs().stream().map(Expr::type).toList();
            case Op.Lookup lookup -> concat(inputs.getFirst().types(), lookup.added());
            case Op.Join join
            when join.kind().keepsRight() ->
                concat(inputs.getFirst().types(), inputs.getLast().types());
            case Op.Aggregate aggregate ->
                concat(
                        aggregate.keys().stream()
                                .map(inputs.getFirst().types()::get)
                                .toList(),
                        aggregate.folds().stream().map(Fold::type).toList());
            case Op.TopK top when top.numbered() -> concat(inputs.getFirst().types(), List.of(SqlType.INT8));
            case Op.Window window ->
                concat(
                        inputs.getFirst().types(),
                        window.functions().stream().map(WindowFunction::type).toList());
            case Op.Expand expand ->
                new Plan.Expand(
                                new Plan.Values(inputs.getFirst().types(), List.of()),
                                expand.arrays().stream()
                                        .map(inputs.getFirst()::column)
                                        .toList())
                        .types();
            case Op.Threshold _ -> concat(inputs.getFirst().types(), List.of(SqlType.BOOLEAN));
            case Op.Clock _ -> List.of(SqlType.TIMESTAMPTZ);
            case Op.Fixpoint fixpoint -> fixpoint.types();
            case Op.Feedback feedback -> feedback.types();
            case Op.Union _ -> unionTypes(inputs);
            default -> inputs.getFirst().types();
        };
    }

    /** The columns that may hold an ERROR. */
    static BitSet failingColumns(Op op, List<Node> inputs) {
        BitSet failing = new BitSet();
        switch (op) {
            case Op.Source _, Op.Clock _, Op.Fixpoint _, Op.Feedback _ -> {}
            case Op.Window window -> markWindow(window, inputs.getFirst(), failing);
            case Op.Threshold threshold -> {
                failing.or(inputs.getFirst().failing());
                failing.set(
                        inputs.getFirst().width(),
                        failing.get(threshold.column())
                                || inputs.getLast().failing().get(0));
            }
            case Op.Constant constant -> constant.rows().forEach(row -> markFailures(row, 0, failing));
            case Op.Project project -> {
                for (int i = 0; i < project.outputs().size(); i++) {
                    failing.set(i, inputs.getFirst().mayFail(project.outputs().get(i)));
                }
            }
            case Op.Filter filter -> {
                failing.or(inputs.getFirst().failing());
                for (Condition condition : filter.conditions()) {
                    if (condition.mode() == Condition.Mode.EVALUATES
                            && condition.expr() instanceof Expr.Column column) {
                        failing.clear(column.index());
                    }
                }
            }
            case Op.Join join
            when join.kind().keepsRight() -> {
                Node left = inputs.getFirst();
                failing.or(left.failing());
                inputs.getLast().failing().stream().forEach(column -> failing.set(left.width() + column));
            }
            case Op.Aggregate aggregate ->
                markAggregate(aggregate, inputs.getFirst().failing(), failing);
            case Op.Union _ -> inputs.forEach(input -> failing.or(input.failing()));
            default -> failing.or(inputs.getFirst().failing());
        }
        return failing;
    }

    /** Some sets of columns on which no two rows agree. */
    static List<Set<Integer>> uniqueKeys(Op op, List<Node> inputs) {
        return switch (op) {
            case Op.Source(Plan.TableScan scan) ->
                UniqueKey.of(scan.table()).isEmpty()
                        ? List.of()
                        : List.of(Set.copyOf(scan.table().primaryKey()));
            case Op.Constant constant when constant.rows().size() <= 1 -> List.of(Set.of());
            case Op.Clock _ -> List.of(Set.of());
            case Op.Source _, Op.Constant _, Op.Union _, Op.Lookup _, Op.Expand _, Op.Fixpoint _, Op.Feedback _ ->
                List.of();
            case Op.Project project -> projectedKeys(project, inputs.getFirst());
            case Op.Join join -> joinedKeys(join, inputs.getFirst(), inputs.getLast());
            case Op.Filter filter -> filteredKeys(filter, inputs.getFirst());
            case Op.TopK top when top.limits().equals(List.of(1L)) -> List.of(Set.copyOf(top.partition()));
            case Op.Aggregate aggregate ->
                List.of(IntStream.range(0, aggregate.keys().size())
                        .filter(key ->
                                !inputs.getFirst().isConstant(aggregate.keys().get(key)))
                        .boxed()
                        .collect(Collectors.toSet()));
            default -> inputs.getFirst().uniqueKeys();
        };
    }

    private static List<SqlType> unionTypes(List<Node> inputs) {
        List<SqlType> types = new ArrayList<>(inputs.getFirst().types());
        for (Node input : inputs) {
            for (int i = 0; i < types.size(); i++) {
                if (!types.get(i).equals(input.types().get(i))) {
                    types.set(i, types.get(i).withoutModifier());
                }
            }
        }
        return List.copyOf(types);
    }

    private static void markFailures(List<Datum> values, int first, BitSet failing) {
        for (int i = 0; i < values.size(); i++) {
            if (values.get(i) instanceof Datum.Failure) {
                failing.set(first + i);
            }
        }
    }

    private static void markAggregate(Op.Aggregate aggregate, BitSet input, BitSet failing) {
        int column = 0;
        for (int key : aggregate.keys()) {
            failing.set(column++, input.get(key));
        }
        for (Fold fold : aggregate.folds()) {
            failing.set(column++, mayFail(fold, input));
        }
    }

    private static void markWindow(Op.Window window, Node input, BitSet failing) {
        failing.or(input.failing());
        int column = input.width();
        for (WindowFunction function : window.functions()) {
            failing.set(
                    column++,
                    function instanceof WindowFunction.Folded folded
                            ? mayFail(folded.fold(), input.failing())
                            : function.arguments().stream().anyMatch(input.failing()::get));
        }
    }

    private static boolean mayFail(Fold fold, BitSet input) {
        return switch (fold.kind()) {
            case COUNT, COUNT_TOTAL, MIN, MAX, MODE, PERCENTILE_DISC ->
                fold.columns().stream().anyMatch(input::get);
            default -> true;
        };
    }

    /** A column that must equal a constant no longer tells rows apart, if equal values are encoded alike. */
    private static List<Set<Integer>> filteredKeys(Op.Filter filter, Node input) {
        Set<Integer> fixed = new HashSet<>();
        for (Condition condition : filter.conditions()) {
            if (condition.mode() == Condition.Mode.HOLDS
                    && condition.expr() instanceof Expr.Compare(Comparison operator, Expr.Column column, Expr.Literal _)
                    && operator == Comparison.EQUAL
                    && column.type().hasUniqueEncoding()) {
                fixed.add(column.index());
            }
        }
        return input.uniqueKeys().stream()
                .map(key ->
                        key.stream().filter(column -> !fixed.contains(column)).collect(Collectors.toSet()))
                .toList();
    }

    private static List<Set<Integer>> projectedKeys(Op.Project project, Node input) {
        return input.uniqueKeys().stream()
                .map(key -> key.stream()
                        .map(column -> project.outputs().indexOf(input.column(column)))
                        .collect(Collectors.toSet()))
                .filter(key -> !key.contains(-1))
                .toList();
    }

    private static List<Set<Integer>> joinedKeys(Op.Join join, Node left, Node right) {
        List<Set<Integer>> keys = new ArrayList<>();
        if (!join.kind().keepsRight() || right.isUniqueOn(join.columns(1))) {
            keys.addAll(left.uniqueKeys());
        }
        if (join.kind() == JoinKind.INNER && left.isUniqueOn(join.columns(0))) {
            for (Set<Integer> key : right.uniqueKeys()) {
                keys.add(key.stream().map(column -> left.width() + column).collect(Collectors.toSet()));
            }
        }
        return keys.stream().limit(MAX_UNIQUE_KEYS).toList();
    }

    private static List<SqlType> concat(List<SqlType> first, List<SqlType> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
