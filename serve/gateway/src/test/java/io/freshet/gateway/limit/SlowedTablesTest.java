package io.freshet.gateway.limit;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.core.ClusterVersion;
import io.freshet.core.Versions;
import io.freshet.sql.Sql;
import io.freshet.sql.bind.Replanner;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view of a role that may only read, made while the cluster spoke the version of release 0.4.1. */
class SlowedTablesTest {
    private final AtomicLong ids = new AtomicLong(1000);
    private Catalog catalog = Catalog.empty(List.of("s"));

    @AfterEach
    void speakTheNewestVersionAgain() {
        ClusterVersion.raiseTo(Versions.OF_THIS_BUILD.newest());
    }

    /** The raise keeps the first, and plans the second again. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM s.t",
                "WITH RECURSIVE r (id) AS (SELECT 1 UNION SELECT t.id FROM s.t JOIN r ON t.parent = r.id) TABLE r"
            })
    void itSlowsWritersUntilItIsReplaced(String query) {
        ClusterVersion.startAtOldest();
        run("CREATE TABLE s.t (id integer PRIMARY KEY, parent integer)");
        run("CREATE ROLE analyst");
        run("GRANT SELECT ON s.t TO analyst");
        run("CREATE MATERIALIZED VIEW v AS " + query);
        run("ALTER MATERIALIZED VIEW v OWNER TO analyst");
        long table = catalog.table("s", "t").orElseThrow().id();
        assertThat(SlowedTables.of(newest(), catalog)).containsExactly(table);

        ClusterVersion.raiseTo(7);
        Catalog before = catalog;
        catalog = catalog.apply(Replanner.raise(catalog, newest(), 7, _ -> {}, ids::incrementAndGet));
        assertThat(newest().version()).isEqualTo(7);
        assertThat(catalog.replacements().drafts()).hasSize(query.contains("RECURSIVE") ? 1 : 0);
        assertThat(SlowedTables.of(newest(), catalog)).containsExactly(table);

        catalog = before;
        run("CREATE OR REPLACE MATERIALIZED VIEW v AS " + query + " LIMIT 5");
        assertThat(SlowedTables.of(newest(), catalog)).isEmpty();
    }

    private ViewDef newest() {
        ViewDef view = catalog.view("v").orElseThrow();
        return catalog.replacements().draftOf(view).orElse(view);
    }

    private void run(String sql) {
        Environment environment = new Environment(catalog, SystemObjects.NONE, ids::incrementAndGet);
        Bound bound =
                Sql.bind(Sql.parse(sql).getFirst(), environment, List.of()).statement();
        catalog = catalog.apply(((Bound.Define) bound).changes());
    }
}
