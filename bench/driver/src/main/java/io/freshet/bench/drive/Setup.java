package io.freshet.bench.drive;

import io.freshet.bench.data.Copy;
import io.freshet.bench.data.Dataset;
import io.freshet.bench.data.Firm;
import io.freshet.bench.data.Rows;
import io.freshet.bench.data.Table;
import io.freshet.bench.data.Workload;
import io.freshet.bench.measure.Clock;
import io.freshet.bench.verify.History;
import io.freshet.core.Frontier;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** Creates a workload's tables, loads their rows, and creates and fills its views. */
public final class Setup {
    private static final int ROWS_PER_COPY = 50_000;

    /** Only for a fill that hangs: one of a hundred million rows on disk can take a quarter of an hour. */
    private static final Duration FILL_LIMIT = Duration.ofHours(1);

    private record Piece(Rows rows, int from, int to) {}

    private final Gateways gateways;
    private final Supervisor supervisor;
    private final Copy copy;

    public Setup(Gateways gateways, Supervisor supervisor, Copy copy) {
        this.copy = copy;
        this.gateways = gateways;
        this.supervisor = supervisor;
    }

    /** Returns the sources' positions after the load. */
    public Frontier load(Dataset data, @Nullable History history, Progress progress) throws SQLException {
        Primaries primaries = gateways.primaries();
        if (primaries == null) {
            createTables(data.workload());
            return copyRows(data, history, progress);
        }
        primaries.createTables(data.workload());
        copyRows(data, history, progress);
        return primaries.follow(gateways.pick(0));
    }

    private void createTables(Workload workload) throws SQLException {
        try (Connection connection = gateways.pick(0).connect();
                Statement sql = connection.createStatement()) {
            for (String table : workload.createTables()) {
                sql.execute(copy.sql(table));
            }
        }
    }

    private Frontier copyRows(Dataset data, @Nullable History history, Progress progress) {
        Primaries primaries = gateways.primaries();
        return Parallel.map(pieces(data), Parallel.clientThreads(), (turn, piece) -> {
                    Table table = piece.rows().table();
                    String lines = piece.rows().copyText(piece.from(), piece.to(), copy);
                    if (history != null) {
                        history.loaded(table, lines);
                    }
                    Frontier position = Frontier.EMPTY;
                    if (primaries == null) {
                        try (Connection connection = gateways.pick(turn).connect()) {
                            position = copy(connection, copy.table(table), lines);
                        }
                    } else {
                        primaries.of(table.source()).load(table, lines);
                    }
                    progress.busyWith(table.qualifiedName());
                    progress.advance(piece.to() - piece.from());
                    return position;
                })
                .stream()
                .reduce(Frontier.EMPTY, Frontier::join);
    }

    /** Once every copy of a firm has its tables, the first makes their unions. */
    public void createUnions() throws SQLException {
        try (Connection connection = gateways.pick(0).connect();
                Statement sql = connection.createStatement()) {
            for (Workload.View union : Firm.unions(copy.all())) {
                sql.execute("CREATE VIEW " + union.name() + " AS " + union.query());
            }
        }
    }

    /** Creates the views in one transaction, and returns when all hold the load and have their standbys. */
    public void fillViews(List<Workload.View> views, Frontier loaded, Progress progress) throws SQLException {
        try (Connection connection = gateways.pick(copy.number() - 1).connect();
                Statement sql = connection.createStatement()) {
            connection.setAutoCommit(false);
            for (Workload.View view : views) {
                sql.execute(view.createStatement());
            }
            connection.setAutoCommit(true);
            long deadline = Clock.now() + FILL_LIMIT.toNanos();
            Set<String> names = views.stream().map(Workload.View::name).collect(Collectors.toSet());
            for (List<String> waiting = unfilled(sql, names, loaded, progress);
                    !waiting.isEmpty();
                    waiting = unfilled(sql, names, loaded, progress)) {
                if (Clock.now() > deadline) {
                    throw new BenchException(waiting.size() + " views never filled, such as " + waiting.getFirst());
                }
                progress.set(views.size() - waiting.size());
                supervisor.sleep(Duration.ofMillis(200));
            }
        }
    }

    /** Copies lines into a table in one transaction, and returns its position. */
    static Frontier copy(Connection connection, String table, String lines) throws SQLException, IOException {
        PGConnection postgres = connection.unwrap(PGConnection.class);
        postgres.getCopyAPI()
                .copyIn(
                        "COPY " + table + " FROM STDIN",
                        new ByteArrayInputStream(lines.getBytes(StandardCharsets.UTF_8)));
        return lastCommit(connection);
    }

    static Frontier lastCommit(Connection connection) throws SQLException {
        return Frontier.parse(Objects.requireNonNullElse(
                        connection.unwrap(PGConnection.class).getParameterStatus("freshet.last_commit"), ""))
                .withoutLabels();
    }

    /** Those of these views that are still being built, each with what it waits for. */
    private static List<String> unfilled(Statement sql, Set<String> names, Frontier loaded, Progress progress)
            throws SQLException {
        List<String> waiting = new ArrayList<>();
        try (ResultSet view = sql.executeQuery("SELECT name, frontier, settled, waiting_for FROM freshet.views")) {
            while (view.next()) {
                Frontier frontier = Frontier.parse(Objects.requireNonNullElse(view.getString(2), ""))
                        .withoutLabels();
                boolean isFilled = !frontier.sources().isEmpty() && frontier.covers(loaded) && view.getBoolean(3);
                if (!isFilled && names.contains(view.getString(1))) {
                    progress.busyWith(view.getString(1));
                    waiting.add(view.getString(1) + " (" + view.getString(4) + ")");
                }
            }
        }
        return waiting;
    }

    /** The tables take turns, so that all sources load at once. */
    private static List<Piece> pieces(Dataset data) {
        List<Piece> pieces = new ArrayList<>();
        for (int from = 0; from < data.rowCount(); from += ROWS_PER_COPY) {
            for (Table table : data.workload().tables()) {
                Rows rows = data.rows(table);
                if (from < rows.slots()) {
                    pieces.add(new Piece(rows, from, Math.min(rows.slots(), from + ROWS_PER_COPY)));
                }
            }
        }
        return pieces;
    }
}
