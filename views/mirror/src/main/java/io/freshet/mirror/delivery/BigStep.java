package io.freshet.mirror.delivery;

import io.freshet.core.Heap;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.row.Effort;
import io.freshet.core.row.RowBatch;
import io.freshet.mirror.contents.Changes;
import io.freshet.mirror.contents.Filter;
import io.freshet.mirror.contents.Query;
import io.freshet.mirror.runs.Run;
import io.freshet.runtime.Env;
import io.freshet.runtime.Pool;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Finds each topic's part of a big step, off the loop. A topic with an indexed key looks its rows up. Those with other keys, or with
 * regions, share one pass over the step. Any other reads all of it by itself. So a topic that wants few rows waits for no other's.
 */
final class BigStep {
    /** A bigger answer is computed as it is read, since thousands of topics may have one at once. */
    private static final long MOST_COLLECTED_BYTES = Heap.BYTES / 4096;

    /** If all topics together can't want more than this, each answer is collected, and so held once for all its readers. */
    private static final long MOST_SHARED_BYTES = Heap.BYTES / 32;

    /** Beyond any estimate of such an answer from its first rows. */
    private static final long ANY_BYTES = 1L << 40;

    private static final int LEAST_BATCHES_A_TASK = 16;

    /** A lookup by key mostly costs less than waking a thread and the loop for it, and a switch has thousands at once. */
    private static final int LOOKUPS_A_TASK = 16;

    /** One topic's answer to come. */
    private record Order(Query query, BooleanSupplier isWanted, CompletableFuture<List<RowBatch>> answer) {}

    private final Env env;
    private final Changes difference;

    /** The size up to which an answer is collected. */
    private final long collectedBytes;

    /** A first update that was streamed would keep the runs of the whole view, where nobody counts them. */
    private final boolean isFirstScan;

    private final List<Order> dealt = new ArrayList<>();
    private final List<Order> byKey = new ArrayList<>();

    BigStep(Env env, Changes difference) {
        this(env, difference, MOST_COLLECTED_BYTES, true);
    }

    private BigStep(Env env, Changes difference, long collectedBytes, boolean isFirstScan) {
        this.isFirstScan = isFirstScan;
        this.collectedBytes = collectedBytes;
        this.env = env;
        this.difference = difference;
    }

    /** @param difference all its rows are in runs, and its errors cancel */
    static void send(Env env, Changes difference, Moment moment, List<Topic> topics) {
        long bytes = difference.runs().stream().mapToLong(Run::rowBytes).sum();
        long collected = bytes * topics.size() <= MOST_SHARED_BYTES ? ANY_BYTES : MOST_COLLECTED_BYTES;
        BigStep step = new BigStep(env, difference, collected, false);
        for (Topic topic : topics) {
            SharedAnswer.send(isWanted -> step.order(topic.filter(), isWanted), moment, topic.subscribers());
        }
        step.byKey.stream().gather(Gatherers.windowFixed(LOOKUPS_A_TASK)).forEach(step::lookUpAll);
        if (!step.dealt.isEmpty()) {
            step.dealAll(() -> {});
        }
    }

    CompletableFuture<List<RowBatch>> order(Filter filter, BooleanSupplier isWanted) {
        Order order = new Order(new Query(filter, difference, Changes.NONE), isWanted, new CompletableFuture<>());
        boolean isKeyed = !filter.keyColumns().isEmpty();
        boolean isIndexed = order.query.isIndexed();
        if (isIndexed && !isFirstScan && !filter.hasResidual()) {
            byKey.add(order);
        } else if (isIndexed || (!isKeyed && !filter.hasResidual())) {
            lookUpAll(List.of(order));
        } else if (isKeyed || filter.regions() != null) {
            dealt.add(order);
        } else {
            runAlone(order);
        }
        return order.answer;
    }

    private void lookUpAll(List<Order> orders) {
        env.pool().execute(Pool.Priority.BULK, () -> {
            List<Runnable> endings = orders.stream().map(this::lookUp).toList();
            env.execute(() -> endings.forEach(Runnable::run));
        });
    }

    /** Without a residual it is always brief, so it may share the pool's threads. The result is for the loop to run. */
    private Runnable lookUp(Order order) {
        Supplier<List<RowBatch>> answer = () -> order.query.answerWithin(env, collectedBytes);
        try {
            Optional<List<RowBatch>> rows =
                    order.query.filter().hasResidual() ? new Effort().ifLight(answer) : Optional.of(answer.get());
            return () -> rows.ifPresentOrElse(order.answer::complete, () -> runAlone(order));
        } catch (SqlException e) {
            return () -> order.answer.completeExceptionally(e);
        }
    }

    private void runAlone(Order order) {
        CompletableFuture<List<RowBatch>> found = isFirstScan
                ? order.query.run(env, order.isWanted)
                : order.query.runWithin(env, order.isWanted, collectedBytes);
        var _ = found.handle((rows, failure) ->
                failure == null ? order.answer.complete(rows) : order.answer.completeExceptionally(failure));
    }

    void dealAll(Runnable then) {
        List<RowBatch> sum = difference.sumOfRuns();
        int tasks = Math.clamp(
                sum.size() / LEAST_BATCHES_A_TASK, 1, Math.max(1, env.pool().threads() / 2));
        long mostBytes = Hand.shareOf(dealt.size()) / tasks;
        List<Supplier<List<Hand>>> stretches = IntStream.range(0, tasks)
                .<Supplier<List<Hand>>>mapToObj(task ->
                        () -> deal(sum.subList(task * sum.size() / tasks, (task + 1) * sum.size() / tasks), mostBytes))
                .toList();
        env.compute(Pool.Priority.BULK, stretches, results -> {
            for (int i = 0; i < dealt.size(); i++) {
                finish(dealt.get(i), i, results);
            }
            then.run();
        });
    }

    private void finish(Order order, int place, List<List<Hand>> results) {
        List<Hand> hands = results.stream().map(stretch -> stretch.get(place)).toList();
        if (hands.stream().anyMatch(Hand::isGivenUp)) {
            runAlone(order);
        } else {
            order.answer.complete(
                    hands.stream().flatMap(hand -> hand.rows().stream()).toList());
        }
    }

    private List<Hand> deal(List<RowBatch> stretch, long mostBytes) {
        List<Hand> hands = dealt.stream()
                .map(order -> new Hand(order.query.filter(), stretch.size(), mostBytes))
                .toList();
        Hand.deal(stretch, hands);
        return hands;
    }
}
