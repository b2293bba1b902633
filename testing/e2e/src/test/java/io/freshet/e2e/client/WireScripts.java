package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresServer;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.DynamicTest;

/** Plays protocol messages to a gateway and to PostgreSQL, over one small table, and compares all that comes back. */
final class WireScripts {
    private static final String TABLE = "CREATE TABLE orders.wire (id integer PRIMARY KEY, note varchar(9))";
    static final String INSERT = "INSERT INTO orders.wire VALUES ($1, 'new')";
    static final String DUPLICATE = "INSERT INTO orders.wire VALUES (1)";
    static final String SELECT = "SELECT * FROM orders.wire ORDER BY id";
    static final String COPY = "COPY orders.wire FROM STDIN";

    private static final String POSTGRES_URL = createTables();

    interface Script {
        void play(Wire wire) throws IOException;
    }

    private WireScripts() {}

    /** Makes the table on both servers, and gives the URL of PostgreSQL's database. */
    private static String createTables() {
        try (Client postgres = new Client(PostgresServer.shared().newDatabase());
                Client freshet = Client.of(1)) {
            postgres.run("CREATE SCHEMA orders", TABLE);
            freshet.run(TABLE);
            return PostgresServer.shared().jdbcUrl(postgres.value("SELECT current_database()"));
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    /** A session on gateway 1. */
    static Wire toGateway() throws SQLException, IOException {
        Properties credentials = new Properties();
        credentials.setProperty("user", TestCluster.shared().gateway(1).user());
        credentials.setProperty("password", TestCluster.shared().gateway(1).password());
        return new Wire("jdbc:postgresql://" + TestCluster.shared().gateway(1) + "/freshet", credentials);
    }

    static DynamicTest script(String name, Script script) {
        return dynamicTest(
                name,
                () -> assertThat(String.join("\n", play(script, toGateway())))
                        .isEqualTo(String.join("\n", play(script, new Wire(POSTGRES_URL, new Properties())))));
    }

    private static List<String> play(Script script, Wire wire) throws Exception {
        try (wire) {
            wire.query("TRUNCATE orders.wire; INSERT INTO orders.wire VALUES (1, 'a'), (2, 'b'), (3, NULL)")
                    .await("Z");
            script.play(wire);
            return wire.query(SELECT).await("Z").transcript();
        }
    }
}
