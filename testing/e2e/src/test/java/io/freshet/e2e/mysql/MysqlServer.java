package io.freshet.e2e.mysql;

import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.runtime.real.FileTrees;
import io.freshet.servers.ReservedPorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A throwaway MySQL server on a free loopback port. It survives the kill of its process, but doesn't sync. */
final class MysqlServer implements AutoCloseable {
    static final String PASSWORD = "s3cret/ü";

    private final Path folder;
    private final int port = ReservedPorts.next();
    private final List<String> command = new ArrayList<>();
    private volatile Process process;

    /** @param version 8 or 9, whose programs {@code ./check} installs */
    MysqlServer(int version, String... options) {
        try {
            folder = Files.createTempDirectory("freshet-mysql");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        String variable = "FRESHET_MYSQLD_" + version;
        command.addAll(List.of(
                Objects.requireNonNull(System.getenv(variable), "run ./check, or set " + variable),
                "--no-defaults",
                "--user=" + System.getProperty("user.name"),
                "--datadir=" + folder.resolve("data"),
                "--innodb-redo-log-capacity=32M",
                "--innodb-flush-log-at-trx-commit=2",
                "--innodb-use-native-aio=OFF",
                "--innodb-doublewrite=OFF"));
        List<String> initialize = new ArrayList<>(command);
        initialize.add("--initialize-insecure");
        Program.run(initialize).succeeded();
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

    /** With the database {@code shop}, and a user who has only what Freshet asks for. */
    static MysqlServer primary(int version, String... options) {
        MysqlServer server = new MysqlServer(version, options);
        server.rows(
                "CREATE DATABASE shop",
                "CREATE USER freshet IDENTIFIED BY '" + PASSWORD + "'",
                "GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO freshet",
                "GRANT SELECT ON shop.* TO freshet");
        return server;
    }

    void follow(MysqlServer primary) {
        rows("SET PERSIST read_only = ON", """
                CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %d, SOURCE_USER = 'root', SOURCE_AUTO_POSITION = 1,
                  SOURCE_CONNECT_RETRY = 1, SOURCE_RETRY_COUNT = 1000""".formatted(primary.port), "START REPLICA");
        catchUpWith(primary);
    }

    void catchUpWith(MysqlServer primary) {
        String query = "SELECT WAIT_FOR_EXECUTED_GTID_SET('" + primary.executed() + "', 1)";
        TestCluster.await("the replica has caught up", () -> rows(query).equals(List.of("0")));
    }

    void promote() {
        rows("STOP REPLICA", "RESET REPLICA ALL", "SET PERSIST read_only = OFF");
    }

    String executed() {
        return rows("SELECT @@global.gtid_executed").getFirst();
    }

    int port() {
        return port;
    }

    /** Freshet's. The server makes its own authority, and a certificate that names no host. */
    String url() {
        return url(port) + "?sslmode=verify-ca&sslrootcert=" + folder.resolve("data/ca.pem");
    }

    static String url(int port) {
        return "mysql://freshet:s3cret%2F%C3%BC@127.0.0.1:" + port + "/shop";
    }

    Connection connect() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mariadb://127.0.0.1:" + port + "/?user=root&allowMultiQueries=true&tinyInt1isBit=false");
    }

    /** Runs the statements in one session, and gives the rows of the last. */
    List<String> rows(String... statements) {
        try (Connection connection = connect()) {
            return Shop.rows(connection, statements);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    void kill() {
        process.destroyForcibly().onExit().join();
    }

    void start() {
        Path log = folder.resolve("server.log");
        try {
            process = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                    .start();
            TestCluster.await("MySQL takes logins", () -> !process.isAlive() || takesLogins());
            if (!process.isAlive()) {
                throw new IllegalStateException(Files.readString(log));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized void close() {
        if (process != null) {
            kill();
        }
        try {
            if (Files.exists(folder)) {
                FileTrees.delete(folder);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean takesLogins() {
        try (Connection _ = connect()) {
            return true;
        } catch (SQLException e) {
            return false;
        }
    }
}
