package io.freshet.servers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A throwaway MySQL server on a free loopback port. It survives the kill of its process, but doesn't sync unless an option says so. It is
 * stopped and deleted on {@link #close} or when the JVM exits.
 */
public final class MysqlServer implements AutoCloseable {
    private static final String PASSWORD = "s3cret/ü";
    private static final Duration POLL = Duration.ofMillis(50);
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    private final Path folder;
    private final int port = ReservedPorts.next();
    private final List<String> command = new ArrayList<>();
    private volatile @Nullable Process process;

    /** @param version 8 or 9, whose {@code mysqld} is in {@code $FRESHET_MYSQLD_8} or {@code $FRESHET_MYSQLD_9} */
    public MysqlServer(int version, String... options) {
        String variable = "FRESHET_MYSQLD_" + version;
        String program = System.getenv(variable);
        if (program == null) {
            throw new IllegalStateException("MySQL was not found: set " + variable + " to its mysqld");
        }
        try {
            folder = Files.createTempDirectory("freshet-mysql");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        command.addAll(List.of(
                program,
                "--no-defaults",
                "--user=" + System.getProperty("user.name"),
                "--datadir=" + folder.resolve("data"),
                "--innodb-redo-log-capacity=32M",
                "--innodb-flush-log-at-trx-commit=2",
                "--innodb-use-native-aio=OFF",
                "--innodb-doublewrite=OFF",
                "--initialize-insecure"));
        if (launch().onExit().join().exitValue() != 0) {
            throw failure();
        }
        command.removeLast();
        command.addAll(List.of(
                "--bind-address=127.0.0.1",
                "--port=" + port,
                "--socket=",
                "--mysqlx=OFF",
                "--sync-binlog=0",
                "--server-id=" + port,
                "--gtid-mode=ON",
                "--enforce-gtid-consistency=ON",
                "--character-set-server=utf8mb4",
                "--collation-server=utf8mb4_0900_ai_ci",
                "--max-allowed-packet=256M",
                "--relay-log=relay",
                "--relay-log-recovery=ON"));
        command.addAll(List.of(options));
        start();
    }

    /** With the database {@code shop}, and a user who has only what the manual asks for. */
    public static MysqlServer primary(int version, String... options) {
        MysqlServer server = new MysqlServer(version, options);
        server.rows(
                "CREATE USER freshet IDENTIFIED BY '" + PASSWORD + "'",
                "GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO freshet");
        server.createDatabase("shop");
        return server;
    }

    public void createDatabase(String name) {
        rows("CREATE DATABASE " + name, "GRANT SELECT ON " + name + ".* TO freshet");
    }

    public void follow(MysqlServer primary) {
        rows("SET PERSIST read_only = ON", """
                CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %d, SOURCE_USER = 'root', SOURCE_AUTO_POSITION = 1,
                  SOURCE_CONNECT_RETRY = 1, SOURCE_RETRY_COUNT = 1000""".formatted(primary.port), "START REPLICA");
        catchUpWith(primary);
    }

    public void catchUpWith(MysqlServer primary) {
        String query =
                "SELECT WAIT_FOR_EXECUTED_GTID_SET('%s', %d)".formatted(primary.executed(), PATIENCE.toSeconds());
        if (!rows(query).equals(List.of("0"))) {
            throw new IllegalStateException("the replica does not catch up: " + rows("SHOW REPLICA STATUS"));
        }
    }

    public void promote() {
        rows("STOP REPLICA", "RESET REPLICA ALL", "SET PERSIST read_only = OFF");
    }

    public String executed() {
        return rows("SELECT @@global.gtid_executed").getFirst();
    }

    public int port() {
        return port;
    }

    /** Freshet's. The server makes its own authority, and a certificate that names no host. */
    public String url(String database) {
        return url(port, database) + "?sslmode=verify-ca&sslrootcert=" + folder.resolve("data/ca.pem");
    }

    /** The same with no parameters, for the port of a server or of a {@link Relay}. */
    public static String url(int port, String database) {
        return "mysql://freshet:s3cret%2F%C3%BC@127.0.0.1:" + port + "/" + database;
    }

    public MysqlClient connect() throws SQLException {
        return new MysqlClient(port);
    }

    /** Runs the statements in one session, and gives the rows of the last. */
    public List<String> rows(String... statements) {
        try (MysqlClient client = connect()) {
            return client.rows(statements);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    public void kill() {
        Process running = process;
        if (running != null) {
            running.destroyForcibly().onExit().join();
        }
    }

    public void shutDown() {
        Process running = process;
        if (running != null) {
            running.destroy();
            running.onExit().join();
        }
    }

    /** Copies its folder, with a stop. The task that it gives puts the copy back, once. */
    public Runnable backUp() {
        Path data = folder.resolve("data");
        Path copy = folder.resolve("backup");
        kill();
        Folders.copy(data, copy);
        start();
        return () -> {
            kill();
            Folders.delete(data);
            Folders.copy(copy, data);
            Folders.delete(copy);
            start();
        };
    }

    /** Unless it is running. */
    public void start() {
        Process running = process;
        if (running != null && running.isAlive()) {
            return;
        }
        Process started = launch();
        for (long deadline = System.nanoTime() + PATIENCE.toNanos(); !takesLogins(); ) {
            if (!started.isAlive() || System.nanoTime() - deadline > 0) {
                throw failure();
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    @Override
    public synchronized void close() {
        kill();
        Folders.delete(folder);
    }

    private Process launch() {
        try {
            Process started = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()))
                    .start();
            process = started;
            return started;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private IllegalStateException failure() {
        try {
            return new IllegalStateException("MySQL did not start:\n" + Files.readString(log()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path log() {
        return folder.resolve("server.log");
    }

    private boolean takesLogins() {
        try (MysqlClient _ = connect()) {
            return true;
        } catch (SQLException e) {
            return false;
        }
    }
}
