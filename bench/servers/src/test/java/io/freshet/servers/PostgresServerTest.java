package io.freshet.servers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class PostgresServerTest {
    @Test
    void servesWithTheCCollationUntilClosed() throws SQLException {
        PostgresServer server = PostgresServer.start("work_mem = '7MB'");
        try (server;
                Connection connection = server.newDatabase();
                ResultSet row = connection
                        .createStatement()
                        .executeQuery("SELECT 'Z' < 'a', length('é'), current_setting('work_mem')")) {
            assertThat(row.next()).isTrue();
            assertThat(row.getBoolean(1)).isTrue();
            assertThat(row.getInt(2)).isEqualTo(1);
            assertThat(row.getString(3)).isEqualTo("7MB");
        }
        assertThatThrownBy(server::connect).isInstanceOf(SQLException.class);
    }

    @Test
    void saysWhatToDoWhenAProgramIsMissing() {
        assertThatThrownBy(() -> PostgresPrograms.find("no_such_program")).hasMessageContaining("FRESHET_PG_BIN");
    }
}
