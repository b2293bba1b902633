package io.freshet.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.CatalogEntry;
import io.freshet.catalog.ViewDef;
import io.freshet.core.ClusterVersion;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.expr.SqlType;
import io.freshet.plan.Plan;
import io.freshet.sql.bind.OutdatedViews;
import io.freshet.sql.bind.Replanner;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which of an earlier build's views are made again, and how. */
class RenewalTest {
    private static final String FIRST_TWO = "SELECT id FROM (SELECT id FROM s.t ORDER BY id DESC) s LIMIT 2";
    private static final String WITHOUT_THE_ORDER = "SELECT id FROM (SELECT id FROM s.t) s LIMIT 2";

    private static final Moment MOMENT = new Moment(1, 1, 1, Frontier.EMPTY);

    private final AtomicLong ids = new AtomicLong();
    private final Catalog tables = Catalog.empty(List.of("s"));
    private Catalog catalog = tables.apply(bind(tables, "CREATE TABLE s.t (id integer PRIMARY KEY, c text)"));

    @Test
    void aViewWhoseQueryNowMeansSomethingElseGetsANewPlanOnce() {
        ViewDef old = store(FIRST_TWO, WITHOUT_THE_ORDER);
        CatalogChange.Replanned renewed = renew(old).orElseThrow();
        assertThat(renewed.view().plan()).isEqualTo(view(FIRST_TWO).plan()).isNotEqualTo(old.plan());
        assertThat(renew(renewed.view())).isEmpty();

        Catalog asked = catalog.apply(List.of(new CatalogChange.RenewView(renewed)));
        assertThat(asked.replacements().draftOf(old)).isPresent();
        assertThatThrownBy(() -> asked.apply(
                        List.of(new CatalogChange.RenewView(renew(old).orElseThrow()))))
                .hasMessageContaining("changed meanwhile");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH r AS (SELECT t.c FROM s.t JOIN s.t u ON u.id = t.id + 1 WHERE u.c = 'n') SELECT id, (SELECT count(*) FROM r) FROM s.t JOIN r ON id = r.c::int",
                "WITH r AS (SELECT c FROM s.t WHERE id > 1) SELECT x.c FROM r x, r y WHERE x.c::int > 0",
                "SELECT * FROM (WITH r AS (SELECT c FROM s.t WHERE id > 1) SELECT c FROM r UNION ALL SELECT c FROM r) u WHERE c::int > 0"
            })
    void aWithQueryThatIsReadTwiceIsPlannedAgainAsItWas(String query) {
        ViewDef view = view(query);
        catalog = catalog.apply(List.of(new CatalogChange.CreateView(view)));

        assertThat(Replanner.raise(catalog, view, ClusterVersion.spoken() + 1, _ -> {}, ids::incrementAndGet))
                .singleElement()
                .isInstanceOf(CatalogChange.KeepView.class);
    }

    @Test
    void aRaiseKeepsTheViewsThatMeanTheSameAndShowsTheOthersUntilTheyAreReplaced() {
        int raised = ClusterVersion.spoken() + 1;
        ViewDef same = view(FIRST_TWO);
        ViewDef v = view(WITHOUT_THE_ORDER);
        ViewDef changed = new ViewDef(v.id(), v.name(), FIRST_TWO, v.columns(), v.plan(), v.sources());
        catalog = catalog.apply(List.of(new CatalogChange.CreateView(same), new CatalogChange.CreateView(changed)));

        for (List<ViewDef> views : OutdatedViews.in(catalog, raised)) {
            catalog = catalog.apply(Replanner.raise(catalog, views.getFirst(), raised, _ -> {}, ids::incrementAndGet));
        }

        assertThat(catalog.views())
                .containsExactly(same.atVersion(raised), changed)
                .allMatch(view -> view.isShownAt(MOMENT));
        assertThat(catalog.replacements().drafts())
                .singleElement()
                .matches(draft -> draft.relation() == changed.id() && draft.version() == raised);
        assertThat(OutdatedViews.in(catalog, raised)).isEmpty();
    }

    @Test
    void aViewWithAPatternIsComputedAgainThoughItsPlanIsTheSame() {
        String query = "SELECT id FROM s.t WHERE c ~ '\\s'";
        ViewDef old = store(query, query);
        assertThat(catalog.apply(List.of(new CatalogChange.RenewView(renew(old).orElseThrow())))
                        .replacements()
                        .draftOf(old))
                .isPresent();
    }

    @Test
    void aStoredViewMayWriteItsKeyInAnotherWay() {
        String loose = "SELECT id + (1 + 1) FROM s.t GROUP BY id + 2";
        ViewDef old = store(loose, "SELECT id + 2 FROM s.t GROUP BY id + 2");

        assertThatThrownBy(() -> view(loose)).hasMessageContaining("must appear in the GROUP BY");
        assertThat(renew(old).orElseThrow().view().plan()).isEqualTo(old.plan());
    }

    @Test
    void orAsTheBodyOfTheFunctionThatItGroupsBy() {
        catalog = catalog.apply(bind(catalog, "CREATE FUNCTION tidy(x text) RETURNS text RETURN upper(x)"));
        // The calls stand at the same places in both texts, as the stored wording has them.
        String query = "SELECT %-8s FROM s.t GROUP BY tidy(c)";
        ViewDef v = view(query.formatted("''::text"));
        ViewDef old = new ViewDef(
                v.id(),
                v.storedName(),
                query.formatted("upper(c)"),
                v.columns(),
                v.plan(),
                v.sources(),
                v.relation(),
                v.since(),
                v.references(),
                v.failure(),
                v.timeZone(),
                v.dialect(),
                v.writtenAt(),
                v.called(),
                v.wording(),
                v.needsConsent());
        catalog = catalog.apply(new CatalogChange.CreateView(old));

        catalog = catalog.apply(Replanner.raise(catalog, old, old.version() + 1, _ -> {}, ids::incrementAndGet));

        assertThat(catalog.replacements().drafts()).singleElement().matches(draft -> draft.failure() == null);
    }

    @Test
    void aDroppedColumnThatCouldNotBeNullIsStillNotNull() {
        catalog = catalog.apply(bind(catalog, "CREATE TABLE s.u (id int PRIMARY KEY, gone int NOT NULL)"));
        String query = "SELECT id FROM s.u WHERE gone IS NOT NULL";
        ViewDef old = store(query, query);
        dropAsEarlier("ALTER TABLE s.u DROP COLUMN gone");

        assertThat(renew(old).orElseThrow().view().plan())
                .isEqualTo(view("SELECT id FROM s.u").plan());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH w AS (SELECT gone FROM s.t) SELECT id FROM s.t",
                "WITH w AS (SELECT * FROM s.gone), x AS (SELECT * FROM w) SELECT id FROM s.t",
                "WITH RECURSIVE x AS (SELECT * FROM w), w AS (SELECT * FROM s.gone), y AS (SELECT id FROM s.t) TABLE y"
            })
    void aWithQueryThatIsNeverReadMayNameWhatHasBeenDropped(String query) {
        ViewDef old = store(query, "SELECT id FROM s.t");

        assertThat(renew(old).orElseThrow().view().plan()).isEqualTo(old.plan());
    }

    @Test
    void aWithQueryThatIsReadMayNot() {
        ViewDef old = store("WITH w AS (SELECT gone FROM s.t) SELECT * FROM w", "SELECT id FROM s.t");

        assertThat(renew(old).orElseThrow().view().failure()).contains("gone");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM s.t WHERE true OR EXISTS (SELECT x FROM s.old)",
                "SELECT id FROM s.t WHERE c = 'a' AND (id IN (SELECT x FROM s.old) OR 1 = 1)",
                "SELECT id FROM s.t WHERE id IS NOT NULL OR NOT EXISTS (SELECT x FROM s.old)",
                "SELECT id FROM s.t WHERE c = 'a' OR (false AND id = (SELECT max(x) FROM s.old))",
                "SELECT id FROM s.t WHERE false AND EXISTS (WITH w AS (SELECT x FROM s.old) TABLE w)",
                "SELECT a.id FROM s.t a LEFT JOIN s.t b ON true OR EXISTS (SELECT FROM s.old WHERE x = a.id AND x = b.id)",
                "SELECT c FROM s.t GROUP BY c HAVING min(id) > (SELECT x FROM s.old) OR true",
                "SELECT (SELECT max(id) FROM s.t WHERE true OR EXISTS (SELECT x FROM s.old)) FROM s.t"
            })
    void aBranchThatIsSwitchedOffMayNameWhatHasBeenDropped(String query) {
        catalog = catalog.apply(bind(catalog, "CREATE TABLE s.old (id int PRIMARY KEY, x int)"));
        ViewDef old = store(query, query);
        for (String drop : List.of("ALTER TABLE s.old DROP x", "DROP TABLE s.old")) {
            dropAsEarlier(drop);

            assertThat(renew(old).orElseThrow().view().plan()).isEqualTo(old.plan());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM s.t WHERE false OR EXISTS (TABLE s.gone)",
                "SELECT id FROM s.t WHERE (true OR EXISTS (TABLE s.other)) AND id IN (TABLE s.gone)",
                "SELECT id FROM s.t WHERE (false OR id IN (TABLE s.gone)) IS NOT NULL",
                "SELECT id FROM s.t WHERE (true AND id IN (TABLE s.gone)) OR NOT (true AND id IN (TABLE s.gone))",
                "SELECT (SELECT 1 WHERE true OR EXISTS (SELECT FROM s.gone WHERE x = max(t.id))) AS id FROM s.t t"
            })
    void aBranchThatMayCountMayNot(String query) {
        ViewDef old = store(query, "SELECT max(id) AS id FROM s.t");

        assertThat(renew(old).orElseThrow().view().failure()).contains("gone");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id = 1 OR NULL = (SELECT max(x) FROM s.old)",
                "(SELECT max(x) FROM s.old) + 1 > NULL::int",
                "id = 1 OR (SELECT max(x)::text FROM s.old) LIKE NULL",
                "id = 1 OR (SELECT max(x) FROM s.old) > nullif(1, 1)",
                "id = 1 OR (SELECT max(x) FROM s.old) = CASE WHEN false THEN 1 END + id",
                "id = 1 OR EXISTS (TABLE s.old) = (upper(NULL) = 'A')",
                "(id <> 2 * NULL::int - (SELECT max(x) FROM s.old)) IS NULL"
            })
    void aComparisonWithNullMayNameWhatHasBeenDroppedThoughThePlanChanges(String condition) {
        String query = "SELECT id FROM (SELECT id FROM s.t %s) s WHERE " + condition + " LIMIT 2";
        catalog = catalog.apply(bind(catalog, "CREATE TABLE s.old (id int PRIMARY KEY, x int)"));
        Plan meant = view(query.formatted("ORDER BY id DESC")).plan();
        ViewDef old = store(query.formatted("ORDER BY id DESC"), query.formatted(""));
        dropAsEarlier("DROP TABLE s.old");

        assertThat(renew(old).orElseThrow().view().plan()).isEqualTo(meant).isNotEqualTo(old.plan());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM s.t WHERE id = 1 OR (SELECT max(x) FROM s.old) BETWEEN NULL AND NULL",
                "SELECT id FROM s.t WHERE coalesce((SELECT max(x) FROM s.old) + NULL, 1) = id",
                "SELECT id FROM s.t WHERE coalesce((SELECT avg(x) FROM s.old) * NULL, 1) = id",
                "SELECT id FROM s.t WHERE ((SELECT max(x) FROM s.old) + NULL) IS NULL",
                "SELECT id FROM s.t WHERE id = 1 OR (SELECT max(x)::text FROM s.old) LIKE NULL",
                "SELECT id FROM s.t WHERE id = 1 OR (SELECT max(x) FROM s.old) > nullif(1, 1)",
                "SELECT id FROM s.t WHERE id = 1 OR c = repeat(NULL, (SELECT max(x) FROM s.old))",
                "SELECT id FROM s.t WHERE id = 1 OR EXISTS (TABLE s.old) = nullif(true, true)",
                "SELECT c FROM s.t GROUP BY c HAVING min(id) = 1 OR NULL = (SELECT max(x) FROM s.old)"
            })
    void anySubqueryThatTheSamePlanLeavesOutMayNameWhatHasBeenDropped(String query) {
        catalog = catalog.apply(bind(catalog, "CREATE TABLE s.old (id int PRIMARY KEY, x int)"));
        ViewDef old = store(query, query);
        for (String drop : List.of("ALTER TABLE s.old DROP x", "DROP TABLE s.old")) {
            dropAsEarlier(drop);

            assertThat(renew(old).orElseThrow().view().plan()).isEqualTo(old.plan());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM s.t WHERE id = (TABLE s.gone)",
                "SELECT id FROM s.t WHERE NULL IS DISTINCT FROM (TABLE s.gone)",
                "SELECT id FROM s.t WHERE ARRAY[id] = NULL || ARRAY(TABLE s.gone)",
                "SELECT id FROM s.t WHERE (id, NULL) < (SELECT x, x FROM s.gone)",
                "SELECT id FROM s.t WHERE NULL = ALL (TABLE s.gone)",
                "SELECT (SELECT 1 WHERE NULL = (SELECT max(t.id) FROM s.gone)) AS id FROM s.t t"
            })
    void aSubqueryThatMayCountMayNot(String query) {
        ViewDef old = store(query, "SELECT max(id) AS id FROM s.t");

        assertThat(renew(old).orElseThrow().view().failure()).contains("gone");
    }

    @Test
    void aViewThatIsRefusedNowFails() {
        ViewDef old = store(
                "SELECT id FROM s.t WHERE ARRAY[id] = ARRAY[length(c)::bigint]",
                "SELECT id FROM s.t WHERE id = length(c)");

        ViewDef renewed = renew(old).orElseThrow().view();
        assertThat(renewed.failure()).contains("can't be planned by this release", "operator does not exist");
        assertThat(renewed.plan().find(Plan.TableScan.class)).isEmpty();
    }

    @Test
    void anyOtherViewIsComputedAgainAndIsNotShownMeanwhile() {
        String query = "SELECT c, sum(id + 1) FROM s.t GROUP BY c";
        ViewDef old = store(query, query);

        assertThat(old.isShownAt(MOMENT)).isFalse();
        assertThat(renew(old).orElseThrow().view().isShownAt(MOMENT)).isTrue();
    }

    @Test
    void viewsThatReadEachOtherAreRenewedTogetherEvenIfAColumnChangesItsType() {
        ViewDef input = store("SELECT id::bigint FROM s.t", "SELECT id FROM s.t");
        ViewDef apart = store(FIRST_TWO, FIRST_TWO);
        String query = "SELECT max(id) FROM " + input.name();
        ViewDef reader = store(query, query);
        assertThat(OutdatedViews.in(catalog, ClusterVersion.spoken()))
                .containsExactly(List.of(input, reader), List.of(apart));

        catalog = catalog.apply(Replanner.renew(catalog, List.of(input, reader), _ -> {}, ids::incrementAndGet).stream()
                .<CatalogChange>map(CatalogChange.RenewView::new)
                .toList());

        assertThat(catalog.replacements().drafts())
                .hasSize(2)
                .allMatch(draft -> draft.isShownAt(MOMENT) && draft.types().equals(List.of(SqlType.INT8)));
        assertThat(OutdatedViews.in(catalog, ClusterVersion.spoken())).containsExactly(List.of(apart));
    }

    @Test
    void aNewDefinitionOverAnOutdatedViewIsNotShownEither() {
        ViewDef old = store(FIRST_TWO, WITHOUT_THE_ORDER);
        catalog = catalog.apply(bind(catalog, "CREATE MATERIALIZED VIEW made AS SELECT id FROM " + old.name()));
        catalog = catalog.apply(bind(catalog, "CREATE MATERIALIZED VIEW replaced AS SELECT id FROM s.t"));
        catalog = catalog.apply(
                bind(catalog, "CREATE OR REPLACE MATERIALIZED VIEW replaced AS SELECT id FROM " + old.name()));

        assertThat(catalog.view("made").orElseThrow().isShownAt(MOMENT)).isFalse();
        assertThat(catalog.replacements().drafts()).singleElement().matches(draft -> !draft.isShownAt(MOMENT));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a, b    | b, a       | SELECT * FROM %s                                   | SELECT a, b FROM %s
            a, b    | a, id, b   | SELECT * FROM %s                                   | SELECT a, b FROM %s
            id, a   | id, b, a   | SELECT sum(y) FROM %s q (x, y)                     | SELECT sum(a) FROM %s
            a, b    | b, a       | SELECT x - y AS z FROM %s q (x, y)                 | SELECT a - b FROM %s
            a       | a, id      | SELECT count(*) FROM (SELECT DISTINCT * FROM %s) q | SELECT count(*) FROM (SELECT DISTINCT a FROM %s) q
            a, b    | id, b, a   | SELECT a FROM (SELECT a, b FROM %s) q WHERE a > 0  | SELECT a FROM (SELECT a, b FROM %s) q WHERE a > 0
            a, b    | a, b       | SELECT y, x FROM %s q (x, y)                       | SELECT b, a FROM %s
            """)
    void aViewOverOneThatWasReplacedKeepsItsColumns(String before, String after, String query, String meaning) {
        ViewDef renewed =
                renew(overReplaced(before, after, query)).orElseThrow().view();

        assertThat(renewed.plan()).isEqualTo(view(meaning.formatted("input")).plan());
    }

    @Test
    void aViewFailsIfItsPlanDoesNotTellWhichColumnsItTook() {
        ViewDef old = overReplaced("a, b", "b, a", "SELECT sum(x - y) FROM %s q (x, y)");

        assertThat(renew(old).orElseThrow().view().failure()).contains("not clear which columns");
    }

    /** A view as release 0.1.0 left it when its input had been replaced. */
    private ViewDef overReplaced(String before, String after, String query) {
        String input = "CREATE OR REPLACE MATERIALIZED VIEW input AS SELECT %s FROM s.u";
        catalog = catalog.apply(bind(catalog, "CREATE TABLE s.u (id int PRIMARY KEY, a int, b int)"));
        catalog = catalog.apply(bind(catalog, input.formatted(before)));
        catalog = catalog.apply(List.of(new CatalogChange.CreateView(view(query.formatted("input")))));
        catalog = catalog.apply(bind(catalog, input.formatted(after) + " WHERE id > 0"));
        List<ViewDef> drafts = List.copyOf(catalog.replacements().drafts());
        List<Long> both = drafts.stream().map(ViewDef::id).toList();
        catalog = catalog.apply(List.of(
                new CatalogChange.CloseViews(both),
                new CatalogChange.SwitchViews(
                        1, Map.of(both.getFirst(), Frontier.EMPTY, both.getLast(), Frontier.EMPTY))));
        ViewDef v = drafts.getLast();
        return new ViewDef(
                v.id(),
                v.name(),
                v.sql(),
                v.columns(),
                v.plan(),
                v.sources(),
                v.relation(),
                null,
                null,
                null,
                null,
                null,
                null);
    }

    /** Stores a query as release 0.1.0 did, with the plan that another has now. */
    private ViewDef store(String query, String plannedAs) {
        ViewDef v = view(plannedAs);
        ViewDef old = new ViewDef(
                v.id(),
                v.name(),
                query,
                v.columns(),
                v.plan(),
                v.sources(),
                v.id(),
                null,
                null,
                null,
                null,
                null,
                null);
        catalog = catalog.apply(List.of(new CatalogChange.CreateView(old)));
        return old;
    }

    private Optional<CatalogChange.Replanned> renew(ViewDef view) {
        return Replanner.renew(catalog, List.of(view), _ -> {}, ids::incrementAndGet).stream()
                .findFirst();
    }

    /** Releases up to 0.4.1 kept only what plans need from being dropped. */
    private void dropAsEarlier(String drop) {
        List<CatalogEntry> withoutViews = catalog.entries().stream()
                .filter(entry -> !(entry instanceof CatalogEntry.View))
                .toList();
        catalog = catalog.apply(bind(Catalog.of(new Catalog.Snapshot(0, withoutViews)), drop));
    }

    private ViewDef view(String query) {
        return ((CatalogChange.CreateView) bind(catalog, "CREATE MATERIALIZED VIEW v" + ids.get() + " AS " + query)
                        .getFirst())
                .view();
    }

    private List<CatalogChange> bind(Catalog in, String sql) {
        return ((Bound.Define) Sql.bind(
                                Sql.parse(sql).getFirst(),
                                new Environment(in, SystemObjects.NONE, ids::incrementAndGet),
                                List.of())
                        .statement())
                .changes();
    }
}
