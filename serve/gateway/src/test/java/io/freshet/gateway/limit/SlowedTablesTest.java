package io.freshet.gateway.limit;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.plan.Plan;
import io.freshet.sql.Sql;
import io.freshet.sql.bind.Replanner;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view of a role that may only read, made while the cluster spoke the version of release 0.4.1. */
class SlowedTablesTest {
    private final AtomicLong ids = new AtomicLong(1000);
    private Catalog catalog = Catalog.empty(List.of("s"));

    /** The raise keeps the first, and plans the second again. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM s.t",
                "WITH RECURSIVE r (id) AS (SELECT 1 UNION SELECT t.id FROM s.t JOIN r ON t.parent = r.id) TABLE r"
            })
    void itSlowsWritersUntilItIsReplaced(String query) {

        run("CREATE TABLE s.t (id integer PRIMARY KEY, parent integer)");
        run("CREATE ROLE analyst");
        run("GRANT SELECT ON s.t TO analyst");
        catalog = catalog.apply(
                List.of(new CatalogChange.CreateView(asOfVersion6("CREATE MATERIALIZED VIEW v AS " + query))));
        run("ALTER MATERIALIZED VIEW v OWNER TO analyst");
        long table = catalog.table("s", "t").orElseThrow().id();
        assertThat(SlowedTables.of(newest(), catalog)).containsExactly(table);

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

    private ViewDef asOfVersion6(String sql) {
        ViewDef v = ((CatalogChange.CreateView) changesOf(sql).getFirst()).view();
        return new ViewDef(
                v.id(),
                v.name(),
                v.sql(),
                v.columns(),
                withLimitOfRounds(v.plan()),
                v.sources(),
                v.relation(),
                v.since(),
                v.references(),
                v.failure(),
                v.timeZone(),
                "6",
                v.writtenAt(),
                v.called(),
                v.wording(),
                null);
    }

    private static Plan withLimitOfRounds(Plan plan) {
        return plan instanceof Plan.Recursive r
                ? new Plan.Recursive(r.base(), r.step(), r.distinct(), r.rounds(), r.wanted(), null)
                : plan.mapInputs(SlowedTablesTest::withLimitOfRounds);
    }

    private void run(String sql) {
        catalog = catalog.apply(changesOf(sql));
    }

    private List<CatalogChange> changesOf(String sql) {
        Environment environment = new Environment(catalog, SystemObjects.NONE, ids::incrementAndGet);
        Bound bound =
                Sql.bind(Sql.parse(sql).getFirst(), environment, List.of()).statement();
        return ((Bound.Define) bound).changes();
    }
}
