package io.freshet.plan;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.function.AggregateParts;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The order in which a window's rows arrive. Every other operator has that order among its own keys. A window's keys also
 * decide which rows are peers, so it gets the order as sort keys in the first columns of its input, where they break its ties.
 */
public final class InheritedOrders {
    private InheritedOrders() {}

    /** The same plan, but no window takes an order from its input. It is for asking what else a plan uses, not for running. */
    public static Plan ignored(Plan node) {
        Plan plan = node.mapInputs(InheritedOrders::ignored);
        if (!(plan instanceof Plan.Window window)) {
            return plan;
        }
        BitSet keys = sortKeysOf(window);
        List<SqlType> types = window.input().types();
        List<Expr> outputs = IntStream.range(0, types.size())
                .<Expr>mapToObj(i -> keys.get(i) ? Exprs.nullOf(types.get(i)) : new Expr.Column(i, types.get(i)))
                .toList();
        return keys.isEmpty() ? plan : plan.mapInputs(input -> new Plan.Project(input, outputs));
    }

    /** The columns of a window's input that hold the order, as far as there can be ties left for them to break. */
    static BitSet columnsOf(Plan.Window window) {
        BitSet sorted = ownKeysOf(window);
        BitSet deciding = new BitSet();
        for (int column : sortKeysOf(window).stream().toArray()) {
            if (isUnique(window.input(), sorted)) {
                break;
            }
            deciding.set(column);
            sorted.set(column);
        }
        return deciding;
    }

    private static BitSet ownKeysOf(Plan.Window window) {
        BitSet keys = new BitSet();
        window.partition().forEach(keys::set);
        window.order().forEach(key -> keys.set(key.column()));
        return keys;
    }

    private static BitSet sortKeysOf(Plan.Window window) {
        BitSet keys = new BitSet();
        List<SqlType> types = window.input().types();
        for (int column = 0; column < types.size(); column++) {
            keys.set(column, types.get(column).equals(SqlType.BYTEA) && holdsSortKey(window.input(), column));
        }
        keys.andNot(ownKeysOf(window));
        return keys;
    }

    /** A correlated subquery or a limit on a rank may put joins and filters between the keys and their window. */
    private static boolean holdsSortKey(Plan node, int column) {
        return switch (node) {
            case Plan.Project project ->
                project.outputs().get(column) instanceof Expr.Column below
                        ? holdsSortKey(project.input(), below.index())
                        : isSortKey(project.outputs().get(column));
            case Plan.Filter filter -> holdsSortKey(filter.input(), column);
            case Plan.TopK top when top.isFence() -> holdsSortKey(top.input(), column);
            case Plan.Join join -> {
                int left = join.left().types().size();
                yield column < left ? holdsSortKey(join.left(), column) : holdsSortKey(join.right(), column - left);
            }
            default -> false;
        };
    }

    private static boolean isSortKey(Expr value) {
        return value instanceof Expr.Call call && call.name().equals(AggregateParts.SORT_KEY);
    }

    /** True only if these columns hold a key of the one table that the rows are from. A view may lose its keys when it is replaced. */
    private static boolean isUnique(Plan node, BitSet columns) {
        return switch (node) {
            case Plan.TableScan(TableDef table) ->
                !UniqueKey.of(table).isEmpty() && UniqueKey.of(table).stream().allMatch(columns::get);
            case Plan.Filter filter -> isUnique(filter.input(), columns);
            case Plan.TopK top -> isUnique(top.input(), columns);
            case Plan.Project project -> {
                List<SqlType> types = project.input().types();
                BitSet below = new BitSet();
                columns.get(0, project.outputs().size()).stream()
                        .mapToObj(project.outputs()::get)
                        .map(value -> isSortKey(value) ? value.children().getFirst() : value)
                        .forEach(value -> {
                            if (value instanceof Expr.Column column
                                    && column.type().equals(types.get(column.index()))) {
                                below.set(column.index());
                            }
                        });
                yield isUnique(project.input(), below);
            }
            default -> false;
        };
    }
}
