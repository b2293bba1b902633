package io.freshet.servers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * A throwaway PostgreSQL server on a free loopback port, with the C collation, UTF-8 and UTC. Unless a setting says so it doesn't sync, and it
 * is stopped and deleted on {@link #close} or when the JVM exits.
 */
public final class PostgresServer implements AutoCloseable {
    private static final String SUPERUSER = "postgres";
    /** PostgreSQL refuses to run as root, so root runs it as this user. */
    private static final String UNPRIVILEGED_USER = "nobody";

    private static final boolean IS_ROOT = "root".equals(System.getProperty("user.name"));
    private static final Duration POLL = Duration.ofMillis(20);
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final List<String> SETTINGS = List.of(
            "listen_addresses = '127.0.0.1'",
            "unix_socket_directories = ''",
            "timezone = 'UTC'",
            "fsync = off",
            "full_page_writes = off",
            "jit = off",
            "max_slot_wal_keep_size = 1TB",
            "log_min_messages = fatal");

    private final Path folder;
    private final Path data;
    private final int port;
    private final String password;
    private final AtomicInteger databases = new AtomicInteger();

    private PostgresServer(String password) throws IOException {
        this.password = password;
        folder = Files.createTempDirectory("freshet-postgres");
        data = folder.resolve("data");
        port = ReservedPorts.next();
        giveAway(folder);
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    /** One server for all the tests of this JVM. Don't close it; take a {@link #newDatabase} in it. */
    public static PostgresServer shared() {
        return Shared.SERVER;
    }

    /** A server of the caller's own, with further lines for {@code postgresql.conf}. */
    public static PostgresServer start(String... settings) {
        try {
            PostgresServer server = new PostgresServer(UUID.randomUUID().toString());
            server.initialise();
            return server.startWith(Stream.concat(SETTINGS.stream(), Stream.of(settings)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A copy of this server that streams from it. The name is its physical slot's, and its {@code application_name}. */
    public PostgresServer startStandby(String name) {
        try {
            PostgresServer standby = new PostgresServer(password);
            standby.run(
                    "pg_basebackup",
                    "--dbname=" + url("postgres") + "?application_name=" + name,
                    "--slot=" + name,
                    "--create-slot",
                    "--write-recovery-conf",
                    "--checkpoint=fast",
                    "--no-sync");
            return standby.startWith(Stream.of("synchronous_standby_names = ''"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public int port() {
        return port;
    }

    /** Stops the server, in {@code pg_ctl}'s mode {@code fast} or {@code immediate}, which is a crash. */
    public void stop(String mode) {
        run("pg_ctl", "stop", "--wait", "--mode=" + mode);
    }

    /** Starts the server after a {@link #stop}. */
    public void startAgain() {
        run("pg_ctl", "start", "--wait", "--log=" + log());
    }

    /** Takes a cold copy of the stopped server's files. */
    public void saveFiles() {
        runOrFail(List.of("cp", "-pR", data.toString(), folder.resolve("saved").toString()));
    }

    /** Puts that copy in the place of the stopped server's files. */
    public void restoreFiles() {
        try {
            Files.move(data, folder.resolve("replaced"));
            Files.move(folder.resolve("saved"), data);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Gives the stopped server another system identifier, and a log that starts at 4 GB. */
    void setSystemId(long id) {
        try (FileChannel control = FileChannel.open(data.resolve("global/pg_control"), StandardOpenOption.WRITE)) {
            control.write(ByteBuffer.allocate(Long.BYTES)
                    .order(ByteOrder.nativeOrder())
                    .putLong(0, id));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        // This also mends the file's checksum.
        run("pg_resetwal", "--force", "--next-wal-file=000000010000000100000000");
    }

    public void promote() {
        run("pg_ctl", "promote", "--wait");
    }

    /** Changes a setting that needs no restart, and returns once new sessions have it. */
    public void set(String name, String value) {
        String now = Instant.now().toString();
        execute("postgres", "ALTER SYSTEM SET " + name + " = '" + value + "'", "SELECT pg_reload_conf()");
        await("pg_conf_load_time() >= '" + now + "'");
    }

    /** Puts a file that only the server can read into its folder, where settings find it by this name. */
    public void putFile(String name, String content) {
        try {
            Path file = Files.writeString(data.resolve(name), content);
            giveAway(Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Waits until a condition is true in a new session. */
    public void await(String condition) {
        for (long polls = PATIENCE.dividedBy(POLL); polls > 0; polls--) {
            try (Connection connection = connect();
                    Statement statement = connection.createStatement()) {
                if (statement.executeQuery("SELECT WHERE " + condition).next()) {
                    return;
                }
            } catch (SQLException e) {
                throw new IllegalStateException(e);
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
        throw new IllegalStateException("never true: " + condition);
    }

    /** Runs each text as a transaction of its own, in one session of the superuser's. */
    public void execute(String database, String... texts) {
        try (Connection connection = DriverManager.getConnection(jdbcUrl(database));
                Statement statement = connection.createStatement()) {
            for (String text : texts) {
                statement.execute(text);
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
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
        if (Files.exists(data.resolve("postmaster.pid"))) {
            stop("immediate");
        }
        Folders.delete(folder);
    }

    private void initialise() throws IOException {
        Path passwordFile = Files.writeString(folder.resolve("password"), password);
        giveAway(passwordFile);
        run(
                "initdb",
                "--username=" + SUPERUSER,
                "--pwfile=" + passwordFile,
                "--auth=scram-sha-256",
                "--locale=C",
                "--encoding=UTF8",
                "--no-sync");
    }

    private PostgresServer startWith(Stream<String> settings) throws IOException {
        List<String> lines =
                Stream.concat(settings, Stream.of("port = " + port)).toList();
        Files.write(data.resolve("postgresql.conf"), lines, StandardOpenOption.APPEND);
        startAgain();
        return this;
    }

    private static void giveAway(Path file) throws IOException {
        if (IS_ROOT) {
            Files.setOwner(
                    file,
                    file.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(UNPRIVILEGED_USER));
        }
    }

    private void run(String program, String... arguments) {
        List<String> command =
                new ArrayList<>(List.of(PostgresPrograms.find(program).toString(), "--pgdata=" + data));
        command.addAll(List.of(arguments));
        runOrFail(command);
    }

    private void runOrFail(List<String> words) {
        List<String> command = new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", UNPRIVILEGED_USER, "--") : List.of());
        command.addAll(words);
        try {
            ProcessBuilder builder = new ProcessBuilder(command);
            builder.environment().put("LOCPATH", Locales.FOLDER.toString());
            Process process =
                    builder.directory(folder.toFile()).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                String serverLog = Files.exists(log()) ? Files.readString(log()) : "";
                throw new IllegalStateException(String.join(" ", command) + " failed:\n" + output + serverLog);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path log() {
        return folder.resolve("server.log");
    }

    private static final class Shared {
        static final PostgresServer SERVER = start();
    }
}
