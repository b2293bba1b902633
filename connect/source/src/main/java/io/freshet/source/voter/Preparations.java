package io.freshet.source.voter;

import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.source.BigTransaction;
import io.freshet.source.Prepare;
import io.freshet.source.SourceProbe;
import io.freshet.source.execute.Workspace;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells the controller of the big transactions that views should compute ahead, and holds their seals while it asks for that. Nothing
 * but time depends on a hold, so each runs out by itself.
 */
final class Preparations {
    private static final Duration PERIOD = Duration.ofMillis(100);

    /** The controller has so long to answer the first report of a transaction. */
    private static final Duration FIRST_DELAY = Duration.ofSeconds(1);

    private static final Duration LONGEST_WAIT = Duration.ofSeconds(60);

    /** A seal may wait longer by so many times what logging its pieces took. */
    private static final int WAITS_PER_LOGGING = 10;

    private final Env env;
    private final long leastRows;
    private final Set<Consumer<List<BigTransaction>>> watchers = new LinkedHashSet<>();
    private final Map<BigTransaction.Id, Preparation> open = new LinkedHashMap<>();
    private @Nullable Timer ticker;

    /** One transaction's. */
    final class Preparation {
        private final Runnable onFree;
        private long begunNanos = env.nanoTime();
        private BigTransaction state;
        private long deferredUntilNanos = begunNanos + (watchers.isEmpty() ? 0 : FIRST_DELAY.toNanos());
        private long lastNanos;
        private boolean isReleased;

        private Preparation(BigTransaction state, Runnable onFree) {
            this.state = state;
            this.onFree = onFree;
        }

        /** It was begun early, and its pieces start now. */
        void onGrown(List<Long> tables, long rows) {
            state = new BigTransaction(state.id(), tables, rows, 0, state.loggedThrough(), false);
            begunNanos = env.nanoTime();
            if (!watchers.isEmpty()) {
                deferredUntilNanos = Math.max(deferredUntilNanos, begunNanos + FIRST_DELAY.toNanos());
            }
            report();
        }

        /** One more of its entries is committed. */
        void onLogged(long sequence, long bytes, boolean isLast) {
            state = new BigTransaction(
                    state.id(), state.tables(), state.rows(), state.loggedBytes() + bytes, sequence, isLast);
            if (isLast) {
                long now = env.nanoTime();
                lastNanos = now + LONGEST_WAIT.toNanos() + WAITS_PER_LOGGING * (now - begunNanos);
                report();
            }
        }

        /** Whether the seal must wait. Ask only once the last piece is logged. */
        boolean holdsSeal() {
            long now = env.nanoTime();
            return !isReleased && deferredUntilNanos - now > 0 && lastNanos - now > 0;
        }

        void end() {
            open.remove(state.id());
            report();
            if (open.isEmpty()) {
                stop();
            }
        }
    }

    Preparations(Env env) {
        this.env = env;
        this.leastRows = env.config().get(ClusterSetting.SOURCE_PREPARE_ROWS);
    }

    /** Whether views should compute this commit ahead. */
    boolean isWanted(Submission submission, Workspace workspace) {
        boolean asked = switch (Objects.requireNonNullElse(submission.run().prepare(), Prepare.DEFAULT)) {
            case DEFAULT -> workspace.loggedRows() >= leastRows;
            case ON -> workspace.hasWrites();
            case OFF -> false;
        };
        // No view reads a table that is new, and rows that a fence stages are few.
        return asked && workspace.fences().isEmpty();
    }

    /** How many rows make a transaction worth it. */
    long leastRows() {
        return leastRows;
    }

    int count() {
        return open.size();
    }

    /** @param onFree is run whenever the seal may have ceased to be held */
    Preparation begin(BigTransaction.Id id, List<Long> tables, long rows, Runnable onFree) {
        Preparation preparation = new Preparation(new BigTransaction(id, tables, rows, 0, id.start(), false), onFree);
        open.put(id, preparation);
        if (ticker == null) {
            ticker = env.every(PERIOD, this::tick);
        }
        report();
        return preparation;
    }

    /** Reports to the watcher until the result is run. */
    Runnable watch(Consumer<List<BigTransaction>> watcher) {
        watchers.add(watcher);
        report();
        return () -> watchers.remove(watcher);
    }

    void deferSeal(BigTransaction.Id id) {
        Preparation preparation = open.get(id);
        if (preparation != null) {
            preparation.deferredUntilNanos = env.nanoTime() + SourceProbe.SEAL_DELAY.toNanos();
        }
    }

    void release(BigTransaction.Id id) {
        Preparation preparation = open.get(id);
        if (preparation != null) {
            preparation.isReleased = true;
            preparation.onFree.run();
        }
    }

    void stop() {
        if (ticker != null) {
            ticker.cancel();
            ticker = null;
        }
    }

    private void tick() {
        report();
        List.copyOf(open.values()).forEach(preparation -> preparation.onFree.run());
    }

    private void report() {
        List<BigTransaction> all =
                open.values().stream().map(preparation -> preparation.state).toList();
        watchers.forEach(watcher -> watcher.accept(all));
    }
}
