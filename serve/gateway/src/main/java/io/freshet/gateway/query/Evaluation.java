package io.freshet.gateway.query;

import io.freshet.core.row.Allowance;
import io.freshet.core.row.Effort;
import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.Limits;
import io.freshet.dataflow.OneShot;
import io.freshet.expr.eval.Bindings;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.rows.Concatenation;
import io.freshet.gateway.rows.DrawnRows;
import io.freshet.gateway.rows.RowSource;
import io.freshet.gateway.rows.Rows;
import io.freshet.mirror.contents.LazyRows;
import io.freshet.plan.Plan;
import io.freshet.runtime.Env;
import io.freshet.store.rows.Batches;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Streams a query's inputs through its operators: on the loop if all is small, and otherwise on other threads, with state that spills. */
final class Evaluation {
    /** Computing with this much input takes about as long as handing it to another thread. */
    private static final long LIGHT_BYTES = 16 << 10;

    /** What a chunk of an operator's rows counts for, so that a few rows which multiply leave the loop. */
    private static final long STEPS_PER_CHECKPOINT = 8 << 10;

    private static final Limits LIGHT = new Limits(Rows.MAX_QUERY_BYTES, _ -> Effort.spend(STEPS_PER_CHECKPOINT));

    /** More of a result than this is drawn from the operators as it is read. */
    private static final long FIRST_BYTES = 1 << 20;

    private final Env env;
    private final Job job;
    private final List<Answer> inputs;
    private final boolean keepsErrors;

    private Evaluation(Env env, Job job, List<Answer> inputs, boolean keepsErrors) {
        this.env = env;
        this.job = job;
        this.inputs = inputs;
        this.keepsErrors = keepsErrors;
    }

    /** It closes the inputs. */
    static CompletableFuture<RowSource> run(
            Env env, Job job, CompiledQuery query, Bindings bindings, List<Answer> inputs, boolean keepsErrors) {
        Evaluation evaluation = new Evaluation(env, job, inputs, keepsErrors);
        return Futures.andFinally(
                Futures.attempt(() -> query.operators(
                                job, bindings, inputs.stream().map(Answer::size).toList()))
                        .thenCompose(operators -> evaluation
                                .onLoop(operators)
                                .map(CompletableFuture::completedFuture)
                                .orElseGet(() -> evaluation.offLoop(operators))),
                () -> inputs.forEach(input -> input.rows().close()));
    }

    private Optional<RowSource> onLoop(OneShot.Compiled compiled) {
        List<List<RowBatch>> all = new ArrayList<>();
        long bytes = 0;
        for (Answer input : inputs) {
            List<RowBatch> rows = input.rows().rest();
            if (rows == null || rows instanceof LazyRows) {
                return Optional.empty();
            }
            all.add(rows);
            bytes += Batches.byteSize(rows);
        }
        return bytes > LIGHT_BYTES || compiled.size() > CompiledQuery.MOST_KEPT_OPERATORS
                ? Optional.empty()
                : new Effort()
                        .ifLight(() -> Allowance.within(() -> {
                            OneShot operators = new OneShot(compiled, LIGHT, keepsErrors);
                            for (Plan leaf : compiled.leaves()) {
                                all.get(CompiledQuery.place(leaf)).forEach(rows -> operators.feed(leaf, rows));
                            }
                            operators.finish();
                            Effort.spend(operators.heldBytes() / 4);
                            RowBatch rows = operators.take(Integer.MAX_VALUE);
                            return rows == null ? List.<RowBatch>of() : List.of(rows);
                        }))
                        .map(rows -> {
                            job.memory().add(Batches.byteSize(rows));
                            return RowSource.of(rows);
                        });
    }

    private CompletableFuture<RowSource> offLoop(OneShot.Compiled compiled) {
        QueryMemory memory = new QueryMemory(env, job);
        Iterator<Plan> leaves = compiled.leaves().stream()
                .sorted(Comparator.comparingLong(leaf -> inputOf(leaf).size().given()))
                .iterator();
        return job.offload(() -> new OneShot(compiled, memory.spilling(), keepsErrors))
                .thenCompose(operators -> Futures.repeat(() ->
                                leaves.hasNext() ? Futures.againAfter(feed(operators, leaves.next())) : Futures.stop())
                        .thenCompose(_ -> job.offload(() -> result(operators, memory)))
                        .whenComplete((_, failure) -> {
                            if (failure != null) {
                                operators.close();
                            }
                        }));
    }

    private Answer inputOf(Plan leaf) {
        return inputs.get(CompiledQuery.place(leaf));
    }

    private CompletableFuture<Done> feed(OneShot operators, Plan leaf) {
        return Rows.drain(job, inputOf(leaf).rows(), rows -> operators.feed(leaf, rows), () -> operators.end(leaf));
    }

    private RowSource result(OneShot operators, QueryMemory memory) {
        operators.finish();
        List<RowBatch> first = new ArrayList<>();
        long bytes = 0;
        while (bytes < FIRST_BYTES) {
            RowBatch rows = operators.take(Batches.PIECE_BYTES);
            if (rows == null) {
                operators.close();
                memory.hold(bytes);
                return RowSource.of(first);
            }
            first.add(rows);
            bytes += 1 + rows.byteSize();
        }
        memory.hold(operators.heldBytes() + bytes);
        return new Concatenation(List.of(
                RowSource.of(first),
                new DrawnRows(env, () -> operators.take(2 * Batches.PIECE_BYTES), operators::close)));
    }
}
