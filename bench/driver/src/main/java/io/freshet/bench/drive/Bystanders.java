package io.freshet.bench.drive;

import io.freshet.bench.data.Column;
import io.freshet.bench.data.Format;
import io.freshet.bench.measure.Clock;
import io.freshet.bench.measure.Durations;
import io.freshet.bench.traffic.Change;
import io.freshet.bench.traffic.Commit;
import io.freshet.bench.traffic.Traffic;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Clients that commit to a big statement's source while it runs, each one kind of transaction over and over. They show whether
 * freshness was bought by holding commits back.
 */
public final class Bystanders {
    private static final int MANY_ROWS = 3000;
    private static final Duration SHORT_PAUSE = Duration.ofMillis(100);
    private static final Duration LONG_PAUSE = Duration.ofMillis(500);
    private static final Duration LAST_COMMIT_LIMIT = Duration.ofMinutes(3);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(10);
    private static final Set<String> TRY_AGAIN = Set.of("40001", "57P03");
    private static final Pattern PARAMETER = Pattern.compile("\\$(\\d+)");

    /** Sends one transaction, and returns the nanoseconds until its acknowledgement. */
    private interface Kind {
        long commit(Connection connection) throws SQLException;
    }

    private interface Attempt {
        void send() throws SQLException;
    }

    private final Run run;
    private final Writers writers;
    private final Gateways gateways;
    private final SequencedMap<String, Durations> times = new LinkedHashMap<>();
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean stopping;

    /** They start at once. */
    public Bystanders(Run run, Writers writers, Gateways gateways, Traffic traffic, BigWriter big) {
        this.run = run;
        this.writers = writers;
        this.gateways = gateways;
        start("other_table_1_row", SHORT_PAUSE, statements(1, traffic::openIncidents));
        start("other_table_10_statements", SHORT_PAUSE, statements(10, traffic::openIncidents));
        start("other_table_3000_rows", LONG_PAUSE, oneInsert(traffic::openIncidents));
        start("same_table_1_row", SHORT_PAUSE, statements(1, traffic::moveEtas));
        start("same_table_10_statements", SHORT_PAUSE, statements(10, traffic::moveEtas));
        start("same_table_3000_rows", LONG_PAUSE, oneInsert(traffic::bookShipments));
        start("conflicting_1_row", LONG_PAUSE, connection -> {
            long began = Clock.now();
            while (!succeeds(() -> big.deleteOne(connection))) {
                run.supervisor().sleep(RETRY_PAUSE);
            }
            return Clock.now() - began;
        });
    }

    /** Drops the times so far, which include those of cold code. */
    public void forgetTimes() {
        times.values().forEach(Durations::clear);
    }

    /** Waits for the commits that are under way, and gives the times of each kind. */
    public SequencedMap<String, Durations.Summary> finish() {
        stopping = true;
        run.supervisor()
                .await(
                        () -> threads.stream().noneMatch(Thread::isAlive),
                        LAST_COMMIT_LIMIT,
                        () -> "a commit beside the big statement has no answer");
        SequencedMap<String, Durations.Summary> summaries = new LinkedHashMap<>();
        times.forEach((name, durations) -> summaries.put(name, durations.summary()));
        return summaries;
    }

    private void start(String name, Duration pause, Kind kind) {
        Durations durations = new Durations();
        times.put(name, durations);
        threads.add(Thread.ofPlatform()
                .name("bystander")
                .daemon()
                .start(run.supervisor().watched(() -> {
                    try (Connection connection = gateways.pick(0).connect()) {
                        while (!stopping) {
                            durations.add(name, kind.commit(connection));
                            run.supervisor().sleep(pause);
                        }
                    } catch (SQLException e) {
                        run.supervisor().fail("a commit of the kind " + name + " failed: " + e.getMessage());
                    }
                })));
    }

    /** Several statements are a block, and each waits for the answer to the one before. */
    private Kind statements(int count, IntFunction<Commit> draw) {
        return connection -> {
            List<Commit> pieces = writers.draw(count, draw);
            List<String> sql = changes(pieces).stream().map(Bystanders::sql).collect(Collectors.toList());
            if (count > 1) {
                sql.addFirst("BEGIN");
                sql.addLast("COMMIT");
            }
            return send(connection, sql, pieces);
        };
    }

    private Kind oneInsert(IntFunction<Commit> draw) {
        return connection -> {
            List<Commit> pieces = writers.draw(MANY_ROWS, draw);
            List<Change> inserts = changes(pieces);
            String values = inserts.stream()
                    .map(insert -> insert.table().columns().stream()
                            .map(column -> literal(insert, column))
                            .collect(Collectors.joining(", ", "(", ")")))
                    .collect(Collectors.joining(", "));
            String table = inserts.getFirst().table().qualifiedName();
            return send(connection, List.of("INSERT INTO " + table + " VALUES " + values), pieces);
        };
    }

    /** The time includes any repeats after a refusal. */
    private long send(Connection connection, List<String> statements, List<Commit> pieces) throws SQLException {
        long began = Clock.now();
        try (Statement sql = connection.createStatement()) {
            while (!succeeds(() -> execute(sql, statements, changes(pieces).size()))) {
                sql.execute("ROLLBACK");
                run.supervisor().sleep(RETRY_PAUSE);
            }
        }
        long took = Clock.now() - began;
        writers.savedElsewhere(pieces, Setup.lastCommit(connection));
        return took;
    }

    private void execute(Statement sql, List<String> statements, int rows) throws SQLException {
        int changed = 0;
        for (String statement : statements) {
            changed += sql.executeUpdate(statement);
        }
        if (changed != rows) {
            run.findings().wrong("a transaction of " + rows + " rows beside a big statement changed " + changed);
        }
    }

    private static boolean succeeds(Attempt attempt) throws SQLException {
        try {
            attempt.send();
            return true;
        } catch (SQLException e) {
            if (!TRY_AGAIN.contains(e.getSQLState())) {
                throw e;
            }
            return false;
        }
    }

    private static List<Change> changes(List<Commit> pieces) {
        return pieces.stream().flatMap(piece -> piece.changes().stream()).toList();
    }

    private static String sql(Change change) {
        List<Column> parameters = change.statement().parameters();
        return PARAMETER
                .matcher(change.statement().sql())
                .replaceAll(number -> literal(change, parameters.get(Integer.parseInt(number.group(1)) - 1)));
    }

    /** No value of the workload has a quote. */
    private static String literal(Change change, Column column) {
        int value = change.row()[column.index()];
        if (value == Format.NULL) {
            return "NULL";
        }
        StringBuilder text = new StringBuilder("'");
        column.format().append(value, text);
        return text.append('\'').toString();
    }
}
