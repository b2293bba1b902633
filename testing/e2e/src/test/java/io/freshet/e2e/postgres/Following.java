package io.freshet.e2e.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.Locales;
import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A database of one test's own, which a shared Freshet cluster follows as a source of the same name. */
final class Following implements AutoCloseable {
    /** Writes over a megabyte to a server's log, and to no table. */
    static final String FILL_LOG =
            "SELECT pg_logical_emit_message(true, 'test', repeat('x', 100)) FROM generate_series(1, 10000)";

    final String name;
    final PostgresCluster servers;
    /** Where writes go. */
    PostgresServer primary;

    private Supplier<TestCluster> follower = Following::freshet;

    Following(String name, PostgresCluster servers) {
        this.name = name;
        this.servers = servers;
        this.primary = servers.primary();
    }

    /** A cluster with no built-in source. */
    static TestCluster freshet() {
        return Shared.FRESHET;
    }

    /** One of three PostgreSQL clusters that tests share, and must leave as they found them. */
    static PostgresCluster shared(int number) {
        return Shared.SERVERS.get(number);
    }

    /** Makes the database and runs the statements in it. It is not a source yet. */
    static Following prepare(String name, PostgresCluster servers, String... statements) {
        servers.createDatabase(name);
        Following database = new Following(name, servers);
        database.write(statements);
        return database;
    }

    /** Makes an empty database in the libc locale {@code en_US.UTF-8}, or ICU's {@code en-US}. */
    static Following inEnglish(String name, PostgresCluster servers, boolean icu) {
        servers.createDatabase(
                name,
                "TEMPLATE template0 "
                        + (icu
                                ? "LOCALE_PROVIDER icu ICU_LOCALE 'en-US'"
                                : "LOCALE '" + Locales.install("en_US") + "'"));
        return new Following(name, servers);
    }

    static Following start(String name, PostgresCluster servers, String... statements) {
        Following database = prepare(name, servers, statements);
        run(servers.createSource(name));
        return database;
    }

    /** Runs statements in one session of Freshet's, and gives the rows of the last. */
    static List<String> run(String... statements) {
        return run(freshet(), statements);
    }

    static List<String> run(TestCluster cluster, String... statements) {
        try (Connection connection = cluster.connect(1)) {
            rows(connection, "SET statement_timeout = '2min'");
            return rows(connection, statements);
        } catch (SQLException e) {
            throw new IllegalStateException(e.getSQLState() + " " + e.getMessage(), e);
        }
    }

    /** Each row's values as text, joined by bars, and sorted. */
    static List<String> rows(Connection connection, String... statements) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (Statement sql = connection.createStatement()) {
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
        return rows.stream().sorted().toList();
    }

    /** Waits until a view gives a reason for its stall that has these words. */
    static void awaitStall(String view, String words) {
        TestCluster.await(
                view + " waits for " + words,
                () -> run("SELECT waiting_for FROM freshet.views WHERE name = '" + view + "'")
                        .getFirst()
                        .contains(words));
    }

    /** Takes this cluster in the place of the shared one. */
    Following by(TestCluster cluster) {
        follower = () -> cluster;
        return this;
    }

    Connection connect(PostgresServer server) throws SQLException {
        return DriverManager.getConnection(server.jdbcUrl(name));
    }

    void write(String... statements) {
        primary.execute(name, statements);
    }

