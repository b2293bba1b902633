package io.freshet.gateway.query;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.plan.TableDef;
import io.freshet.source.Operation;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a SERIALIZABLE transaction has read that its commit would not check by itself. One that writes takes its place in the serial
 * order at its position in one source's log, so all that it has read must hold there. For a view, that source's primary watches the
 * tables behind it, from the transaction's moment on. Nothing can hold another source still until then, so using one is refused.
 */
public final class SerialReads {
    /** Runs operations at a source's primary, as part of the transaction. */
    @FunctionalInterface
    public interface Primary {
        CompletableFuture<?> execute(Job job, String source, List<Operation> operations);
    }

    private final Cluster cluster;
    private final Snapshot snapshot;
    private final ContestedReads contested;
    private final Primary primary;

    /** Those that have been read, or written to. */
    private final SortedSet<String> sources = new TreeSet<>();

    /** By their ids, the tables behind views that no primary watches yet. */
    private final Map<Long, TableDef> unwatched = new TreeMap<>();

    private final Set<Long> watched = new HashSet<>();

    /** What it has read that has no moment, if anything. */
    private @Nullable String stream;

    /** The source that the transaction has set out to write to, even if that was rolled back to a savepoint. */
    private @Nullable String written;

    /** @param snapshot the moment at which the transaction reads all views */
    public SerialReads(Cluster cluster, Snapshot snapshot, ContestedReads contested, Primary primary) {
        this.cluster = cluster;
        this.snapshot = snapshot;
        this.contested = contested;
        this.primary = primary;
    }

    /** Call it before a query's answer or error is passed on, with nothing queued. */
    CompletableFuture<Done> add(Job job, List<TableDef> tables, List<TableDef> behindViews) {
        List<String> used = Stream.concat(tables.stream(), behindViews.stream())
                .map(TableDef::source)
                .toList();
        if (written != null) {
            requireOnly(written, used);
        }
        sources.addAll(used);
        behindViews.stream()
                .filter(table -> !watched.contains(table.id()))
                .forEach(table -> unwatched.put(table.id(), table));
        return written == null ? Futures.done() : watch(job, written);
    }

    /** Call it before a read that follows a log as far as that has come, which no commit can check. */
    public void addStream(String name) {
        if (written != null) {
            throw refusalOfStream(name);
        }
        stream = name;
    }

    /** Call it before each write. Only the first can have anything to send, so writes may be queued. */
    public CompletableFuture<Done> beforeWrite(Job job, String source) {
        requireOnly(source, sources);
        if (stream != null) {
            throw refusalOfStream(stream);
        }
        sources.add(source);
        written = source;
        return watch(job, source);
    }

    /** Fails with 40001, now or at the commit, if a table of this source has changed behind a view that was read. */
    public CompletableFuture<Done> watch(Job job, String source) {
        if (unwatched.isEmpty()) {
            return Futures.done();
        }
        List<TableDef> due = unwatched.values().stream()
                .filter(table -> table.source().equals(source))
                .map(table -> cluster.catalog().table(table.id()).orElse(table))
                .toList();
        if (due.isEmpty()) {
            return Futures.done();
        }
        long since = positionOf(source);
        // The conflict may come as late as the commit, so the next try is told now what to hold still.
        due.forEach(contested::addWhole);
        return primary.execute(
                        job,
                        source,
                        due.stream()
                                .<Operation>map(table -> new Operation.Unchanged(table, since))
                                .toList())
                .thenApply(_ -> {
                    due.forEach(table -> watched.add(table.id()));
                    unwatched.keySet().removeAll(watched);
                    return Done.DONE;
                });
    }

    /** A query may have failed before it had a moment. Then any change counts. */
    private long positionOf(String source) {
        Snapshot.Pinned at = snapshot.pinned();
        return at != null && at.moment().frontier().has(source)
                ? at.moment().frontier().position(source)
                : 0;
    }

    private static SqlException refusal(String message) {
        return new SqlError(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        message,
                        "REPEATABLE READ allows it, and doesn't check that read at the commit.")
                .toException();
    }

    private static SqlException refusalOfStream(String name) {
        return refusal("a SERIALIZABLE transaction that writes can't also read " + name);
    }

    private static void requireOnly(String written, Collection<String> used) {
        for (String other : used) {
            if (!other.equals(written)) {
                throw refusal("a SERIALIZABLE transaction that writes to source \"" + written
                        + "\" can't also use source \"" + other + "\", or a view of it");
            }
        }
    }
}
