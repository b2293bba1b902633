package io.freshet.e2e.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.plan.TableDef;
import io.freshet.sql.Sql;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.rel.Lists;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Keeps TPC-H's 22 queries as one group of views, at {@code -Dtpch.scale}, while rows of every table come and go. */
class TpchTest {
    private static final double SCALE = Double.parseDouble(System.getProperty("tpch.scale", "0.01"));
    private static final int QUERIES = 22;
    private static final int ROUNDS = 4;

    private final Database database = new Database();

    @Test
    void allQueriesStayRightUnderInsertsAndDeletes() throws SQLException, IOException {
        try (Oracle oracle = new Oracle()) {
            oracle.reset();
            oracle.execute("SET statement_timeout = 0");
            for (TpchTable<?> table : TpchTable.getTables()) {
                load(table, oracle);
            }
            oracle.execute("CREATE INDEX ON lineitem (l_partkey); CREATE INDEX ON orders (o_custkey); ANALYZE");
            List<ViewDef> views = new ArrayList<>();
            for (int number = 1; number <= QUERIES; number++) {
                views.add(defineQuery(number, oracle));
            }
            Engine engine = new Engine(views, database.catalog(), 3, Map.of());
            Set<String> answered = new HashSet<>();
            for (int round = 0; round < ROUNDS; round++) {
                for (TableDef table : database.catalog().tables()) {
                    engine.feed(database.replace(table, keepShare(table, round, oracle)));
                }
                engine.finishStep();
                for (ViewDef view : views) {
                    Answer expected = oracle.read(view.name(), List.of());
                    assertThat(engine.read(view, List.of()))
                            .as("%s in round %d", view.name(), round)
                            .isEqualTo(expected);
                    expected.rows().stream().findAny().ifPresent(_ -> answered.add(view.name()));
                }
            }
            assertThat(answered).as("queries that had rows").hasSize(QUERIES);
        }
    }

    /** Each round but the second leaves out a different fifth of the table. */
    private static List<List<String>> keepShare(TableDef table, int round, Oracle oracle) throws SQLException {
        String name = table.name();
        String kept = round == 1 ? "true" : "hashtext(whole::text || " + round + ") % 5 <> 0";
        oracle.execute(
                "TRUNCATE " + name + "; INSERT INTO " + name + " SELECT * FROM all_" + name + " whole WHERE " + kept);
        return oracle.query("SELECT * FROM " + name);
    }

    /** The queries name their tables without a schema, so each table gets a view of its name. */
    private void load(TpchTable<?> table, Oracle oracle) throws SQLException, IOException {
        String name = table.getTableName();
        int keyColumns = name.equals("partsupp") ? 2 : name.equals("lineitem") ? 4 : 1;
        List<String> key = Lists.map(table.getColumns().subList(0, keyColumns), TpchColumn::getColumnName);
        String definition = table.getColumns().stream()
                .map(column -> column.getColumnName() + " " + type(column) + " NOT NULL, ")
                .collect(Collectors.joining(
                        "", "CREATE TABLE s." + name + " (", "PRIMARY KEY (" + String.join(", ", key) + "))"));
        database.define(definition);
        database.define("CREATE MATERIALIZED VIEW " + name + " AS TABLE s." + name);
        oracle.execute(definition + "; CREATE TABLE all_" + name + " (LIKE " + name + ")");
        StringBuilder lines = new StringBuilder();
        for (TpchEntity row : table.createGenerator(SCALE, 1, 1)) {
            String line = row.toLine();
            lines.append(line, 0, line.length() - 1).append('\n');
        }
        oracle.copy("COPY all_" + name + " FROM STDIN (DELIMITER '|')", lines.toString());
        oracle.execute("INSERT INTO " + name + " TABLE all_" + name);
    }

    private static String type(TpchColumn<?> column) {
        return switch (column.getType().getBase()) {
            case INTEGER -> "integer";
            case IDENTIFIER -> "bigint";
            case DATE -> "date";
            case DOUBLE -> "numeric(15, 2)";
            case VARCHAR -> "text";
        };
    }

    /** A query's file may first define a view of its own. */
    private ViewDef defineQuery(int number, Oracle oracle) throws SQLException, IOException {
        try (InputStream file = TpchTable.class.getResourceAsStream("queries/q" + number + ".sql")) {
            String text = new String(file.readAllBytes(), StandardCharsets.UTF_8)
                    .replace("CREATE OR REPLACE VIEW", "CREATE MATERIALIZED VIEW");
            for (Parsed statement : Sql.parse(text)) {
                String definition = statement.text().startsWith("CREATE")
                        ? statement.text()
                        : "CREATE MATERIALIZED VIEW q" + number + " AS " + statement.text();
                database.define(definition);
                oracle.execute(definition.replace("MATERIALIZED ", ""));
            }
        }
        oracle.execute("PREPARE q" + number + " AS TABLE q" + number);
        return database.catalog().view("q" + number).orElseThrow();
    }
}
