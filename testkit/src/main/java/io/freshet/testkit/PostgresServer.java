package io.freshet.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * A throwaway PostgreSQL server on a free loopback port, with the C collation, UTF-8 and UTC. It doesn't sync, and it
 * is stopped and deleted on {@link #close} or when the JVM exits.
 */
public final class PostgresServer implements AutoCloseable {
    private static final String SUPERUSER = "postgres";
    /** PostgreSQL refuses to run as root, so root runs it as this user. */
    private static final String UNPRIVILEGED_USER = "nobody";

    private static final boolean IS_ROOT = "root".equals(System.getProperty("user.name"));
    private static final List<String> SETTINGS = List.of(
            "listen_addresses = '127.0.0.1'",
            "unix_socket_directories = ''",
            "timezone = 'UTC'",
            "fsync = off",
            "full_page_writes = off",
            "jit = off",
            "log_min_messages = fatal");

    private final Path folder;
    private final Path data;
    private final int port;
    private final String password = UUID.randomUUID().toString();
    private final AtomicInteger databases = new AtomicInteger();

    private PostgresServer() throws IOException {
        folder = Files.createTempDirectory("freshet-postgres");
        data = folder.resolve("data");
        try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = probe.getLocalPort();
        }
    }

    /** One server for all the tests of this JVM. Don't close it; take a {@link #newDatabase} in it. */
    public static PostgresServer shared() {
        return Shared.SERVER;
    }

    /** A server of the caller's own, with further lines for {@code postgresql.conf}. */
    public static PostgresServer start(String... settings) {
        try {
            PostgresServer server = new PostgresServer();
            Runtime.getRuntime().addShutdownHook(new Thread(server::close));
            server.initialise(List.of(settings));
            server.run("pg_ctl", "start", "--wait", "--log=" + server.log());
            return server;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Connects to a new, empty database. */
    public Connection newDatabase() throws SQLException {
        String name = "test" + databases.incrementAndGet();
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE DATABASE " + name);
        }
        return DriverManager.getConnection(jdbcUrl(name));
    }

    /** Connects to the {@code postgres} database. */
    public Connection connect() throws SQLException {
        return DriverManager.getConnection(jdbcUrl("postgres"));
    }

    /** The superuser's URL, password included. */
    public String jdbcUrl(String database) {
        return "jdbc:postgresql://127.0.0.1:%d/%s?user=%s&password=%s".formatted(port, database, SUPERUSER, password);
    }

    /** The same URL as {@code psql} takes it. */
    public String url(String database) {
        return "postgres://%s:%s@127.0.0.1:%d/%s".formatted(SUPERUSER, password, port, database);
    }

    @Override
    public synchronized void close() {
        if (!Files.exists(folder)) {
            return;
        }
        try {
            if (Files.exists(data.resolve("postmaster.pid"))) {
                run("pg_ctl", "stop", "--wait", "--mode=immediate");
            }
            try (Stream<Path> files = Files.walk(folder)) {
                for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(file);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void initialise(List<String> settings) throws IOException {
        Path passwordFile = Files.writeString(folder.resolve("password"), password);
        if (IS_ROOT) {
            var owner = folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(UNPRIVILEGED_USER);
            Files.setOwner(folder, owner);
            Files.setOwner(passwordFile, owner);
        }
        run(
                "initdb",
                "--username=" + SUPERUSER,
                "--pwfile=" + passwordFile,
                "--auth=scram-sha-256",
                "--locale=C",
                "--encoding=UTF8",
                "--no-sync");
        List<String> lines = new ArrayList<>(SETTINGS);
        lines.add("port = " + port);
        lines.addAll(settings);
        Files.write(data.resolve("postgresql.conf"), lines, StandardOpenOption.APPEND);
    }

    private void run(String program, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", UNPRIVILEGED_USER, "--") : List.of());
        command.add(PostgresPrograms.find(program).toString());
        command.add("--pgdata=" + data);
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            String serverLog = Files.exists(log()) ? Files.readString(log()) : "";
            throw new IllegalStateException(String.join(" ", command) + " failed:\n" + output + serverLog);
        }
    }

    private Path log() {
        return folder.resolve("server.log");
    }

    private static final class Shared {
        static final PostgresServer SERVER = start();
    }
}
