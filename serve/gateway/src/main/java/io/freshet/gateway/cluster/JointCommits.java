package io.freshet.gateway.cluster;

import io.freshet.catalog.Catalog;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.plan.TableDef;
import io.freshet.source.Operation;
import io.freshet.source.SourceWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Which transactions that changed both the catalog and rows are known to have landed at their source, which comes second. */
public final class JointCommits {
    private final Function<String, SourceWriter> writers;
    private Map<Long, Long> landed = Map.of();
    private long version = -1;
    private List<TableDef> joint = List.of();

    JointCommits(Function<String, SourceWriter> writers) {
        this.writers = writers;
    }

    /** For each table's id, the number of such a transaction. The map never changes. */
    public Map<Long, Long> landed() {
        return landed;
    }

    /** Those of the wanted tables whose rows a read may lack, if that was asked for when only these had landed. */
    public List<TableDef> inDoubt(Catalog catalog, Predicate<TableDef> wanted, Map<Long, Long> before) {
        if (version != catalog.version()) {
            version = catalog.version();
            joint = catalog.tables().stream()
                    .filter(table -> table.notes().joint() != 0)
                    .toList();
        }
        return joint.stream()
                .filter(wanted)
                .filter(table ->
                        before.getOrDefault(table.id(), 0L) != table.notes().joint())
                .toList();
    }

    /** Lands what the catalog has committed of the wanted tables, or fails with 57P03. */
    public CompletableFuture<Done> land(Job job, Catalog catalog, Predicate<TableDef> wanted) {
        return Futures.all(inDoubt(catalog, wanted, landed).stream()
                        .map(table -> tryToLand(job, table).thenApply(told -> {
                            if (!told) {
                                throw new SqlException(
                                        SqlState.CANNOT_CONNECT_NOW,
                                        "source \"" + table.source() + "\" has no primary to say whether table "
                                                + table.qualifiedName() + " has all its committed rows");
                            }
                            return Done.DONE;
                        }))
                        .toList())
                .thenApply(_ -> Done.DONE);
    }

    /** Tells the table's source of this definition, and says whether it has heard. */
    public CompletableFuture<Boolean> tryToLand(Job job, TableDef table) {
        return job.await(writers.apply(table.source()).tell(new Operation.Alter(table)))
                .thenApply(told -> {
                    if (told) {
                        Map<Long, Long> next = new HashMap<>(landed);
                        next.keySet().retainAll(joint.stream().map(TableDef::id).toList());
                        next.put(table.id(), table.notes().joint());
                        landed = next;
                    }
                    return told;
                });
    }
}
