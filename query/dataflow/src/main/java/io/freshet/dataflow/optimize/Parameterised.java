package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Audience;
import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.value.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Merges filters or projections that differ in constants. A constant that differs becomes a column, which a lookup adds to
 * each row. One that a filter tests for equality becomes the lookup's key instead, so a row meets only the views that want
 * it, however many there are.
 */
final class Parameterised {
    private final Graph graph;
    private final Memberships memberships;
    private final List<Node> members;
    private final List<Template> templates;
    private final int inputWidth;

    private final List<Expr> keys = new ArrayList<>();
    /** The constants, by their numbers in the template, that are keys and that become columns. */
    private final List<Integer> keyConstants = new ArrayList<>();

    private final List<Integer> columnConstants = new ArrayList<>();

    Parameterised(Graph graph, Memberships memberships, List<Node> members) {
        this.graph = graph;
        this.memberships = memberships;
        this.members = members;
        this.templates =
                members.stream().map(member -> Template.of(member.op())).toList();
        this.inputWidth = members.getFirst().input().width();
    }

    Node project() {
        List<Expr> outputs = new ArrayList<>(
                ((Op.Project) shape()).outputs().stream().map(this::readColumns).toList());
        Node input = input();
        outputs.add(input.column(inputWidth));
        return graph.project(input, outputs);
    }

    Node filter(Audience audience) {
        List<Condition> conditions = new ArrayList<>();
        for (Condition condition : ((Op.Filter) shape()).conditions()) {
            if (!takeKey(condition)) {
                conditions.add(condition.map(this::readColumns));
            }
        }
        Node rows = conditions.isEmpty() ? input() : graph.add(new Op.Filter(conditions, audience), input());
        return graph.project(rows, rows.columns().subList(0, inputWidth + 1));
    }

    /** The operation with parameters only where the members differ. */
    private Op shape() {
        Template first = templates.getFirst();
        return Template.mapExpressions(
                first.shape(),
                expr -> Template.replaceParameters(expr, parameter -> {
                    Expr.Literal constant = first.constants().get(parameter.index());
                    return templates.stream()
                                    .allMatch(other -> other.constants()
                                            .get(parameter.index())
                                            .equals(constant))
                            ? constant
                            : parameter;
                }));
    }

    private boolean takeKey(Condition condition) {
        return condition.expr() instanceof Expr.Compare(Comparison operator, Expr left, Expr right)
                && operator == Comparison.EQUAL
                && condition.mode() != Condition.Mode.EVALUATES
                && (takeKey(left, right) || takeKey(right, left));
    }

    private boolean takeKey(Expr value, Expr constant) {
        if (!(constant instanceof Expr.Param parameter)
                || Template.hasParameters(value)
                || members.stream().anyMatch(member -> member.input().mayFail(value))) {
            return false;
        }
        keys.add(Exprs.key(value));
        keyConstants.add(parameter.index());
        return true;
    }

    private Expr readColumns(Expr expr) {
        return Template.replaceParameters(expr, parameter -> {
            columnConstants.add(parameter.index());
            return new Expr.Column(inputWidth + columnConstants.size(), parameter.type());
        });
    }

    private Node input() {
        List<Memberships.Reader> readers = IntStream.range(0, members.size())
                .mapToObj(tag -> {
                    List<Expr.Literal> constants = templates.get(tag).constants();
                    return new Memberships.Reader(
                            members.get(tag).input(),
                            keyConstants.stream()
                                    .map(i -> canonical(constants.get(i)))
                                    .toList(),
                            columnConstants.stream().map(constants::get).toList());
                })
                .toList();
        return memberships.tagged(readers, keys);
    }

    private static Datum canonical(Expr.Literal constant) {
        return constant.value().isNull()
                ? constant.value()
                : ValueType.of(constant.type().withoutModifier()).key(constant.value());
    }
}
