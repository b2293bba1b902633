package io.freshet.mirror.contents;

import io.freshet.core.Heap;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Effort;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.SqlType;
import io.freshet.mirror.runs.IndexKey;
import io.freshet.mirror.runs.IndexReader;
import io.freshet.mirror.runs.Run;
import io.freshet.mirror.runs.Space;
import io.freshet.plan.read.AccessPath;
import io.freshet.plan.read.Stretch;
import io.freshet.runtime.Env;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.Pieces;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@code added} less those of {@code removed}, under a filter. Every read and first update is one.
 *
 * @param path that of a read, whose indexes the runs all have. Without one, the answer is for any number of subscribers.
 */
public record Query(
        Filter filter,
        Changes added,
        Changes removed,
        @Nullable AccessPath path) {
    /** An answer is streamed if it would take this much more of the heap than its runs do. As much again may go to sorting what is loose. */
    private static final long MAX_COLLECTED_BYTES = Heap.BYTES / 64;

    /** Queries off the loop take turns with an eighth of the heap. */
    private static final int WORKING_KIB = (int) (Heap.BYTES / 8 / 1024);

    private static final Semaphore WORKING_MEMORY = new Semaphore(WORKING_KIB);

    /** A reader's answer of more portions may be computed as it is read. */
    private static final int FEW_PORTIONS = 2;

    public Query(Filter filter, Changes added, Changes removed) {
        this(filter, added, removed, null);
    }

    /** Adds up batches that are computed as they are asked for. It is never light, and what doesn't fit the heap goes to disk. */
    public static CompletableFuture<List<RowBatch>> sum(Env env, List<SqlType> types, List<RowBatch> lazy) {
        Query query = new Query(Filter.none(types), Changes.NONE, Changes.NONE);
        CompletableFuture<List<RowBatch>> result = new CompletableFuture<>();
        env.offloadBulk(
                () -> inTurn((int) Math.min(WORKING_KIB, (3 * MAX_COLLECTED_BYTES) >> 10), () -> {
                    Terms terms = new Terms(query, List.of(), new Space(env, MAX_COLLECTED_BYTES));
                    terms.take(Pieces.of(lazy), 1);
                    return CompletableFuture.completedFuture(
                            terms.areFew()
                                    ? terms.addedUp()
                                    : query.answer(Portions.ofScan(terms.runs(), query.filter)));
                }),
                done -> pass(done, result));
        return result;
    }

    /** Gives each row once, perhaps as {@link LazyRows}. It completes on the loop, and fails with an error row that remains, or the filter's. */
    public CompletableFuture<List<RowBatch>> run(Env env) {
        return run(env, () -> true);
    }

    /** The same, but heavy work is broken off once another thread finds that it is no longer wanted. */
    public CompletableFuture<List<RowBatch>> run(Env env, BooleanSupplier isWanted) {
        return runIfLight(env).orElseGet(() -> {
            CompletableFuture<List<RowBatch>> result = new CompletableFuture<>();
            env.offloadBulk(() -> attemptInTurn(env, isWanted), done -> pass(done, result));
            return result;
        });
    }

    /** Like {@link #answerWithin}, on another thread, and broken off once it is no longer wanted. It completes on the loop. */
    public CompletableFuture<List<RowBatch>> runWithin(Env env, BooleanSupplier isWanted, long mostBytes) {
        CompletableFuture<List<RowBatch>> result = new CompletableFuture<>();
        env.offloadBulk(
                () -> inTurn(
                        0,
                        () -> Effort.until(
                                () -> checkWanted(isWanted),
                                () -> CompletableFuture.completedFuture(answerWithin(env, mostBytes)))),
                done -> pass(done, result));
        return result;
    }

    /** The same on any loop. Runs never change, so the mirror can go on meanwhile. */
    CompletableFuture<List<RowBatch>> runOn(Env loop, BooleanSupplier isWanted) {
        if (loop.inLoop()) {
            return run(loop, isWanted);
        }
        CompletableFuture<List<RowBatch>> result = new CompletableFuture<>();
        loop.execute(() -> pass(run(loop, isWanted), result));
        return result;
    }

    private static <T> void pass(CompletableFuture<T> from, CompletableFuture<T> to) {
        var _ = from.handle(
                (value, failure) -> failure == null ? to.complete(value) : to.completeExceptionally(failure));
    }

    /** The outcome, if it can be had in about a millisecond. */
    Optional<CompletableFuture<List<RowBatch>>> runIfLight(Env env) {
        return new Effort().ifLight(() -> attempt(env));
    }

    private CompletableFuture<List<RowBatch>> attemptInTurn(Env env, BooleanSupplier isWanted) {
        long loose = added.looseBytes() + removed.looseBytes();
        long all = loose + added.runs().stream().mapToLong(Run::rowBytes).sum();
        int needed = (int) Math.min(
                WORKING_KIB,
                (Math.min(all, MAX_COLLECTED_BYTES + heapBytesOfRuns()) + 2 * Math.min(loose, MAX_COLLECTED_BYTES))
                        >> 10);
        return inTurn(needed, () -> Effort.until(() -> checkWanted(isWanted), () -> attempt(env)));
    }

    private static CompletableFuture<List<RowBatch>> inTurn(
            int needed, Supplier<CompletableFuture<List<RowBatch>>> work) {
        WORKING_MEMORY.acquireUninterruptibly(needed);
        try {
            return work.get();
        } catch (SqlException e) {
            return CompletableFuture.failedFuture(e);
        } finally {
            WORKING_MEMORY.release(needed);
        }
    }

    /** Whether an index finds the rows for its subscribers. */
    public boolean isIndexed() {
        return !byKeyIfIndexed().isEmpty();
    }

    /**
     * The answer for subscribers, on the calling thread. There must be few rows outside the runs. An answer of over so many bytes is
     * given as {@link LazyRows}, after little more than that has been read.
     */
    public List<RowBatch> answerWithin(Env env, long mostBytes) {
        return compute(new Space(env, MAX_COLLECTED_BYTES), portions -> portions.collectedIfWithin(mostBytes));
    }

    private CompletableFuture<List<RowBatch>> attempt(Env env) {
        try {
            return CompletableFuture.completedFuture(compute(new Space(env, MAX_COLLECTED_BYTES), this::answer));
        } catch (SqlException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static void checkWanted(BooleanSupplier isWanted) {
        if (!isWanted.getAsBoolean()) {
            throw new SqlException(SqlState.QUERY_CANCELED, "nobody waits for the answer any more");
        }
    }

    private List<RowBatch> compute(Space space, Function<Portions, List<RowBatch>> answer) {
        List<Search> searches = path == null ? byKeyIfIndexed() : Search.of(path, filter.types());
        List<IndexKey> keys = new ArrayList<>(searches.size());
        searches.forEach(search -> keys.add(search.key()));
        Terms terms = new Terms(this, keys, space);
        if (path instanceof AccessPath.Nothing) {
            return List.of();
        }
        if (terms.areFew()) {
            return terms.addedUp().stream()
                    .map(filter::applyResidual)
                    .filter(rows -> !rows.isEmpty())
                    .toList();
        }
        List<Run> runs = terms.runs();
        // A count that is too big is left to a scan, whose reader refuses it.
        OptionalLong count = path instanceof AccessPath.Total ? Run.total(runs) : OptionalLong.empty();
        if (count.isPresent()) {
            long total = count.getAsLong();
            byte[] nulls = new byte[filter.types().size()];
            return total == 0
                    ? List.of()
                    : List.of(RowBatch.builder().add(total, nulls).build());
        }
        if (searches.size() <= 1) {
            return searches.isEmpty()
                    ? answer.apply(Portions.ofScan(runs, filter))
                    : find(runs, searches.getFirst(), answer);
        }
        return LazyRows.joined(
                searches.stream().map(search -> find(runs, search, answer)).toList());
    }

    private List<Search> byKeyIfIndexed() {
        if (filter.keyColumns().isEmpty()) {
            return List.of();
        }
        Search search = Search.of(filter);
        return added.runs().stream().allMatch(run -> run.has(search.key()))
                        && removed.runs().stream().allMatch(run -> run.has(search.key()))
                ? List.of(search)
                : List.of();
    }

    private List<RowBatch> find(List<Run> runs, Search search, Function<Portions, List<RowBatch>> answer) {
        IndexReader reader = new IndexReader(runs, search.key());
        List<IndexReader.Span> spans = new ArrayList<>(search.stretches().size());
        Effort.spend((long) search.stretches().size() * runs.size() * Effort.GATHERED_STEPS / 8);
        for (Stretch stretch : search.stretches()) {
            spans.add(reader.find(stretch));
        }
        if (search.stop() == null) {
            return answer.apply(Portions.ofSpans(runs, search.key(), spans, filter));
        }
        List<List<RowBatch>> parts = new ArrayList<>();
        long room = MAX_COLLECTED_BYTES;
        for (IndexReader.Span span : spans) {
            room = takeFirst(runs, search.key(), reader, span, search.stop(), room, parts);
        }
        return LazyRows.joined(parts);
    }

    /** Reads more and more of a span until enough has passed. Returns how much room is left for rows on the heap. */
    private long takeFirst(
            List<Run> runs,
            IndexKey key,
            IndexReader reader,
            IndexReader.Span span,
            AccessPath.Stop stop,
            long room,
            List<List<RowBatch>> parts) {
        IndexKey.Encoder ordered = ((OrderedKey) key).ofFirst(stop.keys());
        IndexReader.Span rest = span;
        long left = room;
        long passed = 0;
        for (long entries = stop.rows(); passed < stop.rows() && rest.size() > 0; ) {
            IndexReader.Split split = reader.splitInOrder(rest, entries, stop.backwards(), ordered, stop.ties());
            rest = split.rest();
            List<RowBatch> rows =
                    Portions.ofSpans(runs, key, List.of(split.taken()), filter).collectedIfWithin(left);
            parts.add(rows);
            left -= LazyRows.heapBytes(rows);
            for (RowBatch batch : rows) {
                Effort.spend(1);
                for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                    passed = Math.min(stop.rows() - row.diff(), passed) + row.diff();
                }
            }
            double read = (double) (span.size() - rest.size());
            entries =
                    (long) Math.ceil(read * Math.min(4, 1.25 * (double) (stop.rows() - passed) / (double) (passed + 1)))
                            + 4;
        }
        return Math.max(left, Batches.PIECE_BYTES);
    }

    /** An answer that is streamed keeps its runs on the heap, where nobody counts them. So under a filter it is collected if those are big. */
    private List<RowBatch> answer(Portions portions) {
        long ofRuns = portions.size() > FEW_PORTIONS ? heapBytesOfRuns() : 0;
        boolean streams = path != null
                && portions.size() > FEW_PORTIONS
                && (filter.keepsEveryRow() || (!filter.canFail() && ofRuns <= MAX_COLLECTED_BYTES));
        return streams ? portions : portions.collectedIfWithin(MAX_COLLECTED_BYTES + ofRuns);
    }

    private long heapBytesOfRuns() {
        return added.runs().stream().mapToLong(Run::heapBytes).sum();
    }
}
