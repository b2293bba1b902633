package io.freshet.gateway.query;

import io.freshet.core.row.RowBatch;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.rows.Beginning;
import io.freshet.gateway.rows.RowSource;
import io.freshet.gateway.rows.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of tables and views that a query first read, if it is run again after each of its calls with an effect. Over newer rows, it
 * would make calls for rows that it doesn't give in the end.
 */
public final class KeptInputs {
    private static final long MOST_BYTES = Rows.MAX_QUERY_BYTES / 4;

    private record Kept(Answer answer, List<RowBatch> rows) {
        Answer again() {
            return answer.with(RowSource.of(rows));
        }
    }

    /** By their places among the query's inputs. */
    private final Map<Integer, Kept> kept = new TreeMap<>();

    private @Nullable CompiledQuery repeated;
    private long keptBytes;

    private KeptInputs() {}

    public static KeptInputs of(Job job) {
        return job.local(KeptInputs.class, KeptInputs::new);
    }

    /** The query's next run is its first. */
    public void expect(@Nullable CompiledQuery query) {
        repeated = query;
        kept.clear();
    }

    /** Runs the query once, and then gives back the memory that it has claimed, but for the rows that are kept. */
    public <T> CompletableFuture<T> tryOut(Job job, Supplier<CompletableFuture<T>> run) {
        long others = job.memory().bytes() - keptBytes;
        return Futures.andFinally(run.get(), () -> job.memory().tryResize(others + keptBytes));
    }

    CompletableFuture<List<Answer>> open(Job job, CompiledQuery query, Supplier<CompletableFuture<List<Answer>>> read) {
        if (!query.equals(repeated)) {
            return read.get();
        }
        if (kept.size() == query.inputs.size()) {
            return CompletableFuture.completedFuture(
                    kept.values().stream().map(Kept::again).toList());
        }
        return read.get().thenCompose(fresh -> {
            List<Answer> inputs = new ArrayList<>(fresh);
            kept.forEach(
                    (place, first) -> inputs.set(place, first.again()).rows().close());
            return kept.isEmpty() ? keep(job, query, inputs) : CompletableFuture.completedFuture(inputs);
        });
    }

    /** They are of one moment, so all are kept or none. */
    private CompletableFuture<List<Answer>> keep(Job job, CompiledQuery query, List<Answer> inputs) {
        List<Integer> changing = IntStream.range(0, inputs.size())
                .filter(place ->
                        query.inputs.get(place) instanceof Input.Table || query.inputs.get(place) instanceof Input.View)
                .boxed()
                .toList();
        long[] bytes = {0};
        return Futures.inTurn(
                        changing,
                        place -> Beginning.of(job, inputs.get(place).rows(), MOST_BYTES - bytes[0])
                                .thenAccept(first -> {
                                    bytes[0] += Rows.byteSize(first.batches());
                                    kept.put(place, new Kept(inputs.get(place), first.batches()));
                                    inputs.set(place, inputs.get(place).with(first.whole()));
                                }))
                .thenApply(_ -> {
                    if (bytes[0] > MOST_BYTES) {
                        expect(null);
                    } else {
                        job.memory().add(bytes[0]);
                        keptBytes += bytes[0];
                    }
                    return inputs;
                })
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        kept.clear();
                        inputs.forEach(input -> input.rows().close());
                    }
                });
    }
}
