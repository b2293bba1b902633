package io.freshet.e2e.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.plan.TableDef;
import io.freshet.servers.PostgresServer;
import io.freshet.sql.Sql;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Frames of months and days, over rows that come and go around the ends of months and the changes of the clocks. */
class RollingFramesTest {
    private static final List<String> DAYS = List.of(
            "2025-01-27",
            "2025-02-26",
            "2025-03-07",
            "2025-03-08",
            "2025-03-27",
            "2025-04-27",
            "2025-10-31",
            "2025-11-01");
    private static final int IDS = 120;
    private static final int STEPS = 25;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        timestamp   | at RANGE '1 month' PRECEDING
        timestamp   | at RANGE BETWEEN CURRENT ROW AND '1 month' FOLLOWING
        timestamp   | at DESC RANGE BETWEEN '1 month' PRECEDING AND '1 month 2 hours' FOLLOWING
        timestamptz | at RANGE BETWEEN '1 day' PRECEDING AND '1 day' FOLLOWING
        timestamptz | at DESC RANGE BETWEEN '1 month 1 day' PRECEDING AND '1 day' PRECEDING
        """)
    void aViewEqualsPostgresAfterEveryStep(String type, String frame) throws SQLException {
        String definition = "CREATE TABLE s.t (id integer PRIMARY KEY, at " + type + ")";
        String query = "SELECT id, sum(id) OVER (ORDER BY " + frame + ") AS total FROM s.t";
        String zone = "America/New_York";
        Database database = new Database();
        database.define(definition);
        TableDef table = database.catalog().table("s", "t").orElseThrow();
        Environment environment = new Environment(database.catalog(), SystemObjects.NONE, () -> 100).inZone(zone);
        Bound.Define bound = (Bound.Define)
                Sql.bind(Sql.parse("CREATE MATERIALIZED VIEW v AS " + query).getFirst(), environment, List.of())
                        .statement();
        ViewDef view = ((CatalogChange.CreateView) bound.changes().getFirst()).view();
        Engine engine = new Engine(List.of(view), database.catalog(), 2, Map.of());

        Random random = new Random(frame.hashCode());
        Map<Integer, List<String>> rows = new TreeMap<>();
        try (Connection postgres = PostgresServer.shared().newDatabase();
                Statement oracle = postgres.createStatement()) {
            oracle.execute("CREATE SCHEMA s; " + definition + "; SET TIME ZONE '" + zone + "'");
            for (int step = 0; step < STEPS; step++) {
                for (int changes = step == 0 ? 2 * IDS : 1 + random.nextInt(3); changes > 0; changes--) {
                    int id = random.nextInt(IDS);
                    rows.put(id, List.of(String.valueOf(id), time(random)));
                }
                oracle.execute("TRUNCATE s.t; INSERT INTO s.t VALUES "
                        + rows.values().stream()
                                .map(row -> "(" + row.getFirst() + ", '" + row.getLast() + "')")
                                .collect(Collectors.joining(", ")));
                engine.feed(database.replace(table, List.copyOf(rows.values())));
                engine.finishStep();

                Answer expected = Answer.of(Oracle.rows(oracle.executeQuery(query)), List.of());
                assertThat(engine.read(view, List.of()).rows())
                        .as("step %d", step)
                        .containsExactlyElementsOf(expected.rows());
            }
        }
    }

    /** Half of them are in the hours of the night when clocks change. */
    private static String time(Random random) {
        LocalDateTime day = LocalDate.parse(DAYS.get(random.nextInt(DAYS.size())))
                .plusDays(random.nextInt(5))
                .atStartOfDay();
        return day.plusMinutes(10L * (random.nextBoolean() ? 30 + random.nextInt(18) : random.nextInt(144))) + ":00+00";
    }
}
