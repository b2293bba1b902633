package io.freshet.mirror.delivery;

import io.freshet.core.row.RowBatch;
import io.freshet.mirror.contents.Changes;
import io.freshet.mirror.contents.Query;
import io.freshet.runtime.Env;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.RowSum;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * The first updates of subscribers who resume. A lost gateway's or owner's all come at once, and each wants a few rows of the same last
 * steps. One pass over those serves all who have come since the last began.
 */
final class Resumptions {
    /** Fewer changes are read at once. */
    private static final long LEAST_BYTES = 16 << 10;

    private record Order(Query query, BooleanSupplier isWanted, CompletableFuture<List<RowBatch>> answer) {
        List<RowBatch> changes() {
            return query.added().batches();
        }
    }

    private final Env env;
    private final List<Subscriber> parked = new ArrayList<>();
    private List<Order> gathering = new ArrayList<>();
    private int running;

    Resumptions(Env env) {
        this.env = env;
    }

    /** The query must be for the changes since some frontier. */
    static boolean suits(Query query) {
        Changes changes = query.added();
        return changes.bags().isEmpty()
                && changes.runs().isEmpty()
                && query.removed().equals(Changes.NONE)
                && Batches.byteSize(changes.batches()) > LEAST_BYTES
                && (!query.filter().keyColumns().isEmpty() || query.filter().regions() != null);
    }

    /** Says whether the subscriber must wait for the next pass. It will then be started again. */
    boolean parks(Subscriber subscriber) {
        return running > 0 && parked.add(subscriber);
    }

    /** The answer of a query that {@linkplain #suits suits}, for a view that has no error. */
    CompletableFuture<List<RowBatch>> order(Query query, BooleanSupplier isWanted) {
        if (gathering.isEmpty()) {
            env.execute(this::start);
        }
        gathering.add(new Order(query, isWanted, new CompletableFuture<>()));
        return gathering.getLast().answer;
    }

    private void start() {
        List<Order> orders = gathering;
        gathering = new ArrayList<>();
        running++;
        env.offload(() -> answers(orders), answers -> {
            for (int i = 0; i < orders.size(); i++) {
                Order order = orders.get(i);
                var _ = answers.get(i)
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> order.query.run(env, order.isWanted))
                        .handle((rows, failure) -> failure == null
                                ? order.answer.complete(rows)
                                : order.answer.completeExceptionally(failure));
            }
            if (--running == 0) {
                List<Subscriber> waiting = List.copyOf(parked);
                parked.clear();
                waiting.forEach(Subscriber::start);
            }
        });
    }

    /** Nothing for one that must read its changes by itself. */
    private static List<Optional<List<RowBatch>>> answers(List<Order> orders) {
        List<Optional<List<RowBatch>>> answers = new ArrayList<>(Collections.nCopies(orders.size(), Optional.empty()));
        List<Integer> left = new ArrayList<>();
        for (int i = 0; i < orders.size(); i++) {
            left.add(i);
        }
        left.sort(Comparator.comparingInt(i -> -orders.get(i).changes().size()));
        // The view may have taken a step while they gathered.
        while (!left.isEmpty()) {
            List<RowBatch> pass = orders.get(left.getFirst()).changes();
            List<Integer> served = left.stream()
                    .filter(i -> begins(pass, orders.get(i).changes()))
                    .toList();
            left.removeIf(i -> begins(pass, orders.get(i).changes()));
            List<Hand> hands = served.stream()
                    .map(orders::get)
                    .map(order -> new Hand(order.query.filter(), order.changes().size(), Hand.shareOf(orders.size())))
                    .toList();
            Hand.deal(pass, hands);
            for (int i = 0; i < hands.size(); i++) {
                answers.set(
                        served.get(i),
                        hands.get(i).isGivenUp()
                                ? Optional.empty()
                                : Optional.of(RowSum.of(hands.get(i).rows())));
            }
        }
        return answers;
    }

    /** History lists its newest step first, so the changes since a later frontier begin those since an earlier one. */
    @SuppressWarnings("ReferenceEquality") // They are the history's own batches.
    private static boolean begins(List<RowBatch> longer, List<RowBatch> shorter) {
        for (int i = 0; i < shorter.size(); i++) {
            if (longer.get(i) != shorter.get(i)) {
                return false;
            }
        }
        return true;
    }
}
