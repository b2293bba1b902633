package io.freshet.checker.judge;

import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.Table;
import io.freshet.checker.model.View;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** Has DuckDB recompute a view from scratch, at many frontiers in one query. */
final class Oracle implements AutoCloseable {
    private final DuckDBConnection database = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:");
    private final Function<String, Versions> versionsOf;

    Oracle(Function<String, Versions> versionsOf) throws SQLException {
        this.versionsOf = versionsOf;
        execute("SET threads = 1");
    }

    Map<Frontier, Rows> recompute(View view, List<Frontier> frontiers) throws SQLException {
        loadFrontiers(frontiers);
        for (String source : view.sources()) {
            loadVersions(source, frontiers);
        }
        List<Rows.Builder> rows =
                Stream.generate(Rows.Builder::new).limit(frontiers.size()).toList();
        try (Statement sql = database.createStatement();
                ResultSet result = sql.executeQuery(
                        "SELECT frontier.n, v.* FROM frontier, LATERAL (" + atFrontier(view.query()) + ") v")) {
            while (result.next()) {
                rows.get(result.getInt(1)).add(Rows.text(result, 2), 1);
            }
        }
        Map<Frontier, Rows> byFrontier = new HashMap<>();
        for (int n = 0; n < frontiers.size(); n++) {
            byFrontier.put(frontiers.get(n), rows.get(n).build());
        }
        return byFrontier;
    }

    @Override
    public void close() throws SQLException {
        database.close();
    }

    /** Puts in each view's definition, and for each table the versions that are current at the frontier. */
    private static String atFrontier(String query) {
        String expanded = query;
        for (View view : View.STANDING.reversed()) {
            expanded = expanded.replace(view.name(), "(" + view.query() + ")");
        }
        for (String source : View.SOURCES) {
            expanded = expanded.replace(Table.ACCOUNTS.in(source), """
                    (SELECT id, branch, balance FROM %1$s_versions
                     WHERE since <= frontier.%1$s AND frontier.%1$s < until)""".formatted(source));
        }
        return expanded;
    }

    private void loadFrontiers(List<Frontier> frontiers) throws SQLException {
        execute("CREATE OR REPLACE TABLE frontier (n INTEGER, " + String.join(" BIGINT, ", View.SOURCES) + " BIGINT)");
        try (DuckDBAppender table = database.createAppender("frontier")) {
            for (int n = 0; n < frontiers.size(); n++) {
                table.beginRow().append(n);
                for (String source : View.SOURCES) {
                    table.append(frontiers.get(n).at(source));
                }
                table.endRow();
            }
        }
    }

    private void loadVersions(String source, List<Frontier> frontiers) throws SQLException {
        TreeSet<Long> positions =
                frontiers.stream().map(frontier -> frontier.at(source)).collect(Collectors.toCollection(TreeSet::new));
        execute("CREATE OR REPLACE TABLE " + source
                + "_versions (id BIGINT, branch BIGINT, balance BIGINT, since BIGINT, until BIGINT)");
        try (DuckDBAppender table = database.createAppender(source + "_versions")) {
            for (Versions.Version version : versionsOf.apply(source).at(positions)) {
                table.beginRow()
                        .append(version.id())
                        .append(version.account().branch())
                        .append(version.account().balance())
                        .append(version.since())
                        .append(version.until())
                        .endRow();
            }
        }
    }

    private void execute(String statement) throws SQLException {
        try (Statement sql = database.createStatement()) {
            sql.execute(statement);
        }
    }
}
