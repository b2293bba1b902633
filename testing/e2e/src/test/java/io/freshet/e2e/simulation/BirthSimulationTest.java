package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first moment of a view whose input gets other sources between its CREATE and its COMMIT. */
class BirthSimulationTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "a.one JOIN b.one USING (id) | a.one | a",
                "a.one | a.one JOIN b.one USING (id) | a b",
                "a.one | b.one | b",
                "a.one | a.one WHERE at < now() | a time"
            })
    void aViewStartsFromTheSourcesThatItHasOnceItIsCommitted(String before, String after, String sources) {
        Scenario scenario = new Scenario(3, 1);
        SqlGateways sql = new SqlGateways(scenario);
        scenario.loaded = false;
        for (String table : new String[] {"a.one", "b.one"}) {
            sql.run("CREATE TABLE " + table + " (id int PRIMARY KEY, at timestamptz)");
            sql.run("INSERT INTO " + table + " VALUES (1, '2000-01-01')");
        }
        sql.run("CREATE MATERIALIZED VIEW input AS SELECT id FROM " + before);
        SqlClient creator = SqlClient.patient(scenario.sim, sql, "gateway-1");

        creator.run("BEGIN; CREATE MATERIALIZED VIEW dependent AS SELECT id FROM input");
        creator.run("CREATE MATERIALIZED VIEW further AS SELECT id FROM dependent");
        sql.run("CREATE OR REPLACE MATERIALIZED VIEW input AS SELECT id FROM " + after);
        assertThat(creator.run("COMMIT").succeeded()).isTrue();

        for (String view : new String[] {"dependent", "further"}) {
            assertThat(sql.run("SELECT count(*) FROM " + view)).isEqualTo("1");
            assertThat(Frontier.parse(sql.run("SELECT * FROM " + view + "; SHOW freshet.frontier"))
                            .sources())
                    .containsExactly(sources.split(" "));
        }
    }
}
