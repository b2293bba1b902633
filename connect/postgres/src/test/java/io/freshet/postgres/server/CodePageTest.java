package io.freshet.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.servers.PostgresServer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class CodePageTest {
    @Test
    void everyByteIsConvertedAsTheServerConvertsIt() throws SQLException {
        try (Connection server = PostgresServer.shared().newDatabase();
                Statement sql = server.createStatement()) {
            sql.execute("""
                    CREATE FUNCTION converted(code bytea, encoding name) RETURNS bytea LANGUAGE plpgsql AS $$ BEGIN
                      RETURN convert(code, encoding, 'UTF8'); EXCEPTION WHEN untranslatable_character THEN RETURN '\\xff' || code; END $$""");
            for (String encoding : CodePage.CHARSETS.keySet()) {
                CodePage page = Objects.requireNonNull(CodePage.of(encoding));
                ResultSet row = sql.executeQuery("SELECT code, converted(code, '" + encoding
                        + "') FROM generate_series(1, 255) i, set_byte('\\x00', 0, i) code");
                while (row.next()) {
                    assertThat(page.toUtf8(row.getBytes(1), 0, 1))
                            .as(encoding + " " + row.getString(1))
                            .isEqualTo(row.getBytes(2));
                }
            }
        }
    }
}
