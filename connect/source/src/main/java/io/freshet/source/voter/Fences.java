package io.freshet.source.voter;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.execute.Statement;
import io.freshet.source.execute.Workspace;
import io.freshet.source.state.Database;
import io.freshet.source.state.Table;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The tables whose DDL has passed this source, and may or may not have committed in the catalog. Nothing can tell which
 * plans are still valid, so requests on such a table wait for the news. If its gateway brings none, the controller is asked.
 * It is also asked about tentative tables, whose rows are committed ahead of the catalog. No request waits for those,
 * unless their rows are staged.
 */
final class Fences {
    private static final Duration PERIOD = Duration.ofMillis(250);

    /** Asking the controller aborts DDL that has yet to commit, so that is done soon only if somebody waits. */
    private static final Duration AWAITED_PATIENCE = Duration.ofSeconds(2);

    private static final Duration IDLE_PATIENCE = Duration.ofSeconds(20);
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(15);

    /** How many periods a new table's gateway gets, once the rows are committed and the controller is within reach. */
    private static final int TENTATIVE_PERIODS = 20;

    private final Env env;
    private final LongPredicate isCommitting;
    private final Database database;
    private final Runnable onChanged;
    private final Map<Long, Fence> up = new LinkedHashMap<>();
    private final Set<Consumer<TableDef>> watchers = new LinkedHashSet<>();
    private final Timer ticker;

    private final Map<Long, Tentative> tentative = new LinkedHashMap<>();

    private record Tentative(TableDef table, int periods) {}

    /** One table's. */
    final class Fence {
        private final TableDef table;
        private final long raisedNanos = env.nanoTime();
        private @Nullable Long awaitedNanos;

        private Fence(TableDef table) {
            this.table = table;
        }

        /** Notes that a request waits, and returns null. Once requests have waited for too long, it gives their error. */
        @Nullable
        SqlError await() {
            if (awaitedNanos == null) {
                awaitedNanos = env.nanoTime();
            }
            return !isAwaitedFor(LONGEST_WAIT)
                    ? null
                    : new SqlError(
                            SqlState.CANNOT_CONNECT_NOW,
                            "table " + table.qualifiedName()
                                    + " is being altered or dropped, and its source can't learn the outcome",
                            "The table can be used again as soon as the controller reaches the source.");
        }

        /**
         * News passes, and so does DDL where the catalog can choose between it and this one's. Transactions with staged rows take
         * turns. A table that such a transaction has only read may be read.
         */
        private boolean letsPass(Submission submission, @Nullable Workspace kept) {
            long holder = table.notes().joint();
            List<Statement> statements = submission.statementsOn(table.id());
            for (Statement statement : statements) {
                if (statement.announced() != null) {
                    Long own = statement.fencesFor();
                    return own == null || own == holder;
                }
            }
            TableDef own = kept == null ? null : kept.fenceOf(table.id());
            if (own != null) {
                return own.notes().joint() == holder;
            }
            if (table.isTentative() && submission.fencesFor(holder)) {
                return true;
            }
            return holder != 0
                    && table.notes().staged().bytes().length == 0
                    && statements.stream().allMatch(Statement::isRead)
                    && (kept == null || !kept.writes(table.id()));
        }

        private boolean isOverdue() {
            return isAwaitedFor(AWAITED_PATIENCE) || env.nanoTime() - raisedNanos >= IDLE_PATIENCE.toNanos();
        }

        private boolean isAwaitedFor(Duration time) {
            return awaitedNanos != null && env.nanoTime() - awaitedNanos >= time.toNanos();
        }
    }

    /**
     * Starts with the fences that the log has.
     *
     * @param isCommitting whether a long commit to a table is under way
     * @param onChanged lets the requests that wait try again
     */
    Fences(Env env, Database database, LongPredicate isCommitting, Runnable onChanged) {
        this.env = env;
        this.isCommitting = isCommitting;
        this.database = database;
        this.onChanged = onChanged;
        for (Table table : database.tables()) {
            TableDef definition = table.definition();
            if (definition != null) {
                follow(definition);
            }
        }
        this.ticker = env.every(PERIOD, this::tick);
    }

    /** Takes note of a table's latest definition. */
    void follow(TableDef table) {
        Fence fence = up.get(table.id());
        if (database.table(table.id()).isRetired()) {
            lift(table.id());
        } else if (table.isTentative()) {
            tentative.put(table.id(), new Tentative(table, 0));
            if (table.notes().joint() != 0) {
                up.putIfAbsent(table.id(), new Fence(table));
            }
        } else if (!table.isFenced()) {
            lift(table.id());
        } else if (fence == null || fence.table.generation() < table.generation()) {
            tentative.remove(table.id());
            up.put(table.id(), new Fence(table));
        }
    }

    void lift(long table) {
        tentative.remove(table);
        if (up.remove(table) != null) {
            env.execute(onChanged);
        }
    }

    /** A fence that the request must wait for, if there is one. */
    @Nullable
    Fence before(Submission submission, @Nullable Workspace kept) {
        for (Fence fence : up.values()) {
            long table = fence.table.id();
            if ((submission.uses(table) || (kept != null && kept.uses(table))) && !fence.letsPass(submission, kept)) {
                return fence;
            }
        }
        return null;
    }

    boolean isEmpty() {
        return up.isEmpty();
    }

    /** Tells the watcher of each overdue fence, again and again, until the result is run. */
    Runnable watch(Consumer<TableDef> watcher) {
        watchers.add(watcher);
        // It may be a new controller, which the gateways have only now been able to reach.
        tentative.replaceAll((_, waiting) -> new Tentative(waiting.table, 0));
        return () -> watchers.remove(watcher);
    }

    void stop() {
        ticker.cancel();
    }

    private void tick() {
        tentative.replaceAll(
                (id, waiting) -> new Tentative(waiting.table, isCommitting.test(id) ? 0 : waiting.periods + 1));
        for (Tentative waiting : tentative.values()) {
            if (waiting.periods > TENTATIVE_PERIODS) {
                watchers.forEach(watcher -> watcher.accept(waiting.table));
            }
        }
        for (Fence fence : up.values()) {
            if (fence.isOverdue()) {
                watchers.forEach(watcher -> watcher.accept(fence.table));
            }
        }
        if (!up.isEmpty()) {
            onChanged.run();
        }
    }
}
