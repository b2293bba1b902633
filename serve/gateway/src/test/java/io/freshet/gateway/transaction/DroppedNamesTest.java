package io.freshet.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Property.UnfinishedRun;
import io.freshet.catalog.SinkDef;
import io.freshet.sql.Sql;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whichever statement has dropped a sink finds its run again. */
class DroppedNamesTest {
    private Catalog catalog = Catalog.empty(List.of("s"));
    private long lastId = 100;

    @BeforeEach
    void createSink() {
        run("""
                CREATE TABLE s.t (k int PRIMARY KEY, n int); CREATE TABLE s.other (k int PRIMARY KEY); CREATE SCHEMA low;
                CREATE FUNCTION twice(n int) RETURNS int LANGUAGE sql IMMUTABLE RETURN 2 * n; CREATE VIEW low.plain AS TABLE s.t;
                CREATE MATERIALIZED VIEW middle AS SELECT k, twice(n) FROM low.plain; CREATE ROLE ann; ALTER TABLE middle OWNER TO ann;
                CREATE MATERIALIZED VIEW top AS SELECT * FROM middle JOIN s.other USING (k)""");
        catalog = catalog.apply(new CatalogChange.CreateSink(new SinkDef(
                ++lastId,
                "k",
                catalog.view("top").orElseThrow().relation(),
                List.of("k"),
                new SinkDef.Topic("", "t", Map.of(), ""),
                1)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP SINK k",
                "DROP MATERIALIZED VIEW IF EXISTS top CASCADE",
                "ALTER SINK k STOP; DROP MATERIALIZED VIEW IF EXISTS public.middle CASCADE",
                "DROP VIEW IF EXISTS low.plain CASCADE",
                "DROP FUNCTION IF EXISTS twice(int) CASCADE",
                "DROP SCHEMA IF EXISTS low CASCADE",
                "DROP TABLE IF EXISTS s.t CASCADE",
                "ALTER TABLE s.t DROP COLUMN IF EXISTS n CASCADE",
                "DROP OWNED BY ann CASCADE"
            })
    void andNoOtherDoes(String drop) {
        run(drop);

        assertThat(findsTheRun(drop)).isTrue();
        assertThat(
                        findsTheRun(
                                "DROP TABLE s.other CASCADE; DROP VIEW IF EXISTS public.plain CASCADE; DROP SINK IF EXISTS top"))
                .isFalse();
    }

    @Test
    void aDropWithoutCascadeHasEndedNoSink() {
        run("DROP MATERIALIZED VIEW top CASCADE");

        assertThat(findsTheRun("DROP MATERIALIZED VIEW IF EXISTS top")).isFalse();
    }

    private void run(String script) {
        for (Parsed parsed : Sql.parse(script)) {
            Environment environment = new Environment(catalog, SystemObjects.NONE, () -> ++lastId);
            catalog = catalog.apply(
                    ((Bound.Define) Sql.bind(parsed, environment, List.of()).statement()).changes());
        }
    }

    private boolean findsTheRun(String script) {
        DroppedNames names = new DroppedNames();
        Sql.parse(script).forEach(parsed -> names.note(parsed.statement(), "bob"));
        return catalog.properties(UnfinishedRun.class)
                .flatMap(run -> run.dropped().stream())
                .anyMatch(names::mayMean);
    }
}
