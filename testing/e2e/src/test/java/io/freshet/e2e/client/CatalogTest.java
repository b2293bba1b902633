package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What psql and the JDBC driver make of {@code pg_catalog}. Things are made through the gateway that they don't use. */
class CatalogTest {
    private static Client client;

    @BeforeAll
    static void create() throws SQLException {
        try (Client maker = Client.of(2)) {
            maker.run(
                    "CREATE TABLE orders.cat (n numeric(5, 2) NOT NULL DEFAULT 1, \"Key\" text, id integer,"
                            + " PRIMARY KEY (id, \"Key\"))",
                    "CREATE MATERIALIZED VIEW cat_total AS SELECT sum(n) FROM orders.cat",
                    "CREATE USER cat_user PASSWORD 'secret'; GRANT SELECT ON cat_total TO cat_user");
        }
        client = Client.of(1);
    }

    @AfterAll
    static void disconnect() throws SQLException {
        client.close();
    }

    private static String psql(String command) {
        return TestCluster.shared().psql("\\pset tuples_only off", command).succeeded();
    }

    private static List<String> pick(ResultSet result, String... columns) throws SQLException {
        List<String> rows = new ArrayList<>();
        while (result.next()) {
            StringJoiner row = new StringJoiner("|");
            for (String column : columns) {
                row.add(result.getString(column));
            }
            rows.add(row.toString());
        }
        return rows;
    }

    @Test
    void psqlDescribesThings() {
        assertThat(psql("\\d")).contains("public|cat_total|materialized view|freshet");
        assertThat(psql("\\dm cat*")).contains("cat_total");
        assertThat(psql("\\dt orders.cat")).contains("orders|cat|table|freshet");
        assertThat(psql("\\dn")).contains("orders|freshet", "shipments|freshet", "public|freshet");
        assertThat(psql("\\d orders.cat"))
                .contains("n|numeric(5,2)||not null|1.00", "\"cat_pkey\" PRIMARY KEY, btree (id, \"Key\")");
        assertThat(psql("\\d+ cat_total")).contains("sum|numeric|", "SELECT sum(n) FROM orders.cat");
        assertThat(psql("\\du")).contains("cat_user", "freshet|Superuser");
        assertThat(psql("\\dp cat_total")).contains("cat_user=r/freshet");
        for (String command : List.of(
                "\\dm+",
                "\\dt+ orders.*",
                "\\dn+",
                "\\dv",
                "\\ds",
                "\\df",
                "\\dx",
                "\\di orders.*",
                "\\dT",
                "\\du+",
                "\\drg",
                "\\conninfo")) {
            assertThat(psql(command)).as(command).doesNotContain("ERROR");
        }
        assertThat(psql("\\l")).contains("freshet|freshet|UTF8");
    }

    @Test
    void jdbcReadsMetadata() throws SQLException {
        DatabaseMetaData meta = client.jdbc().getMetaData();
        assertThat(pick(meta.getSchemas(), "TABLE_SCHEM")).contains("orders", "public");
        assertThat(pick(meta.getTables(null, null, "cat%", null), "TABLE_NAME", "TABLE_TYPE"))
                .containsExactly("cat_pkey|INDEX", "cat_total|MATERIALIZED VIEW", "cat|TABLE");
        assertThat(pick(meta.getColumns(null, "orders", "cat", "%"), "COLUMN_NAME", "TYPE_NAME", "IS_NULLABLE"))
                .containsExactly("n|numeric|NO", "Key|text|NO", "id|int4|NO");
        assertThat(pick(meta.getPrimaryKeys(null, "orders", "cat"), "COLUMN_NAME", "KEY_SEQ"))
                .containsExactly("id|1", "Key|2");
        assertThat(pick(meta.getIndexInfo(null, "orders", "cat", true, false), "INDEX_NAME", "COLUMN_NAME"))
                .containsExactly("cat_pkey|id", "cat_pkey|Key");
        assertThat(pick(meta.getImportedKeys(null, "orders", "cat"), "FK_NAME")).isEmpty();
        assertThat(pick(meta.getTypeInfo(), "TYPE_NAME")).contains("int8", "timestamptz");
        assertThat(pick(meta.getTablePrivileges(null, "public", "cat_total"), "GRANTEE", "PRIVILEGE"))
                .contains("cat_user|SELECT");
        assertThat(pick(meta.getBestRowIdentifier(null, "orders", "cat", 0, false), "COLUMN_NAME"))
                .containsExactlyInAnyOrder("id", "Key");
        assertThat(pick(meta.getCatalogs(), "TABLE_CAT")).containsExactly("freshet");
        assertThat(meta.getSQLKeywords()).isNotEmpty();
    }

    @Test
    void jdbcFindsNoneOfWhatFreshetLacks() throws SQLException {
        DatabaseMetaData meta = client.jdbc().getMetaData();
        for (ResultSet none : List.of(
                meta.getExportedKeys(null, "orders", "cat"),
                meta.getProcedures(null, "public", "%"),
                meta.getFunctions(null, "public", "%"),
                meta.getProcedureColumns(null, "public", "%", "%"),
                meta.getFunctionColumns(null, "public", "%", "%"),
                meta.getUDTs(null, "public", "%", null))) {
            assertThat(Client.rows(none)).isEmpty();
        }
    }

    @Test
    void theInformationSchemaShowsARoleOnlyItsOwn() throws SQLException {
        try (Client limited = Client.as("cat_user", "secret")) {
            assertThat(
                            limited.rows(
                                    "SELECT table_name, column_name, data_type FROM information_schema.columns WHERE table_schema !~ '^(pg_catalog|information_schema)$'"))
                    .containsExactly("cat_total|sum|numeric");
            assertThat(limited.rows("SELECT relname FROM pg_class WHERE oid >= 16384"))
                    .containsExactly("cat_total");
            assertThat(limited.rows("SELECT rolname FROM pg_roles")).containsExactly("freshet", "cat_user");
            assertThat(limited.error("SELECT 'orders.cat'::regclass")).isEqualTo("42P01");
        }
    }

    @Test
    void listsCanBeUnnestedUpToALimit() throws SQLException {
        assertThat(client.rows("SELECT n, s FROM unnest('{2,0,1}'::int[]) n, generate_series(1, n) s ORDER BY 1, 2"))
                .containsExactly("1|1", "2|1", "2|2");
        assertThat(client.error("SELECT * FROM unnest(ARRAY[100000001]) n, generate_series(1, n) s"))
                .isEqualTo("54000");
    }
}
