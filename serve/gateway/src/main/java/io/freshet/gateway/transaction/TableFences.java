package io.freshet.gateway.transaction;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.plan.TableDef;
import io.freshet.source.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The fences that one transaction's DDL has at the sources, from before its commit until they have heard of that. */
final class TableFences {
    private final Cluster cluster;
    private final AlteredTables altered;
    private final List<Operation.Fence> fences = new ArrayList<>();

    /** For each table whose fence staged rows, where they landed or else 0, if the source has heard of the commit. */
    private CompletableFuture<List<Optional<Long>>> landed = CompletableFuture.completedFuture(List.of());

    /** The new tables that may have rows at their source before the catalog has them. */
    private List<TableDef> filled = List.of();

    TableFences(Cluster cluster, AlteredTables altered) {
        this.cluster = cluster;
        this.altered = altered;
    }

    /**
     * Adds fences to the transaction's work at the sources, which commits before the catalog does. From then on nobody
     * uses those tables until the DDL is decided, so what the transaction read of them still holds when it commits.
     */
    CompletableFuture<Done> raise(
            Job job,
            SourceWork sources,
            JointWrites written,
            List<CatalogChange> changes,
            Catalog base,
            Catalog visible) {
        filled = changes.stream()
                .flatMap(change -> change instanceof CatalogChange.CreateTable(TableDef table)
                                && table.source().equals(sources.target())
                        ? Stream.of(table)
                        : Stream.empty())
                .toList();
        fences.addAll(altered.fences(base));
        if (!written.tables().isEmpty()) {
            List<Long> read = new ArrayList<>(sources.readAtTarget());
            fences.forEach(fence -> read.remove(Long.valueOf(fence.table().id())));
            long joint = cluster.env().random().nextLong(1, Long.MAX_VALUE);
            sources.stageAtCommit(
                    Stream.concat(written.fences(base, read, joint), ofNewTables(joint, visible))
                            .toList(),
                    raised -> {
                        if (!raised.table().isTentative()) {
                            fences.add(raised);
                        }
                    });
        }
        Map<String, List<Operation>> bySource = new TreeMap<>();
        for (Operation.Fence fence : fences) {
            bySource.computeIfAbsent(fence.table().source(), _ -> new ArrayList<>())
                    .add(fence);
        }
        return altered.checkNewTables(job, sources)
                .thenCompose(_ -> bySource.isEmpty() ? Futures.done() : sources.prepare(job, bySource));
    }

    /** With these the rows all get one position. A view of the transaction's own starts at its commit, so the rows that it reads can't wait. */
    private Stream<Operation.Fence> ofNewTables(long joint, Catalog visible) {
        return filled.stream()
                .flatMap(table -> visible.table(table.id()).stream())
                .filter(table -> visible.dependents(table.id()).isEmpty())
                .map(table -> new Operation.Fence(table, null, joint));
    }

    /** The changes that commit only if no fence has been lifted meanwhile. */
    List<CatalogChange> passes() {
        return fences.stream()
                .<CatalogChange>map(fence -> new CatalogChange.PassFence(
                        fence.table().id(), fence.table().generation(), fence.joint()))
                .toList();
    }

    /** Tells the sources of the catalog that has the commit. */
    CompletableFuture<?> lift(Job job, Catalog changed) {
        landed = Futures.all(fences.stream()
                .filter(fence -> fence.joint() != null)
                .flatMap(fence -> changed.table(fence.table().id()).stream().map(table -> release(fence, table)))
                .toList());
        return altered.announce(job, changed, filled);
    }

    /** Left to the source, each fence would keep others waiting for seconds. */
    CompletableFuture<?> undo(Job job) {
        for (Operation.Fence fence : fences) {
            TableDef table = fence.table();
            List<CatalogChange> abort = List.of(new CatalogChange.PassFence(table.id(), table.generation(), null));
            var _ = cluster.catalogWriter()
                    .commit(abort, null)
                    .version()
                    .exceptionally(_ -> 0L)
                    .thenCompose(_ -> cluster.controller().refreshCatalog())
                    .thenAcceptAsync(
                            latest -> latest.table(table.id()).ifPresent(decided -> {
                                var _ = cluster.writer(table.source()).tell(new Operation.Alter(decided));
                            }),
                            cluster.env());
        }
        return altered.discard(job, filled);
    }

    private CompletableFuture<Optional<Long>> release(Operation.Fence fence, TableDef table) {
        // The table may have gone on to another transaction's migration by now.

        return cluster.writer(table.source())
                .tellAndCount(new Operation.Alter(table, fence.joint()))
                .thenApply(told -> told.map(position -> fence.joint() != null ? position : 0));
    }

    /** After the commit of a joint transaction, gives the position of its rows. If the source no longer knows that, it gives a later one. */
    CompletableFuture<Long> land(Job job, String source) {
        return Futures.attempt(() -> job.await(landed))
                .thenApply(told ->
                        told.stream().mapToLong(Optional::orElseThrow).max().orElse(0))
                .thenCompose(position -> position > 0
                        ? CompletableFuture.completedFuture(position)
                        : cluster.summary(job, source)
                                .thenApply(summary -> summary.orElseThrow().head()))
                .exceptionally(_ -> {
                    throw new SqlException(
                            SqlState.STATEMENT_COMPLETION_UNKNOWN,
                            "the transaction was committed, but source \"" + source
                                    + "\" has yet to say at which position");
                });
    }
}
