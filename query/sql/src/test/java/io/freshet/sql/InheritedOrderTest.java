package io.freshet.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.sql.bind.Replanner;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A view depends on the columns of an order that it takes from a subquery. */
class InheritedOrderTest {
    private static final String ORDERED = "(SELECT * FROM %s ORDER BY d DESC, id) q";
    private static final String LEAD = "SELECT id, lead(id) OVER () FROM " + ORDERED;
    private static final String ROW_BY_ROW = "SELECT id, lead(n) OVER () FROM %s, generate_series(1, id) n";
    static final List<String> BY_D = List.of(
            LEAD,
            "SELECT id, lag(id) OVER (PARTITION BY c ORDER BY id / 2) FROM " + ORDERED,
            "SELECT id, sum(id) OVER (ROWS 1 PRECEDING), rank() OVER (ORDER BY c) FROM " + ORDERED,
            "SELECT id, array_agg(id) OVER () FROM " + ORDERED,
            "SELECT id, ntile(2) OVER () FROM " + ORDERED,
            "SELECT id, lead(id) OVER (ORDER BY id) FROM " + ORDERED + ", generate_series(1, 2)",
            "SELECT id FROM (SELECT id, row_number() OVER () n, rank() OVER () FROM " + ORDERED + ") r WHERE n < 3",
            "SELECT id, lead(id) OVER () FROM (SELECT id FROM " + ORDERED + " UNION ALL SELECT 0) u",
            "SELECT x FROM s.other o, LATERAL (SELECT lead(id + o.k) OVER () x FROM " + ORDERED + ") l",
            "SELECT x FROM s.other o, LATERAL (SELECT lead(id) OVER () x FROM " + ORDERED + " WHERE c = o.k) l",
            "SELECT x FROM s.other o, LATERAL (SELECT lead(id) OVER () x FROM " + ORDERED + " WHERE c < o.k) l",
            "SELECT id, row_number() OVER () FROM " + ORDERED,
            "SELECT id FROM " + ORDERED + " LIMIT 1",
            "SELECT DISTINCT ON (c) id FROM " + ORDERED,
            "SELECT array_agg(id) FROM " + ORDERED,
            "SELECT json_agg(id) FROM " + ORDERED,
            "SELECT jsonb_object_agg(c, id) FROM " + ORDERED,
            "SELECT ARRAY(SELECT id FROM " + ORDERED + ")");
    static final List<String> NOT_BY_D = List.of(
            "SELECT id FROM " + ORDERED,
            "SELECT id, lag(n) OVER (ORDER BY id, n) FROM %s, generate_series(1, c) n",
            "SELECT id, rank() OVER (ORDER BY c), sum(id) OVER () FROM " + ORDERED,
            "SELECT id, lead(id) OVER (ORDER BY c) FROM (SELECT * FROM %s) q",
            "SELECT id, lead(id) OVER () FROM (SELECT * FROM %s ORDER BY c) q");

    private final AtomicLong ids = new AtomicLong(100);
    private final TableDef followed = new TableDef(
                    10,
                    "shop",
                    "t",
                    List.of(
                            ColumnDef.of("id", SqlType.INT4),
                            ColumnDef.of("c", SqlType.INT4),
                            ColumnDef.of("d", SqlType.INT4)),
                    List.of())
            .with(new Upstream(10, List.of(1L, 2L, 3L), 0, 0, false, Upstream.Heirs.NONE, null, null));
    private Catalog catalog = Catalog.empty(List.of("s"))
            .apply(new CatalogChange.CreateSource(new SourceDef(1, "shop", "postgres", List.of())));

    @BeforeEach
    void makeInputs() {
        run("CREATE TABLE s.t (id int PRIMARY KEY, c int, d int)");
        run("CREATE TABLE s.other (k int PRIMARY KEY)");
        run("CREATE MATERIALIZED VIEW w AS SELECT id, c, d FROM s.other, s.t");
        follow(followed, Set.of());
    }

    @ParameterizedTest
    @FieldSource("BY_D")
    void aReplacedViewStillGivesTheColumn(String query) {
        create(query, "w");

        replaceInput("id, c, 0 AS more, d");

        assertThat(readsOfInput(view())).contains(3).doesNotContain(2);
        assertThatThrownBy(() -> replaceInput("id, c")).hasMessageContaining("cannot drop column d");
        assertThatThrownBy(() -> replaceInput("id, c, d::text")).hasMessageContaining("cannot alter type");
    }

    @ParameterizedTest
    @FieldSource("BY_D")
    void aTableKeepsTheColumn(String query) {
        run("DROP MATERIALIZED VIEW w");
        create(query, "s.t");

        assertThatThrownBy(() -> run("ALTER TABLE s.t DROP d")).hasMessageContaining("cannot drop column d");
        run("ALTER TABLE s.t DROP d CASCADE");
        assertThat(catalog.view("v")).isEmpty();
    }

    @ParameterizedTest
    @FieldSource("BY_D")
    void aViewFailsWhilePostgresLacksTheColumn(String query) {
        create(query, "shop.t");

        follow(followed.withoutColumn(2), Set.of());
        assertThat(view().failure()).contains("column d of shop.t has been dropped");
        follow(followed.withoutColumn(2), Set.of());
        assertThat(view().failure()).contains("column d of shop.t has been dropped");
        follow(followed, Set.of());
        assertThat(view().failure()).isNull();
    }

