package io.freshet.e2e.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.MysqlServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The database {@code shop} of a MySQL primary, as a source of the cluster that these tests share. */
final class Shop implements AutoCloseable {
    final String name;
    volatile MysqlServer primary;

    Shop(String name, MysqlServer primary) {
        this.name = name;
        this.primary = primary;
    }

    static TestCluster freshet() {
        return Shared.CLUSTER;
    }

    static List<String> run(String... statements) {
        try (Connection connection = freshet().connect(1)) {
            rows(connection, "SET statement_timeout = '2min'");
            return rows(connection, statements);
        } catch (SQLException e) {
            throw new IllegalStateException(e.getSQLState() + " " + e.getMessage(), e);
        }
    }

    /** The rows of the last statement in their order, each with bars between its values. */
    static List<String> rows(Connection connection, String... statements) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (Statement sql = connection.createStatement()) {
            sql.setEscapeProcessing(false);
            for (String statement : statements) {
                rows.clear();
                boolean hasRows = sql.execute(statement);
                for (ResultSet row = sql.getResultSet(); hasRows && row.next(); ) {
                    StringJoiner values = new StringJoiner("|");
                    for (int i = 1; i <= row.getMetaData().getColumnCount(); i++) {
                        values.add(row.getString(i));
                    }
                    rows.add(values.toString());
                }
            }
        }
        return rows;
    }

    Shop follow(MysqlServer... replicas) {
        String others = Stream.of(replicas).map(replica -> replica.url("shop")).collect(Collectors.joining(", "));
        run("CREATE SOURCE %s FROM MYSQL (primary '%s'%s)"
                .formatted(name, primary.url("shop"), others.isEmpty() ? "" : ", replicas '" + others + "'"));
        return this;
    }

    /** Runs statements on the primary, and gives the rows of the last. */
    List<String> write(String... statements) {
        return primary.rows(
                Stream.concat(Stream.of("USE shop"), Stream.of(statements)).toArray(String[]::new));
    }

    /** Keeps Freshet from the primary's log, until the result is run. Its other sessions stay. */
    Runnable withholdLog() {
        String account = "SET sql_log_bin = 0; ALTER USER freshet ACCOUNT ";
        primary.rows(account + "LOCK");
        primary.rows("SELECT id FROM performance_schema.processlist WHERE user = 'freshet' AND command LIKE 'Binlog%'")
                .forEach(id -> primary.rows("KILL " + id));
        return () -> primary.rows(account + "UNLOCK");
    }

    /** Reads from Freshet, no earlier than every commit so far. {@code $} stands for the source's schema. */
    List<String> read(String query) {
        return run(awaiting(), query.replace("$.", name + "."));
    }

    /** The statement after which a session reads every commit so far. */
    String awaiting() {
        return "SET freshet.min_frontier = '%s:%s'".formatted(name, primary.executed());
    }

    void assertSame(String query) {
        assertThat(read(query)).as(query).containsExactlyInAnyOrderElementsOf(write(query.replace("$.", "")));
    }

    String status(String column) {
        return run("SELECT " + column + " FROM freshet.sources WHERE name = '" + name + "'")
                .getFirst();
    }

    void awaitStatus(String column, String words) {
        TestCluster.await(
                name + " has " + words + " as its " + column,
                () -> status(column).contains(words));
    }

    /** The capture node that leads this source. */
    String leader() {
        String line =
                logged(".* \\[capture-./" + name + "-voter.*Elected leader.*").getLast();
        return line.substring(line.indexOf('[') + 1, line.indexOf('/'));
    }

    /** The lines of the cluster's logs that match, oldest first. */
    static List<String> logged(String pattern) {
        try (Stream<Path> files = Files.list(freshet().dir().resolve("logs"))) {
            List<String> lines = new ArrayList<>();
            for (Path file : files.toList()) {
                Files.readAllLines(file).stream()
                        .filter(line -> line.matches(pattern))
                        .forEach(lines::add);
            }
            lines.sort(Comparator.naturalOrder());
            return lines;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        logged(".*( ERROR |Exception|[Ss]ource " + name + "\\b).*").forEach(System.out::println);
        run("DROP SOURCE IF EXISTS " + name + " CASCADE");
    }

    private static final class Shared {
        static final TestCluster CLUSTER = TestCluster.start(List.of("own"));
    }
}
