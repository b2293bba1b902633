package io.freshet.mirror.delivery;

import io.freshet.core.row.RowBatch;
import io.freshet.mirror.contents.Changes;
import io.freshet.mirror.contents.Query;
import io.freshet.mirror.runs.Run;
import io.freshet.runtime.Env;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The first updates of filters that need a scan of a big view, though they want only some regions of it. One scan serves all who have come
 * since the last began, so thousands that connect together cost a few.
 */
final class FirstScans {
    /** A smaller view is scanned at once. */
    private static final long LEAST_BYTES = 256 << 10;

    private final Env env;
    private final List<Subscriber> parked = new ArrayList<>();

    /** The scan that starts after this turn. */
    private @Nullable BigStep gathering;

    private @Nullable Changes gatheredOver;
    private int running;

    FirstScans(Env env) {
        this.env = env;
    }

    static boolean suits(Query query) {
        Changes rows = query.added();
        return query.path() == null
                && query.filter().keyColumns().isEmpty()
                && query.removed().equals(Changes.NONE)
                && rows.batches().isEmpty()
                && rows.bags().isEmpty()
                && rows.runs().stream().mapToLong(Run::rowBytes).sum() > LEAST_BYTES
                && query.filter().regions() != null;
    }

    /** Says whether the subscriber must wait for the next scan. It will then be started again. */
    boolean parks(Subscriber subscriber) {
        return running > 0 && parked.add(subscriber);
    }

    /** The answer of a query that {@linkplain #suits suits}. */
    CompletableFuture<List<RowBatch>> order(Query query, BooleanSupplier isWanted) {
        BigStep scan = gathering;
        if (scan == null || !query.added().equals(gatheredOver)) {
            BigStep next = new BigStep(env, query.added());
            scan = next;
            gathering = next;
            gatheredOver = query.added();
            env.execute(() -> start(next));
        }
        return scan.order(query.filter(), isWanted);
    }

    private void start(BigStep scan) {
        if (scan.equals(gathering)) {
            gathering = null;
            gatheredOver = null;
        }
        running++;
        scan.dealAll(() -> {
            if (--running == 0) {
                List<Subscriber> waiting = List.copyOf(parked);
                parked.clear();
                waiting.forEach(Subscriber::start);
            }
        });
    }
}
