package io.freshet.gateway.query;

import io.freshet.core.Check;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.Serial;
import io.freshet.plan.TableDef;
import io.freshet.plan.Write;
import io.freshet.plan.read.KeyLists;
import io.freshet.source.Operation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a write reads by itself, when it is run for one row of a query: whether its table has a key, and some columns under it.
 *
 * @param key where the query's row has each part of the key
 * @param columns the key's, and any others
 */
record Lookup(TableDef table, List<Integer> key, BitSet columns) {
    /**
     * Null only if the outcome can't depend on the table's rows, beyond what the query has read of them.
     *
     * @param isFedByItself whether a view that the query reads comes from the written table
     */
    static @Nullable Lookup of(Write write, boolean isFedByItself) {
        List<Expr> returned = write instanceof Write.Returning returning ? returning.outputs() : List.of();
        TableDef table = write.table();
        return switch (write instanceof Write.Returning returning ? returning.write() : write) {
            case Write.Insert insert -> isFedByItself ? under(table, keyOf(insert), new BitSet()) : null;
            case Write.Upsert upsert -> {
                BitSet read = unassigned(returned, upsert.assignments());
                read.or(Exprs.columns(upsert.where()));
                upsert.assignments().forEach(assignment -> read.or(Exprs.columns(assignment.value())));
                yield isFedByItself || !overwrites(upsert) ? under(table, keyOf(upsert.insert()), read) : null;
            }
            case Write.Update update -> ofQueriedRow(table, update.where(), unassigned(returned, update.assignments()));
            case Write.Delete delete -> ofQueriedRow(table, delete.where(), unassigned(returned, List.of()));
            case Write.Returning _, Write.Truncate _ -> throw new IllegalArgumentException("no query feeds " + write);
        };
    }

    private static @Nullable Lookup ofQueriedRow(TableDef table, Expr where, BitSet returned) {
        table.primaryKey().forEach(returned::clear);
        return returned.isEmpty()
                ? null
                : under(
                        table,
                        Check.notNull(KeyLists.ofKey(where, table), "the row's key")
                                .getFirst(),
                        returned);
    }

    /** A serial number is new, so nothing is found under it. */
    private static @Nullable Lookup under(TableDef table, List<Expr> key, BitSet read) {
        if (key.stream().anyMatch(Serial::isDefault)) {
            return null;
        }
        BitSet columns = read.get(0, table.columns().size());
        table.primaryKey().forEach(columns::set);
        return new Lookup(
                table, key.stream().map(part -> ((Expr.Param) part).index()).toList(), columns);
    }

    private static List<Expr> keyOf(Write.Insert insert) {
        return insert.table().primaryKey().stream()
                .map(insert.rows().getFirst()::get)
                .toList();
    }

    private static BitSet unassigned(List<Expr> returned, List<Write.Assignment> assignments) {
        BitSet read = new BitSet();
        returned.forEach(output -> read.or(Exprs.columns(output)));
        assignments.forEach(assignment -> read.clear(assignment.column()));
        return read;
    }

    /** Whether it stores the proposed row, whatever was there. */
    private static boolean overwrites(Write.Upsert upsert) {
        TableDef table = upsert.table();
        List<Integer> given = new ArrayList<>(table.primaryKey());
        for (Write.Assignment assignment : upsert.assignments()) {
            if (!(assignment.value() instanceof Expr.Column proposed)
                    || proposed.index() != table.columns().size() + assignment.column()) {
                return false;
            }
            given.add(assignment.column());
        }
        return !upsert.assignments().isEmpty()
                && upsert.where().equals(Exprs.TRUE)
                && given.containsAll(table.visiblePlaces());
    }

    /** The read of so many keys, which are its parameters. */
    Operation.Scan scan(int keys) {
        List<Expr> alternatives = new ArrayList<>();
        for (int parameter = 0; alternatives.size() < keys; ) {
            List<Expr> tests = new ArrayList<>();
            for (int place : table.primaryKey()) {
                Expr part = column(place);
                tests.add(new Expr.Compare(table.keyComparison(), part, new Expr.Param(parameter++, part.type())));
            }
            alternatives.add(Exprs.and(tests));
        }
        return new Operation.Scan(
                table,
                Exprs.or(alternatives),
                columns.stream().mapToObj(this::column).toList(),
                Long.MAX_VALUE);
    }

    /** The same columns of every row. */
    TableRead ofAllKeys() {
        return TableRead.ofAllRows(table, columns);
    }

    private Expr column(int place) {
        return new Expr.Column(place, table.columns().get(place).type());
    }
}
