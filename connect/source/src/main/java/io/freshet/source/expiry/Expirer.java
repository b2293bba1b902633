package io.freshet.source.expiry;

import io.freshet.catalog.ExpiryRule;
import io.freshet.source.ExpiryOrder;
import io.freshet.source.state.Database;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the rows that the controller's latest {@link ExpiryOrder} lets go, a commit's worth at a time and each table in its turn. */
public final class Expirer {
    /** For an index or for costly rows. Big transactions that follow each other leave the index whole only briefly. */
    private static final Duration POLL = Duration.ofMillis(2);

    private final Database database;
    private final Runnable onIndexStarted;
    private final Executor pool;
    private final MeterRegistry metrics;

    private Map<Long, TableExpiry> byTable = new LinkedHashMap<>();
    /** Those that may have rows to let go. */
    private final Set<TableExpiry> due = new LinkedHashSet<>();

    private boolean isWaiting;

    /**
     * One commit: deletes, and what they add to rollups. All of it must be made, from the old rows that it has, or none.
     *
     * @param onMade counts it, and lets its table go on
     */
    @SuppressWarnings("ArrayRecordComponent") // None is compared.
    public record Step(ExpiryRule rule, byte[] changes, Runnable onMade) {}

    /** @param pool computes what is too costly for the loop */
    public Expirer(Database database, Runnable onIndexStarted, Executor pool, MeterRegistry metrics) {
        this.database = database;
        this.onIndexStarted = onIndexStarted;
        this.pool = pool;
        this.metrics = metrics;
    }

    public void take(ExpiryOrder order) {
        Map<Long, TableExpiry> before = byTable;
        byTable = new LinkedHashMap<>();
        for (ExpiryRule rule : order.rules()) {
            TableExpiry known = before.remove(rule.table().id());
            if (known != null && !known.rule().equals(rule)) {
                known.close(known.rule().expiry().column() != rule.expiry().column());
                known = null;
            }
            TableExpiry table = known == null
                    ? new TableExpiry(rule, order.unixMicros(), database, onIndexStarted, pool, metrics)
                    : known;
            table.advanceTo(order.unixMicros());
            byTable.put(rule.table().id(), table);
        }
        before.values().forEach(table -> table.close(true));
        due.retainAll(Set.copyOf(byTable.values()));
        due.addAll(byTable.values());
    }

    /** Whether {@link #next} may find anything before the next order. */
    public boolean hasMore() {
        return !due.isEmpty();
    }

    /**
     * Looks at up to about so many rows of the next table that is allowed. If the step is not made, its table waits for a later order.
     *
     * @return null if none of them can go
     */
    public @Nullable Step next(int mostRows, Predicate<ExpiryRule> allowed) {
        isWaiting = false;
        Iterator<TableExpiry> first = due.iterator();
        if (!first.hasNext()) {
            return null;
        }
        TableExpiry table = first.next();
        first.remove();
        if (!table.mayHaveWork() || !allowed.test(table.rule())) {
            return null;
        }
        isWaiting = table.isComputing() || !table.isIndexed();
        Step step = isWaiting ? null : table.next(mostRows);
        if (step == null) {
            goOnWith(table);
            return null;
        }
        return new Step(step.rule, step.changes, () -> {
            step.onMade.run();
            goOnWith(table);
        });
    }

    /** How long to wait after {@link #next} has given nothing. */
    public Duration rest() {
        return isWaiting ? POLL : Duration.ZERO;
    }

    private void goOnWith(TableExpiry table) {
        if (table.hasMore() && table.equals(byTable.get(table.rule().table().id()))) {
            due.add(table);
        }
    }

    /** The leadership has ended, and with it every range index. */
    public void close() {
        take(new ExpiryOrder(List.of(), 0));
        database.tables().forEach(table -> table.ranges().clear());
    }
}
