package io.freshet.gateway.cluster;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Futures;
import io.freshet.store.ViewStatus;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Fails one loop's reads of views that are stopped at a limit and have nothing to show, and those at a moment that a frozen view will never reach. They could wait for ever. */
public final class StoppedReads {
    private static final Duration PERIOD = Duration.ofMillis(500);

    private final Cluster cluster;
    private final Map<Long, Waiting> waiting = new LinkedHashMap<>();

    /** The views that had nothing to show at the last look. It takes two, since a shard shows nothing while it opens. */
    private Set<Long> suspects = Set.of();

    private boolean isLooking;
    private long reads;

    private static final class Waiting {
        final ViewDef view;
        private final CompletableFuture<?> read;
        private final @Nullable Frontier moment;
        private final boolean isPatient;
        private boolean wasStopped;
        private int stops;

        Waiting(ViewDef view, @Nullable Frontier moment, boolean isPatient, CompletableFuture<?> read) {
            this.isPatient = isPatient;
            this.view = view;
            this.moment = moment;
            this.read = read;
        }

        void notice(boolean isStopped) {
            if (isStopped && !wasStopped) {
                stops++;
            }
            wasStopped = isStopped;
        }

        /** Only the second stop ends a try that began after the read, and so knew of all that its moment holds. */
        boolean givesUpAt(Moment published) {
            return !isPatient && stops > 1 && isBeyond(published);
        }

        /** The view's next definition counts only at later moments. */
        void failIfFrozenShort(@Nullable ViewStatus status) {
            if (status != null && status.frozen() && isBeyond(status.published())) {
                read.completeExceptionally(new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "a table of view \"" + view.name() + "\" was being copied at this transaction's moment"));
            }
        }

        private boolean isBeyond(@Nullable Moment published) {
            return moment != null && (published == null || !published.frontier().covers(moment));
        }

        void fail(ViewDef present, String breakage) {
            read.completeExceptionally(new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "view \"" + present.name() + "\" is stopped, and can't be read: it needs " + breakage));
        }
    }

    StoppedReads(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Returns the read, which must complete on the loop, and fails it if its view turns out to be such a one. */
    public <T> CompletableFuture<T> watch(ViewDef view, CompletableFuture<T> read) {
        return watch(view, null, false, read);
    }

    /**
     * Likewise, and also fails it if the view is tried again and stops short of the read's moment.
     *
     * @param moment null if the read has none
     * @param isPatient whether {@code freshet.min_frontier} tells it to wait however long it takes
     */
    public <T> CompletableFuture<T> watch(
            ViewDef view, @Nullable Frontier moment, boolean isPatient, CompletableFuture<T> read) {
        long number = reads++;
        waiting.put(number, new Waiting(view, moment, isPatient, read));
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
        if (waiting.values().stream()
                .anyMatch(each -> breakage(present(each.view)) != null || isPinnedAndFrozen(each))) {
            var _ = cluster.mirror().statuses().thenAcceptAsync(this::judge, cluster.env());
        } else {
            judge(Map.of());
        }
    }

    private void judge(Map<Long, ViewStatus> statuses) {
        Set<Long> blank = new HashSet<>();
        for (Waiting each : List.copyOf(waiting.values())) {
            each.failIfFrozenShort(statuses.get(each.view.id()));
            ViewDef view = present(each.view);
            String breakage = breakage(view);
            each.notice(breakage != null);
            ViewStatus status = statuses.get(view.id());
            // A shard that has not answered may have something.
            if (breakage == null || status == null) {
                continue;
            }
            Moment published = status.published();
            if (published == null || !view.isShownAt(published)) {
                blank.add(view.id());
                if (suspects.contains(view.id())) {
                    each.fail(view, breakage);
                }
            } else if (each.givesUpAt(published)) {
                each.fail(view, breakage);
            }
        }
        suspects = blank;
        lookAgain();
    }

    private boolean isPinnedAndFrozen(Waiting read) {
        return read.moment != null && cluster.catalog().replacements().isFrozen(read.view.id());
    }

    private ViewDef present(ViewDef view) {
        return cluster.catalog().successor(view).orElse(view);
    }

    private @Nullable String breakage(ViewDef view) {
        return cluster.controller().breakage(view.id());
    }
}
