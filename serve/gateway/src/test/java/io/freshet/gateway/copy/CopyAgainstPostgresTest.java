package io.freshet.gateway.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.row.RowBatch;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.servers.PostgresServer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Random input, rich in the characters that matter, is read and written again by both us and PostgreSQL. */
class CopyAgainstPostgresTest {
    private static final int CASES = 400;
    private static final List<String> FRAGMENTS = List.of(
            "a",
            "é",
            " ",
            "N",
            "x",
            "nil",
            "\"",
            "\"\"",
            "\"q,\n\t\"",
            "'",
            "\\\\",
            "\\N",
            "\\n",
            "\\101",
            "\\x4",
            "\\xg",
            "\\\"",
            "\\,",
            "\\\t",
            "\\\n",
            ",",
            "\t",
            "|");
    private static final TableDef TABLE = new TableDef(
            1,
            "s",
            "t",
            List.of(ColumnDef.of("k", SqlType.TEXT), ColumnDef.of("a", SqlType.TEXT), ColumnDef.of("b", SqlType.TEXT)),
            List.of(0));

    private static Connection postgres;
    private static CopyManager copies;

    @BeforeAll
    static void connect() throws SQLException {
        postgres = PostgresServer.shared().newDatabase();
        copies = postgres.unwrap(PGConnection.class).getCopyAPI();
        postgres.setAutoCommit(false);
        try (Statement statement = postgres.createStatement()) {
            statement.execute("CREATE TEMP TABLE t (k text, a text, b text)");
        }
        postgres.commit();
    }

    @AfterAll
    static void disconnect() throws SQLException {
        postgres.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FORMAT text",
                "FORMAT text, DELIMITER ',', NULL 'nil'",
                "FORMAT csv",
                "FORMAT csv, NULL 'nil', FORCE_NULL (a), FORCE_NOT_NULL (b)",
                "FORMAT csv, FORCE_NULL (a, b), ESCAPE '\\'",
                "FORMAT csv, DELIMITER '|', QUOTE ''''"
            })
    void agrees(String options) throws SQLException, IOException {
        Random random = new Random(options.hashCode());
        String delimiter = options.contains("'|'") ? "|" : options.equals("FORMAT text") ? "\t" : ",";
        int accepted = 0;
        for (int i = 0; i < CASES; i++) {
            String data = data(random, delimiter);
            accepted += compare(options, data, 1 + random.nextInt(8)) ? 1 : 0;
            postgres.rollback();
        }
        assertThat(accepted).isBetween(CASES / 20, CASES - CASES / 20);
    }

    private static boolean compare(String options, String data, int pieceBytes) throws SQLException, IOException {
        byte[] bytes = data.getBytes(UTF_8);
        try {
            copies.copyIn("COPY t FROM STDIN (" + options + ")", new ByteArrayInputStream(bytes));
        } catch (SQLException refusal) {
            assertThatThrownBy(() -> Copies.load(TABLE, options, bytes, pieceBytes), "%s", data)
                    .isInstanceOfSatisfying(
                            CopyException.class,
                            e -> assertThat(e.error().state().code()).as(data).isEqualTo(refusal.getSQLState()));
            return false;
        }
        RowBatch rows = Copies.load(TABLE, options, bytes, pieceBytes);
        for (String format : List.of(
                "FORMAT text, HEADER", "FORMAT csv, ESCAPE '\\'", "FORMAT csv, FORCE_QUOTE (a)", "FORMAT binary")) {
            ByteArrayOutputStream expected = new ByteArrayOutputStream();
            copies.copyOut("COPY t TO STDOUT (" + format + ")", expected);
            assertThat(Copies.dump(TABLE, format, rows))
                    .as("%s as %s", data, format)
                    .isEqualTo(expected.toByteArray());
        }
        assertThat(Copies.load(TABLE, "FORMAT binary", Copies.dump(TABLE, "FORMAT binary", rows), pieceBytes))
                .isEqualTo(rows);
        return true;
    }

    /** Each line has a key and ends in a letter, so none is empty: there we depart from PostgreSQL on purpose. */
    private static String data(Random random, String delimiter) {
        StringBuilder data = new StringBuilder();
        for (int line = random.nextInt(2); line >= 0; line--) {
            data.append('k');
            for (int field = 0; field < 2; field++) {
                data.append(delimiter);
                for (int n = random.nextInt(3); n > 0; n--) {
                    data.append(FRAGMENTS.get(random.nextInt(FRAGMENTS.size())));
                }
            }
            data.append(line > 0 || random.nextBoolean() ? "\n" : "");
        }
        return data.toString().replace("\n\n", "\nz\n").replaceAll("\n([,|\t ]+)(\n|$)", "\nz$1$2");
    }
}
