package io.freshet.gateway.cluster;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Futures;
import io.freshet.plan.ViewDef;
import io.freshet.store.ViewStatus;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Fails one loop's reads of views that are stopped at a limit and have nothing new enough to show, which could wait for ever. */
public final class StoppedReads {
    private static final Duration PERIOD = Duration.ofMillis(500);

    private final Cluster cluster;
    private final Map<Long, Waiting> waiting = new LinkedHashMap<>();

    /** The reads that could be shown nothing at the last look. It takes two, since a shard shows nothing while it opens. */
    private Set<Long> suspects = Set.of();

    private boolean isLooking;
    private long reads;

    private record Waiting(ViewDef view, Frontier atLeast, CompletableFuture<?> read) {}

    StoppedReads(Cluster cluster) {
        this.cluster = cluster;
    }

    /**
     * Returns the read, which must complete on the loop, and fails it if its view turns out to be such a one.
     *
     * @param atLeast the frontier that it waits for
     */
    public <T> CompletableFuture<T> watch(ViewDef view, Frontier atLeast, CompletableFuture<T> read) {
        long number = reads++;
        waiting.put(number, new Waiting(view, atLeast, read));
        Futures.onDone(read, () -> waiting.remove(number));
        if (!isLooking) {
            lookAgain();
        }
        return read;
    }

    private void lookAgain() {
        isLooking = !waiting.isEmpty();
        if (isLooking) {
            cluster.env().schedule(PERIOD, this::look);
        } else {
            suspects = Set.of();
        }
    }

    private void look() {
        if (waiting.values().stream().anyMatch(each -> breakage(present(each.view)) != null)) {
            var _ = cluster.mirror().statuses().thenAcceptAsync(this::judge, cluster.env());
        } else {
            judge(Map.of());
        }
    }

    private void judge(Map<Long, ViewStatus> statuses) {
        Set<Long> blank = new HashSet<>();
        new LinkedHashMap<>(waiting).forEach((number, each) -> {
            ViewDef view = present(each.view);
            String breakage = breakage(view);
            if (breakage != null && showsNothing(view, each.atLeast, statuses.get(view.id()))) {
                blank.add(number);
                if (suspects.contains(number)) {
                    each.read.completeExceptionally(new SqlException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "view \"" + view.name() + "\" is stopped, and can't be read: it needs " + breakage));
                }
            }
        });
        suspects = blank;
        lookAgain();
    }

    private ViewDef present(ViewDef view) {
        return cluster.catalog().successor(view).orElse(view);
    }

    private @Nullable String breakage(ViewDef view) {
        return cluster.controller().breakage(view.id());
    }

    /** A shard that has not answered may have something. */
    private static boolean showsNothing(ViewDef view, Frontier atLeast, @Nullable ViewStatus status) {
        if (status == null) {
            return false;
        }
        Moment published = status.published();
        return published == null
                || !view.isShownAt(published)
                || !published.frontier().covers(atLeast);
    }
}
