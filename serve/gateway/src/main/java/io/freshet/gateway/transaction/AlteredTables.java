package io.freshet.gateway.transaction;

import io.freshet.catalog.Catalog;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.plan.TableDef;
import io.freshet.source.Operation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the sources must check and hear when a transaction that alters or drops tables commits. */
final class AlteredTables {
    private final Cluster cluster;
    private final Map<Long, Alteration> byTable = new LinkedHashMap<>();

    /**
     * @param after null if the table is dropped
     * @param isNew whether the transaction itself made the table, so that nobody else has a plan of it
     * @param changesExpiry whether the source must stop expiring rows by the old rule
     */
    private record Alteration(TableDef before, @Nullable TableDef after, boolean isNew, boolean changesExpiry) {
        /** The added columns that existing rows have no valid value for. */
        Stream<Integer> required() {
            TableDef table = after;
            return table == null
                    ? Stream.of()
                    : table.visiblePlaces().stream()
                            .filter(place -> place >= before.columns().size()
                                    && table.columns().get(place).notNull()
                                    && !table.neverNull(place));
        }

        boolean voidsPlans() {
            return !isNew
                    && (after == null
                            || changesExpiry
                            || !after.visiblePlaces().containsAll(before.visiblePlaces())
                            || !after.defaultsChangedSince(before).isEmpty()
                            || required().findAny().isPresent());
        }

        TableDef latest() {
            return after == null ? before : after;
        }

        SqlError containsNulls(int place) {
            return new SqlError(
                    SqlState.NOT_NULL_VIOLATION,
                    "column \"" + latest().columns().get(place).name() + "\" of relation \"" + before.name()
                            + "\" contains null values");
        }
    }

    AlteredTables(Cluster cluster) {
        this.cluster = cluster;
    }

    /** @param after null if the table is dropped */
    void add(TableDef before, @Nullable TableDef after, boolean isNew) {
        add(new Alteration(before, after, isNew, false));
    }

    void addExpiryOf(TableDef table, boolean isNew) {
        add(new Alteration(table, table, isNew, true));
    }

    private void add(Alteration next) {
        byTable.merge(
                next.before.id(),
                next,
                (first, _) -> new Alteration(
                        first.before, next.after, next.isNew, first.changesExpiry || next.changesExpiry));
    }

    boolean has(long table) {
        return byTable.containsKey(table);
    }

    /** What must commit at the sources before the catalog changes, for tables as the committed catalog has them. */
    List<Operation.Fence> fences(Catalog committed) {
        return byTable.values().stream()
                .filter(Alteration::voidsPlans)
                .flatMap(table -> committed.table(table.before.id()).stream()
                        .map(present -> new Operation.Fence(
                                present,
                                table.required()
                                        .findFirst()
                                        .map(table::containsNulls)
                                        .orElse(null))))
                .toList();
    }

    /** Fails with 23502 if the rows that the transaction has given a new table lack a value that it has come to require. */
    CompletableFuture<Done> checkNewTables(Job job, SourceWork sources) {
        CompletableFuture<Done> checked = Futures.done();
        for (Alteration table : byTable.values()) {
            if (table.isNew && table.before.source().equals(sources.target())) {
                for (int place : table.required().toList()) {
                    checked = checked.thenCompose(_ -> checkFilled(job, sources, table, place));
                }
            }
        }
        return checked;
    }

    /**
     * Tells the sources what the catalog has become. That lifts the fences, frees the dropped tables' rows, and decides the
     * new tables that were {@code filled}.
     */
    CompletableFuture<?> announce(Job job, Catalog changed, List<TableDef> filled) {
        Stream<TableDef> old =
                byTable.values().stream().filter(table -> !table.isNew).map(Alteration::before);
        return Futures.all(Stream.concat(old, filled.stream())
                .flatMap(table -> newsOf(table, changed).map(news -> tell(job, table.source(), news)).stream())
                .toList());
    }

    /** If another transaction has dropped the table since, that one tells the source. */
    private Optional<Operation> newsOf(TableDef table, Catalog changed) {
        Alteration alteration = byTable.get(table.id());
        if (alteration != null && alteration.after == null) {
            return Optional.of(new Operation.Drop(alteration.before));
        }
        return changed.table(table.id()).map(Operation.Alter::new);
    }

    /** Has a source free new tables whose rows it has committed, after the catalog has refused them. */
    CompletableFuture<?> discard(Job job, List<TableDef> tables) {
        return Futures.all(tables.stream()
                .map(table -> tell(job, table.source(), new Operation.Drop(table.tentative())))
                .toList());
    }

    private static CompletableFuture<Done> checkFilled(Job job, SourceWork sources, Alteration alteration, int place) {
        TableDef table = alteration.latest();
        Expr isNull = new Expr.IsNull(new Expr.Column(place, table.types().get(place)));
        Operation read = new Operation.Read(new Operation.Scan(table, isNull, List.of(), 1), new byte[0], 0);
        return sources.settle(job)
                .thenCompose(_ -> sources.execute(job, table.source(), List.of(read)))
                .thenApply(effects -> {
                    if (effects.getFirst().count() > 0) {
                        throw alteration.containsNulls(place).toException();
                    }
                    return Done.DONE;
                });
    }

    /**
     * The DDL is decided, so this goes on even if the client stops waiting, and its failure is not the client's. The
     * controller tells the source of a fence's outcome instead.
     */
    private CompletableFuture<Done> tell(Job job, String source, Operation news) {
        CompletableFuture<Boolean> told = cluster.writer(source).tell(news);
        return Futures.attempt(() -> job.await(told)).handle((_, _) -> Done.DONE);
    }
}
