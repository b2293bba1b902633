package io.freshet.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drops of what only a pending replacement reads. */
class CascadeTest {
    private final AtomicLong ids = new AtomicLong();
    private Catalog catalog = Catalog.empty(List.of("s"));

    CascadeTest() {
        run("CREATE TABLE s.t (id integer PRIMARY KEY, c integer)");
        run("CREATE TABLE s.other (id integer PRIMARY KEY)");
        run("CREATE MATERIALIZED VIEW base AS SELECT id FROM s.t");
        run("CREATE MATERIALIZED VIEW kept AS SELECT id FROM s.other");
        run("CREATE OR REPLACE MATERIALIZED VIEW kept AS SELECT c AS id FROM s.t JOIN base USING (id)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE s.t", "DROP MATERIALIZED VIEW base", "ALTER TABLE s.t DROP COLUMN c"})
    void aCascadeGivesTheReplacementUpAndKeepsItsView(String drop) {
        assertFails(drop, SqlState.DEPENDENT_OBJECTS_STILL_EXIST);

        run(drop + " CASCADE");
        assertThat(catalog.replacements().drafts()).isEmpty();
        assertThat(catalog.view("kept").orElseThrow().sql()).contains("s.other");
    }

    @Test
    void oneThatIsSwitchingIsAConflict() {
        catalog = catalog.apply(new CatalogChange.CloseViews(
                catalog.replacements().drafts().stream().map(ViewDef::id).toList()));

        assertFails("DROP TABLE s.t CASCADE", SqlState.SERIALIZATION_FAILURE);
    }

    private void assertFails(String sql, SqlState state) {
        assertThatThrownBy(() -> run(sql))
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(state));
    }

    private void run(String sql) {
        Environment environment = new Environment(catalog, SystemObjects.NONE, ids::incrementAndGet);
        catalog = catalog.apply(((Bound.Define) Sql.bind(Sql.parse(sql).getFirst(), environment, List.of())
                        .statement())
                .guarded());
    }
}
