package io.freshet.checker.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.Frontier;
import java.sql.SQLException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * Makes steps that are streamed: each of its transactions loads many parcels and then their crates, and its views have every parcel with
 * its crate. So a subscriber must get all of a load at one frontier, each row once, and never a parcel without a crate. The first loads
 * show how long such a step takes, and the point at which to strike is a third of the way through the last.
 */
public final class StreamedLoader extends Errand {
    private static final int LOADS = 3;
    private static final int ROWS = 400_000;

    /** The last load may be far quicker than the first ones, which ran cold code. */
    private static final int LATEST_BLOW_MILLIS = 200;

    /** Enough that every shard and gateway has some. */
    private static final int VIEWS = 10;

    private final String source;
    private final String prefix = uniqueName(BulkLoader.PREFIX);
    private final List<Watcher> watchers;
    private final List<Long> positions = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Boolean> ready = new CompletableFuture<>();
    private final CompletableFuture<Boolean> aimed = new CompletableFuture<>();

    public StreamedLoader(Context context, String source) {
        super(context, "streamed-loader", Duration.ofSeconds(60));
        this.source = source;
        this.watchers = IntStream.range(0, VIEWS)
                .mapToObj(view -> new Watcher(context, view))
                .toList();
    }

    /** Waits until only the last load is left, which follows {@link #goOn}, and gives one of the views. */
    public String awaitReady() {
        ready.completeOnTimeout(false, 3, TimeUnit.MINUTES).join();
        return watchers.getFirst().view;
    }

    public void goOn() {
        aimed.complete(true);
    }

    /** Whether the last load is committed, and no subscriber has had any of it. */
    public boolean isMidStep() {
        return positions.size() == LOADS
                && watchers.stream().allMatch(watcher -> watcher.highestId <= (LOADS - 1) * ROWS);
    }

    @Override
    void takeTurn() throws SQLException {
        stop();
        persistIn("CREATE TABLE IF NOT EXISTS %s.%s_parcels (id int PRIMARY KEY, crate int, bin int)"
                .formatted(source, prefix));
        persistIn("CREATE TABLE IF NOT EXISTS %s.%s_crates (id int PRIMARY KEY)".formatted(source, prefix));
        for (Watcher watcher : watchers) {
            persistIn("""
                    CREATE MATERIALIZED VIEW IF NOT EXISTS %3$s AS SELECT p.id, c.id AS crate
                    FROM %1$s.%2$s_parcels p LEFT JOIN %1$s.%2$s_crates c ON c.id = p.crate WHERE p.bin = %4$d""".formatted(source, prefix, watcher.view, watcher.bin));
        }
        watchers.forEach(watcher -> awaitSettled(watcher.view));
        watchers.forEach(Client::start);
        try {
            loadAll();
        } finally {
            ready.complete(false);
            reachedMidway();
            watchers.forEach(Client::stop);
            watchers.forEach(watcher -> watcher.await(Duration.ofSeconds(10)));
            watchers.forEach(watcher -> persistIn("DROP MATERIALIZED VIEW IF EXISTS " + watcher.view));
        }
        watchers.forEach(Watcher::judge);
    }

    private void loadAll() throws SQLException {
        long stepNanos = Long.MAX_VALUE;
        for (int load = 1; load <= LOADS; load++) {
            if (load == LOADS) {
                watchers.forEach(watcher -> awaitSettled(watcher.view));
                ready.complete(true);
                aimed.completeOnTimeout(false, 1, TimeUnit.MINUTES).join();
            }
            execute("""
                    INSERT INTO %1$s.%2$s_parcels SELECT id, -id, id %% %5$d FROM generate_series(%3$d, %4$d) id;
                    INSERT INTO %1$s.%2$s_crates SELECT -id FROM generate_series(%3$d, %4$d) id""".formatted(source, prefix, (load - 1) * ROWS + 1, load * ROWS, VIEWS));
            long committed = System.nanoTime();
            long position = reported(connection(), "freshet.last_commit").at(source);
            positions.add(position);
            if (load == LOADS) {
                Pause.millis(Math.min(stepNanos / 3_000_000, LATEST_BLOW_MILLIS));
                reachedMidway();
            }
            int before = (load - 1) * ROWS;
            while (watchers.stream().allMatch(watcher -> watcher.highestId <= before)) {
                Pause.millis(5);
            }
            stepNanos = Math.min(stepNanos, System.nanoTime() - committed);
            while (watchers.stream().anyMatch(watcher -> watcher.counts.ceilingKey(position) == null)) {
                Pause.millis(20);
            }
            context.verdict()
                    .announce("subscribers had load %d after %d ms"
                            .formatted(load, (System.nanoTime() - committed) / 1_000_000));
        }
    }

    /** Subscribes to one view, and resumes on the next gateway after any failure. */
    private final class Watcher extends Client {
        final int bin;
        final String view;

        /** How many rows it had at each position. */
        final NavigableMap<Long, Integer> counts = new ConcurrentSkipListMap<>();

        volatile int highestId;
        private final BitSet rows = new BitSet();
        private @Nullable String frontier;

        Watcher(Context context, int bin) {
            super(context, "streamed-watcher", bin, Duration.ofSeconds(4));
            this.bin = bin;
            this.view = prefix + "_" + bin;
        }

        @Override
        void takeTurn() throws SQLException {
            try {
                follow(connection()
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyOut("COPY (SUBSCRIBE " + view + (frontier == null ? "" : " AFTER '" + frontier + "'")
                                + ") TO STDOUT"));
            } catch (SQLException e) {
                if (!stateOf(e).equals("72000")) {
                    throw e;
                }
                // A small store keeps no step of this size.
                frontier = null;
                rows.clear();
            } finally {
                disconnect();
            }
        }

        private void follow(CopyOut lines) throws SQLException {
            BitSet added = new BitSet();
            for (byte[] line = lines.readFromCopy(); line != null && !isStopping(); line = lines.readFromCopy()) {
                String text = new String(line, UTF_8).strip();
                String[] fields = text.split("\t", -1);
                if (fields[1].equals("0")) {
                    rows.or(added);
                    added.clear();
                    frontier = fields[0];
                    counts.put(Frontier.parse(frontier).at(source), rows.cardinality());
                    continue;
                }
                int id = Integer.parseInt(fields[2]);
                if (!fields[1].equals("1")
                        || !fields[3].equals("-" + id)
                        || id % VIEWS != bin
                        || rows.get(id)
                        || added.get(id)) {
                    context.verdict().broken(Promise.EXACT, view + " sent a line that no step has: " + text);
                }
                added.set(id);
                highestId = Math.max(added.length(), rows.length()) - 1;
            }
        }

        void judge() {
            counts.forEach((position, count) -> context.verdict()
                    .check(
                            Promise.ATOMIC,
                            count
                                    == positions.stream()
                                                    .filter(load -> load <= position)
                                                    .count()
                                            * ROWS
                                            / VIEWS,
                            () -> "%s had %d rows at %d, with loads at %s"
                                    .formatted(view, count, position, positions)));
        }
    }
}