    @Test
    void aViewFailsIfARestoreIsNotSureOfTheColumn() {
        create(LEAD, "shop.t");

        follow(followed, Set.of(followed.columnId(2)));

        assertThat(view().failure()).contains("it can't be told");
    }

    @ParameterizedTest
    @FieldSource("NOT_BY_D")
    void aColumnThatOrdersNothingMayGo(String query) {
        create(query, "w");

        replaceInput("id, c");

        assertThat(view().failure()).isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, lead(id) OVER (ORDER BY id) FROM " + ORDERED,
                "SELECT id, lead(id) OVER () FROM (SELECT * FROM %s ORDER BY id, d) q"
            })
    void soMayOneThatComesAfterAKey(String query) {
        run("DROP MATERIALIZED VIEW w");
        store(query, "s.t");

        dropAsEarlier();

        assertThat(renewed().failure()).isNull();
    }

    @Test
    void soMayOneOfPostgresThatOnlyKeptAnOuterRowsResultsTogether() {
        create(ROW_BY_ROW, "shop.t");

        follow(followed.withoutColumn(2), Set.of());

        assertThat(view().failure()).isNull();
    }

    @Test
    void anUpgradeBringsBackAnOrderThatWasLost() {
        store(LEAD, "w");
        replaceInput("id, c, 0 AS more, d");

        assertThat(readsOfInput(renewed())).containsExactly(0, 3);
    }

    @Test
    void aReplacementThatAReleaseAllowedIsReplayedAndTheViewSaysWhatIsGone() {
        store(LEAD, "w");

        replaceInput("id, c");

        assertThat(renewed().failure()).contains("column d of public.w has been dropped");
    }

    @Test
    void soIsADropFromATable() {
        run("DROP MATERIALIZED VIEW w");
        store(LEAD, "s.t");

        dropAsEarlier();

        assertThat(renewed().failure()).contains("column d of s.t has been dropped");
    }

    @Test
    void soIsADropInPostgres() {
        store(LEAD, "shop.t");

        catalog = catalog.apply(new CatalogChange.FollowTables(
                1, ids.incrementAndGet(), List.of(followed.withoutColumn(2)), List.of()));

        assertThat(renewed().failure()).contains("column d of shop.t has been dropped");
    }

    @ParameterizedTest
    @FieldSource("NOT_BY_D")
    @ValueSource(strings = ROW_BY_ROW)
    void anUpgradeKeepsAViewThatNeverSortedByWhatIsGone(String query) {
        store(query, "w");

        replaceInput("id, c");

        assertThat(renewed().failure()).isNull();
    }

    private List<Integer> readsOfInput(ViewDef view) {
        return ColumnUse.ofScans(view.plan())
                .get(catalog.view("w").orElseThrow().scan())
                .stream()
                .boxed()
                .toList();
    }

    private ViewDef view() {
        return catalog.view("v").orElseThrow();
    }

    private ViewDef renewed() {
        return Replanner.renew(catalog, List.of(view()), _ -> {}, ids::incrementAndGet)
                .getFirst()
                .view();
    }

    private void create(String query, String input) {
        run("CREATE MATERIALIZED VIEW v AS " + query.formatted(input));
    }

    /** Makes the view as release 0.2.0 did. */
    private void store(String query, String input) {
        ViewDef v = ((CatalogChange.CreateView) bind("CREATE MATERIALIZED VIEW v AS " + query.formatted(input))
                        .getFirst())
                .view();
        catalog = catalog.apply(new CatalogChange.CreateView(new ViewDef(
                v.id(),
                "v",
                v.sql(),
                v.columns(),
                v.plan(),
                v.sources(),
                v.id(),
                null,
                null,
                null,
                null,
                "2 x",
                null)));
    }

    private void replaceInput(String columns) {
        run("CREATE OR REPLACE MATERIALIZED VIEW w AS SELECT " + columns + " FROM s.other, s.t");
        catalog = catalog.apply(new CatalogChange.CloseViews(
                catalog.replacements().drafts().stream().map(ViewDef::id).toList()));
        switchViews();
    }

    private void follow(TableDef table, Set<Long> lost) {
        List<CatalogChange.Replanned> views =
                Replanner.replan(catalog.withTables("shop", List.of(table)), "shop", lost, ids::incrementAndGet);
        catalog = catalog.apply(new CatalogChange.FollowTables(1, ids.incrementAndGet(), List.of(table), views));
        switchViews();
    }

    private void switchViews() {
        catalog = catalog.apply(new CatalogChange.SwitchViews(
                ids.incrementAndGet(),
                catalog.replacements().drafts().stream().collect(Collectors.toMap(ViewDef::id, _ -> Frontier.EMPTY))));
    }

    /** Releases up to 0.4.1 let a column go that a view's text named. */
    private void dropAsEarlier() {
        TableDef table = catalog.table("s", "t").orElseThrow();
        catalog = catalog.apply(
                new CatalogChange.AlterTable(table.withoutColumn(ColumnDef.indexOf(table.columns(), "d"))));
    }

    private void run(String sql) {
        catalog = catalog.apply(bind(sql));
    }

    private List<CatalogChange> bind(String sql) {
        Environment environment = new Environment(catalog, SystemObjects.NONE, ids::incrementAndGet);
        return ((Bound.Define) Sql.bind(Sql.parse(sql).getFirst(), environment, List.of())
                        .statement())
                .changes();
    }
}
