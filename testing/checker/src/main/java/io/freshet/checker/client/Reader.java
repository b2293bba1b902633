package io.freshet.checker.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Judge;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.ReportedLag;
import io.freshet.checker.judge.Sighting;
import io.freshet.checker.measure.Meter;
import io.freshet.checker.model.Books;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.View;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** Reads random views in one way. It stays with its gateway through any failure, to see what a cut-off one says. */
final class Reader extends Client {
    private static final Duration SILENCE = Duration.ofSeconds(4);
    private static final int STALLED_MILLIS = 2000;

    /** The ways to read. */
    enum Style {
        SELECT,
        HTTP,
        MIN_FRONTIER,
        READ_ONLY_TRANSACTION,
        CATALOG
    }

    private final Style style;
    private final Judge judge;
    private final SplittableRandom random;

    Reader(Context context, Style style, int home, SplittableRandom random) {
        super(context, "reader-" + style, home, SILENCE);
        this.style = style;
        this.judge = context.judge();
        this.random = random;
    }

    @Override
    void takeTurn() {
        Pause.millis(random.nextInt(style == Style.CATALOG ? 1000 : 60));
        try {
            switch (style) {
                case SELECT -> select(anyView());
                case HTTP -> get(anyView());
                case MIN_FRONTIER -> readAcknowledged(anyView());
                case READ_ONLY_TRANSACTION -> readAtOneMoment();
                case CATALOG -> readCatalog();
            }
        } catch (SQLException | IOException e) {
            failed(e);
            disconnect();
        }
    }

    /** Reads a view, or one branch of it, on a client's connection. */
    static Sighting read(Client client, View view, @Nullable Integer branch) throws SQLException {
        Connection connection = client.connection();
        Rows rows = query(connection, selectAll(view, branch));
        return new Sighting(client.label(), view, branch, reported(connection, "freshet.frontier"), rows);
    }

    private void select(View view) throws SQLException {
        Frontier published = judge.published(view);
        judge.saw(readWithLag(view), Promise.FORWARD, published);
    }

    private Sighting readWithLag(View view) throws SQLException {
        Integer branch = anyBranch();
        try (Statement sql = connection().createStatement()) {
            long askedAt = System.nanoTime();
            Rows rows = Rows.of(sql.executeQuery(selectAll(view, branch)));
            Sighting sighting = new Sighting(label(), view, branch, reported(connection(), "freshet.frontier"), rows);
            long lag = Long.parseLong(
                    String.valueOf(connection().unwrap(PGConnection.class).getParameterStatus("freshet.lag_ms")));
            told(ReportedLag.Route.SETTING, view, sighting.frontier(), lag, askedAt);
            // In a transaction, or after a wait, the frontier can be old though the view is not.
            if (style == Style.SELECT && lag > 2 * STALLED_MILLIS) {
                context.verdict()
                        .check(
                                Promise.SAYS_WHY,
                                sql.getWarnings() != null,
                                () -> sighting + ", " + lag + " ms behind, with no notice");
            }
            return sighting;
        }
    }

    private static String selectAll(View view, @Nullable Integer branch) {
        return "SELECT * FROM " + view.name() + (branch == null ? "" : " WHERE branch = " + branch);
    }

    private void get(View view) throws SQLException, IOException {
        Frontier published = judge.published(view);
        Integer branch = anyBranch();
        String path = "/views/" + view.name() + (branch == null ? "" : "?branch=" + branch);
        long askedAt = System.nanoTime();
        try (InputStream body = Http.body(gateway().request(path, SILENCE))) {
            JsonNode answer = Http.JSON.readTree(body);
            Rows.Builder rows = new Rows.Builder();
            answer.path("rows").forEach(row -> rows.add(Http.rowText(row), 1));
            Frontier frontier = Frontier.parse(answer.path("frontier").asText());
            judge.saw(new Sighting(label(), view, branch, frontier, rows.build()), Promise.FORWARD, published);
            told(
                    ReportedLag.Route.HTTP_READ,
                    view,
                    frontier,
                    answer.path("lag_ms").asLong(),
                    askedAt);
        }
    }

    private void readAcknowledged(View view) throws SQLException {
        Frontier acknowledged = judge.acknowledged();
        execute("SET freshet.min_frontier = '" + acknowledged + "'");
        judge.saw(readWithLag(view), Promise.MIN_FRONTIER, acknowledged);
    }

    /** Reads three views and a table. The first view's frontier is part of the moment, and the others must agree. */
    private void readAtOneMoment() throws SQLException {
        Frontier least = judge.published().join(judge.acknowledged());
        execute("BEGIN READ ONLY");
        List<View> views = List.of(anyView(), anyView(), anyView());
        Frontier moment = Frontier.EMPTY;
        for (View view : views) {
            Sighting sighting = readWithLag(view);
            Frontier earlier = moment;
            context.verdict()
                    .check(
                            Promise.ONE_MOMENT,
                            sighting.frontier().covers(earlier) && earlier.covers(sighting.frontier()),
                            () -> sighting + " in a transaction that had read at " + earlier);
            judge.saw(sighting, Promise.ONE_MOMENT, least);
            moment = moment.join(sighting.frontier());
            Pause.millis(random.nextInt(40));
        }
        View table = View.table(views.getFirst().sources().getLast());
        Rows rows = query(connection(), table.query());
        judge.saw(
                new Sighting(label(), table, null, moment.restrict(table.sources()), rows), Promise.ONE_MOMENT, least);
        execute("COMMIT");
    }

    /** The catalog must answer during a stall, so its frontiers may be old. But they must be real, and published. */
    private void readCatalog() throws SQLException {
        long askedAt = System.nanoTime();
        try (Statement sql = connection().createStatement();
                ResultSet row = sql.executeQuery("SELECT name, frontier, lag_ms, waiting_for FROM freshet.views")) {
            int listed = 0;
            while (row.next()) {
                for (View view : View.STANDING) {
                    if (view.name().equals(row.getString(1))) {
                        listed++;
                        noteEntry(view, row.getString(2), row.getLong(3), row.getString(4), askedAt);
                    }
                }
            }
            int count = listed;
            context.verdict()
                    .check(
                            Promise.CATALOG,
                            count == View.STANDING.size(),
                            () -> label() + " found only " + count + " of the checker's views in freshet.views");
        }
    }

    private void noteEntry(
            View view, @Nullable String frontier, long lagMillis, @Nullable String waitingFor, long askedAt) {
        if (frontier != null && !frontier.isEmpty()) {
            judge.saw(
                    new Sighting(label(), view, null, Frontier.parse(frontier), null), Promise.CATALOG, Frontier.EMPTY);
            told(ReportedLag.Route.CATALOG, view, Frontier.parse(frontier), lagMillis, askedAt);
        }
        if (lagMillis > STALLED_MILLIS && waitingFor != null) {
            context.meter().toldWhy(Meter.Route.CATALOG, waitingFor);
        }
    }

    static Rows query(Connection connection, String query) throws SQLException {
        try (Statement sql = connection.createStatement();
                ResultSet result = sql.executeQuery(query)) {
            return Rows.of(result);
        }
    }

    private View anyView() {
        return View.STANDING.get(random.nextInt(View.STANDING.size()));
    }

    private @Nullable Integer anyBranch() {
        return random.nextBoolean() ? null : random.nextInt(Books.BRANCHES);
    }
}