    List<String> query(PostgresServer server, String query) {
        try (Connection connection = connect(server)) {
            return rows(connection, query);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    void awaitStandby() {
        servers.standby()
                .await("pg_last_wal_replay_lsn() >= '"
                        + query(primary, "SELECT pg_current_wal_lsn()").getFirst() + "'");
    }

    /** Has these servers recycle all that the primary has logged so far. */
    void recycleLog(PostgresServer... some) {
        String file =
                query(primary, "SELECT pg_walfile_name(pg_current_wal_lsn())").getFirst();
        String isKept = "SELECT name FROM pg_ls_waldir() WHERE name = '" + file + "'";
        TestCluster.await("the log is recycled", () -> {
            write("SELECT pg_switch_wal()");
            Stream.of(some).forEach(server -> server.execute(name, "CHECKPOINT"));
            return Stream.of(some).allMatch(server -> query(server, isKept).isEmpty());
        });
    }

    /** The primary's position, as a frontier. */
    String position() {
        return name + ":"
                + query(primary, "SELECT pg_current_wal_insert_lsn() - '0/0' - 40")
                        .getFirst();
    }

    /** Reads from Freshet, no earlier than every commit so far. */
    List<String> read(String query) {
        return run(follower.get(), "SET freshet.min_frontier = '" + positionAfterCommits() + "'", query);
    }

    String positionAfterCommits() {
        write("SELECT pg_logical_emit_message(true, 'test', 'after every commit, even an asynchronous one')");
        return position();
    }

    /** Makes a view of a query in which {@code $} stands for the source's schema. */
    void createView(String view, String query) {
        run(follower.get(), "CREATE MATERIALIZED VIEW " + view + " AS " + query.replace("$", name));
    }

    /** Checks that a view catches up with its query on the primary. */
    void assertSame(String view, String query) {
        assertThat(read("SELECT * FROM " + view)).isEqualTo(query(primary, query.replace("$", "public")));
    }

    /** A column of this source's row in {@code freshet.sources}. */
    String status(String column) {
        return run(follower.get(), "SELECT " + column + " FROM freshet.sources WHERE name = '" + name + "'")
                .getFirst();
    }

    /** How many elections this source's capture nodes have had since their first, by their logs. */
    long changesOfLeader() {
        return logs(follower.get())
                .filter(line -> line.contains("/" + name + "-voter") && line.contains("Elected leader"))
                .skip(1)
                .count();
    }

    /** Waits until a leader of the capture nodes says so. Without one, {@code slot_bytes} is NULL. */
    void awaitStatus(String column, String words) {
        String query =
                "SELECT %s FROM freshet.sources WHERE name = '%s' AND slot_bytes IS NOT NULL".formatted(column, name);
        TestCluster.await(
                name + " has " + words + " as its " + column,
                () -> run(follower.get(), query).stream().anyMatch(said -> said.contains(words)));
    }

    /** How many snapshots of this source have been started, by the capture nodes' logs. One whose leader is replaced before its stream begins is started again. */
    long snapshots() {
        Pattern event = Pattern.compile(
                "(Taking) a snapshot of source %1$s |(Decoding) source %1$s |/%1$s-voter.*(Elected) leader"
                        .formatted(name));
        String events = logs(follower.get())
                .sorted()
                .flatMap(line -> event.matcher(line).results())
                .map(found -> found.group(1) != null ? "T" : found.group(2) != null ? "D" : "E")
                .collect(Collectors.joining());
        return events.replaceAll("TE+(?=T)|[DE]", "").length();
    }

    /** The tables that have been copied afresh beside the stream, by the same logs. */
    List<String> copies() {
        Pattern copying = Pattern.compile("Copying table (\\S+) of source " + name + " ");
        return logs(follower.get())
                .flatMap(line -> copying.matcher(line).results())
                .map(found -> found.group(1))
                .toList();
    }

    /** The capture node that decodes this source. */
    String leader() {
        return lastElected(follower.get(), "capture-[0-9-]+/" + name + "-voter");
    }

    /** The node on whose thread of this name an election was last won, by the logs. */
    static String lastElected(String thread) {
        return lastElected(freshet(), thread);
    }

    private static String lastElected(TestCluster cluster, String thread) {
        String line = logs(cluster)
                .filter(each -> each.matches(".* \\[" + thread + ".*Elected leader.*"))
                .max(Comparator.naturalOrder())
                .orElseThrow();
        return line.substring(line.indexOf('[') + 1, line.indexOf('/'));
    }

    static Stream<String> logs() {
        return logs(freshet());
    }

    static Stream<String> logs(TestCluster cluster) {
        try (Stream<Path> files = Files.list(cluster.dir().resolve("logs"))) {
            List<String> lines = new ArrayList<>();
            for (Path file : files.toList()) {
                lines.addAll(Files.readAllLines(file));
            }
            return lines.stream();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        run(follower.get(), "DROP SOURCE IF EXISTS " + name + " CASCADE");
    }

    private static CompletableFuture<List<PostgresCluster>> startServers() {
        return CompletableFuture.supplyAsync(() -> IntStream.range(0, 3)
                .parallel()
                .mapToObj(_ -> new PostgresCluster("logical_decoding_work_mem = 64kB"))
                .toList());
    }

    private static final class Shared {
        static final CompletableFuture<List<PostgresCluster>> STARTING = startServers();
        static final TestCluster FRESHET = TestCluster.start(List.of());
        static final List<PostgresCluster> SERVERS = STARTING.join();
    }
}
