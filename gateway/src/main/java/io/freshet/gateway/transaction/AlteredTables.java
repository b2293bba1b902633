package io.freshet.gateway.transaction;

import io.freshet.consensus.client.LeaderWriter;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.source.Operation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the sources must check and hear when a transaction's ALTER TABLEs commit. */
final class AlteredTables {
    private final Cluster cluster;
    private final Map<Long, Alteration> byTable = new LinkedHashMap<>();

    private record Alteration(TableDef before, TableDef after) {
        /** The first added column that existing rows have no valid value for. */
        Optional<Integer> required() {
            return after.visiblePlaces().stream()
                    .filter(place -> place >= before.columns().size()
                            && after.columns().get(place).notNull()
                            && !after.neverNull(place))
                    .findFirst();
        }

        /** Whether the table would look as it did if this column were dropped again. */
        boolean onlyAdds(int place) {
            return visibleColumns(after.withoutColumn(place)).equals(visibleColumns(before));
        }

        private static List<ColumnDef> visibleColumns(TableDef table) {
            return table.visiblePlaces().stream().map(table.columns()::get).toList();
        }
    }

    AlteredTables(Cluster cluster) {
        this.cluster = cluster;
    }

    void add(TableDef before, TableDef after) {
        byTable.merge(after.id(), new Alteration(before, after), (first, _) -> new Alteration(first.before, after));
    }

    void remove(long table) {
        byTable.remove(table);
    }

    /** Fails with 23502 if a table with rows would get a NOT NULL column that has no default. */
    CompletableFuture<?> check(Job job) {
        return Futures.all(byTable.values().stream()
                .flatMap(table -> table.required().stream()
                        .map(place -> hasRow(job, table.before, Exprs.TRUE).thenApply(found -> {
                            if (found) {
                                throw containsNulls(table.after, place, null);
                            }
                            return Done.DONE;
                        })))
                .toList());
    }

    /** Tells the sources, after the catalog has changed. The change stands even if they can't be reached.
     *
     * @param alone whether the transaction made only one change
     */
    CompletableFuture<?> announce(Job job, boolean alone) {
        return Futures.all(byTable.values().stream()
                .map(table -> Definitions.tell(cluster, job, table.after, new Operation.Alter(table.after))
                        .thenCompose(_ -> table.required()
                                .map(place -> recheck(job, table.after, place, alone && table.onlyAdds(place)))
                                .orElse(Futures.done())))
                .toList());
    }

    /** The source now refuses rows without the column. If one got in since the check, the column has to go again. */
    private CompletableFuture<Done> recheck(Job job, TableDef table, int place, boolean isAll) {
        Expr isNull = new Expr.IsNull(new Expr.Column(place, table.types().get(place)));
        CatalogChange undo = new CatalogChange.AlterTable(table.withoutColumn(place));
        return hasRow(job, table, isNull)
                .thenCompose(found -> found
                        ? Definitions.changeCatalog(cluster, job, List.of(undo), null)
                                .thenCompose(_ -> Definitions.tell(
                                        cluster, job, table, new Operation.Alter(table.withoutColumn(place))))
                                .thenApply(_ -> true)
                        : CompletableFuture.completedFuture(false))
                .handle((undone, failure) -> {
                    if (failure != null) {
                        throw LeaderWriter.unknown(Futures.toError(failure)).toException();
                    }
                    if (undone) {
                        SqlException refusal = containsNulls(
                                table, place, "A row was inserted meanwhile, so the column was dropped again.");
                        throw isAll
                                ? refusal
                                : new SqlException(
                                        SqlState.STATEMENT_COMPLETION_UNKNOWN,
                                        "the transaction's other changes stand, but a column was dropped again: "
                                                + refusal.error().message());
                    }
                    return Done.DONE;
                });
    }

    private CompletableFuture<Boolean> hasRow(Job job, TableDef table, Expr where) {
        Operation read = new Operation.Read(new Operation.Scan(table, where, List.of(), 1), new byte[0], 0);
        return SourceWork.executeAlone(cluster, job, table.source(), List.of(read))
                .thenApply(effects -> effects.getFirst().count() > 0);
    }

    private static SqlException containsNulls(TableDef table, int place, @Nullable String detail) {
        String message = "column \"" + table.columns().get(place).name() + "\" of relation \"" + table.name()
                + "\" contains null values";
        return new SqlError(SqlState.NOT_NULL_VIOLATION, message, detail).toException();
    }
}
