package io.freshet.bench.scaleout;

import io.freshet.bench.drive.BenchException;
import io.freshet.bench.drive.Progress;
import io.freshet.bench.measure.Clock;
import io.freshet.bench.measure.Insides;
import io.freshet.bench.scenario.Cluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;

/**
 * Times the workers of one cluster on {@link Quotes}. No source commits as fast as many workers compute, so the changes
 * come as one transaction, and the clock runs from its acknowledgement until a read of the view has it.
 */
public final class HotJoin {
    /** The source that the cluster must have. */
    public static final String SOURCE = "freight";

    private static final int ROWS_A_COPY = 100_000;
    private static final int ROWS_A_SMALL_UPDATE = 1000;
    private static final int SMALL_UPDATES_A_READ = 20;

    /** One timed transaction. */
    public record Round(double changesPerSecond, double busiestToMean) {}

    private final Cluster cluster;
    private final Quotes quotes;
    private final PrintWriter out;

    public HotJoin(Cluster cluster, long seed, int shipments, PrintWriter out) {
        this.cluster = cluster;
        this.quotes = new Quotes(seed, shipments);
        this.out = out;
    }

    /** The warm-up is a stream of small changes, in which the cluster can find the hot keys by itself. */
    public List<Round> run(Duration warmUp, int rounds) throws SQLException, IOException {
        try (Connection connection = cluster.gateways().firstEntry().getValue().connect();
                Statement sql = connection.createStatement()) {
            Progress loading = new Progress(
                    out, "Loading %,d rows and filling the view", (long) quotes.shipments() + Quotes.rates());
            sql.execute(Quotes.TABLES);
            copy(connection, Quotes.RATES, Quotes.rates(), quotes::rateLine);
            copy(connection, Quotes.SHIPMENTS, quotes.shipments(), quotes::shipmentLine);
            sql.execute(Quotes.VIEW);
            check(readOwnWrites(sql));
            loading.finish();
            warmUp(sql, warmUp);
            timeOneRound(sql); // Big steps take paths that the small ones have left uncompiled.
            List<Round> results = new ArrayList<>();
            while (results.size() < rounds) {
                results.add(timeOneRound(sql));
                out.printf("%,.0f changes a second%n", results.getLast().changesPerSecond());
            }
            return results;
        }
    }

    private void warmUp(Statement sql, Duration length) throws SQLException {
        Progress progress = new Progress(out, "Warming up for %,d s", length.toSeconds());
        long start = Clock.now();
        while (Clock.secondsSince(start) < length.toSeconds() || !isSettled(sql)) {
            for (int update = 0; update < SMALL_UPDATES_A_READ; update++) {
                sql.execute(quotes.reweighSome(ROWS_A_SMALL_UPDATE));
            }
            readOwnWrites(sql);
        }
        progress.finish();
    }

    private Round timeOneRound(Statement sql) throws SQLException {
        sql.execute("BEGIN; " + quotes.reweighAll());
        Supplier<Insides> counted = cluster.insides();
        var _ = counted.get();
        sql.execute("COMMIT");
        long acknowledged = Clock.now();
        Map<Integer, Quotes.Totals> rows = readOwnWrites(sql);
        Round round = new Round(
                (double) quotes.shipments() * Clock.SECOND / (Clock.now() - acknowledged),
                counted.get().workers().busiestToMean());
        check(rows);
        return round;
    }

    private void check(Map<Integer, Quotes.Totals> rows) {
        if (!rows.equals(quotes.recompute())) {
            throw new BenchException("the view differs from its recomputation, so the run has no figures");
        }
    }

    private static Map<Integer, Quotes.Totals> readOwnWrites(Statement sql) throws SQLException {
        String commit = sql.getConnection().unwrap(PGConnection.class).getParameterStatus("freshet.last_commit");
        sql.execute("SET freshet.min_frontier = '" + commit + "'");
        Map<Integer, Quotes.Totals> rows = new TreeMap<>();
        try (ResultSet row = sql.executeQuery("SELECT carrier_id, offers, cents FROM quotes")) {
            while (row.next()) {
                rows.put(row.getInt(1), new Quotes.Totals(row.getLong(2), row.getLong(3)));
            }
        }
        return rows;
    }

    private static boolean isSettled(Statement sql) throws SQLException {
        try (ResultSet view = sql.executeQuery("SELECT settled FROM freshet.views")) {
            return view.next() && view.getBoolean(1);
        }
    }

    private static void copy(Connection connection, String table, int rows, IntFunction<String> line)
            throws SQLException, IOException {
        for (int from = 0; from < rows; from += ROWS_A_COPY) {
            String lines = IntStream.range(from, Math.min(rows, from + ROWS_A_COPY))
                    .mapToObj(line)
                    .collect(Collectors.joining());
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY " + table + " FROM STDIN", new StringReader(lines));
        }
    }
}
