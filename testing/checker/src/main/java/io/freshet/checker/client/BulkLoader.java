package io.freshet.checker.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.Rows;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Loads a new table in one transaction and truncates it in another, while a view of its totals is watched. */
public final class BulkLoader extends Errand {
    static final String PREFIX = "bulk";

    private static final int ROWS_PER_MESSAGE = 10_000;
    private static final Rows EMPTY = new Rows(Map.of("0\t0", 1L));

    private final String source;
    private final int rows;
    private final boolean isMidwayAtCommit;
    private final String view = uniqueName(PREFIX);
    private final String table;
    private final Rows full;
    /** What the view showed, by the source's position. */
    private final NavigableMap<Long, Rows> seen = new ConcurrentSkipListMap<>();

    /** The point at which to strike is either the commit, or half way through the rows. */
    public BulkLoader(Context context, String source, int rows, boolean isMidwayAtCommit) {
        super(context, "bulk-loader", Duration.ofSeconds(60));
        this.source = source;
        this.rows = rows;
        this.isMidwayAtCommit = isMidwayAtCommit;
        this.table = source + "." + view;
        this.full = new Rows(Map.of(rows + "\t" + (long) rows * (rows + 1) / 2, 1L));
    }

    @Override
    void takeTurn() {
        stop();
        persistIn("CREATE TABLE IF NOT EXISTS " + table + " (id bigint PRIMARY KEY, bin integer, note text)");
        persistIn("CREATE MATERIALIZED VIEW IF NOT EXISTS %s AS SELECT count(*), coalesce(sum(id), 0) FROM %s"
                .formatted(view, table));
        persist(() -> look(this));
        Client watcher = watcher();
        watcher.start();
        OptionalLong loaded = load();
        loaded.ifPresent(this::awaitView);
        long truncated = persist(() -> {
            // The insert makes sure that there is a change, and so a position.
            execute("INSERT INTO %1$s VALUES (0); TRUNCATE %1$s".formatted(table));
            return lastCommit();
        });
        awaitView(truncated);
        watcher.stop();
        watcher.await(Duration.ofSeconds(10));
        judge(loaded, truncated);
        persistIn("DROP MATERIALIZED VIEW IF EXISTS " + view);
    }

    private OptionalLong load() {
        long start = System.nanoTime();
        try {
            CopyIn copy = connection().unwrap(PGConnection.class).getCopyAPI().copyIn("COPY " + table + " FROM STDIN");
            for (int done = 0; done < rows; done += ROWS_PER_MESSAGE) {
                byte[] lines = lines(done + 1, Math.min(rows, done + ROWS_PER_MESSAGE));
                copy.writeToCopy(lines, 0, lines.length);
                if (!isMidwayAtCommit && done >= rows / 2) {
                    reachedMidway();
                }
            }
            reachedMidway();
            copy.endCopy();
            context.verdict()
                    .announce("committed %,d rows in %d ms".formatted(rows, (System.nanoTime() - start) / 1_000_000));
            return OptionalLong.of(lastCommit());
        } catch (SQLException e) {
            reachedMidway();
            failed(e);
            context.verdict().announce("the load failed with " + stateOf(e) + " " + e.getMessage());
            moveOn();
            return OptionalLong.empty();
        }
    }

    /** Whether every row was committed, and seen in the view. */
    public boolean wasSeenWhole() {
        return seen.containsValue(full);
    }

    private static byte[] lines(int first, int last) {
        StringBuilder lines = new StringBuilder();
        for (int id = first; id <= last; id++) {
            lines.append(id)
                    .append('\t')
                    .append(id % 1000)
                    .append("\tparcel ")
                    .append(id)
                    .append('\n');
        }
        return lines.toString().getBytes(UTF_8);
    }

    private long lastCommit() throws SQLException {
        return reported(connection(), "freshet.last_commit").at(source);
    }

    private void awaitView(long position) {
        while (persist(() -> look(this)) < position) {
            Pause.millis(50);
        }
    }

    private long look(Client client) throws SQLException {
        Rows totals = Reader.query(client.connection(), "SELECT * FROM " + view);
        long position = reported(client.connection(), "freshet.frontier").at(source);
        Rows before = seen.putIfAbsent(position, totals);
        if (before != null && !before.equals(totals)) {
            context.verdict()
                    .broken(Promise.ATOMIC, "%s at %d had %s, then %s".formatted(view, position, before, totals));
        }
        return position;
    }

    private Client watcher() {
        return new Client(context, "bulk-watcher", 0, Duration.ofSeconds(4)) {
            @Override
            void takeTurn() throws SQLException {
                look(this);
                Pause.millis(10);
            }
        };
    }

    /** If the load's outcome is unknown it may land at any time, but still only as a whole. */
    private void judge(OptionalLong loaded, long truncated) {
        seen.forEach((position, totals) -> {
            boolean isRight = loaded.isEmpty()
                    ? totals.equals(EMPTY) || totals.equals(full)
                    : totals.equals(position >= loaded.getAsLong() && position < truncated ? full : EMPTY);
            context.verdict()
                    .check(
                            Promise.ATOMIC,
                            isRight,
                            () -> "%s had %s at %d, with the load at %s and the TRUNCATE at %d"
                                    .formatted(view, totals, position, loaded, truncated));
        });
    }
}
