package io.freshet.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Check;
import io.freshet.core.ClusterVersion;
import io.freshet.core.Frontier;
import io.freshet.expr.Collation;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import io.freshet.expr.locale.Collations;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.bind.OutdatedViews;
import io.freshet.sql.bind.Replanner;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import io.freshet.sql.print.Export;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A view means what it meant while its database's enums and conventions change. */
class FollowedMeaningsTest {
    private static final List<String> LABELS = List.of("new", "paid");

    private final AtomicLong ids = new AtomicLong(100);
    private Catalog catalog = Catalog.empty(List.of("s"))
            .apply(new CatalogChange.CreateSource(new SourceDef(1, "shop", "postgres", List.of())));

    @BeforeEach
    void followATable() {
        follow(LABELS, 1, null);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT k FROM shop.orders WHERE state = '%s'",
                "SELECT k, '%s'::state::text FROM shop.orders",
                "SELECT k FROM orders WHERE state = '%s'"
            })
    void aLabelIsFollowedThroughRenamingsAndNewIds(String query) {
        create("orders", "SELECT * FROM shop.orders");
        create("v", query.formatted("paid"));

        follow(List.of("paid", "settled"), 1, null);
        follow(List.of("paid", "settled"), 11, null);
        follow(List.of("paid", "done"), 11, null);

        assertThat(planOf("v")).isEqualTo(bind("w", query.formatted("done")).plan());
    }

    @Test
    void aRenamingIsRememberedWhileAnotherTableStillHasTheOldType() {
        List<String> swapped = List.of("paid", "settled");
        create("v", "SELECT k FROM shop.orders WHERE state = 'paid'");
        follow(swapped, 1, null);

        follow(List.of(table(10, "orders", swapped, 11, null), table(20, "refunds", swapped, 1, null)));

        assertThat(planOf("v"))
                .isEqualTo(bind("w", "SELECT k FROM shop.orders WHERE state = 'settled'")
                        .plan());
    }

    @Test
    void aRenamingIsRememberedWhileTheViewFails() {
        List<String> swapped = List.of("paid", "settled");
        create("v", "SELECT k FROM shop.orders WHERE state = 'paid'");
        follow(swapped, 1, null);

        follow(List.of());
        follow(swapped, 11, null);

        assertThat(planOf("v"))
                .isEqualTo(bind("w", "SELECT k FROM shop.orders WHERE state = 'settled'")
                        .plan());
    }

    @Test
    void aViewThatOnlyNamesAnEnumGetsItsNewLabel() {
        String query = "SELECT k, cardinality(enum_range(NULL::state)) FROM shop.orders";
        create("v", query);
        create("apart", "SELECT cardinality(enum_range(NULL::state))");

        follow(List.of("new", "paid", "lost"), 1, null);

        assertThat(planOf("v")).isEqualTo(bind("w", query).plan());
        assertThat(OutdatedViews.in(catalog, ClusterVersion.spoken()))
                .singleElement()
                .satisfies(apart -> assertThat(Replanner.renew(catalog, apart, _ -> {}, ids::incrementAndGet))
                        .singleElement()
                        .satisfies(renewed -> assertThat(renewed.view().plan())
                                .isEqualTo(bind("w", "SELECT 3").plan())));
    }

    @Test
    void viewsAtAnyDepthTakeTheDatabasesNewCollation() {
        create("keys", "SELECT k FROM shop.orders");
        create("v", "SELECT min(k::text) FROM keys");
        Collation english = Collations.named("en-x-icu").orElseThrow();

        follow(LABELS, 1, english);

        assertThat(planOf("v").types().getFirst().collation()).isEqualTo(english);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT to_jsonb(o) FROM shop.orders o WHERE k > 0",
                "SELECT json_agg(o) FROM shop.orders p JOIN shop.orders o ON o.k = p.k + 1"
            })
    void aWholeRowLosesADroppedColumn(String query) {
        create("v", query);

        dropState();

        assertThat(catalog.view("v").orElseThrow().failure()).isNull();
        assertThat(ColumnUse.ofScans(planOf("v")).values()).allMatch(places -> places.get(0) && !places.get(1));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT to_jsonb(o), state FROM shop.orders o",
                "SELECT to_jsonb(o) FROM shop.orders o WHERE state IS NULL",
                "SELECT to_jsonb(o) FROM shop.orders o ORDER BY state LIMIT 1",
                "SELECT json_agg(o), count(state) FROM shop.orders o",
                "SELECT json_agg(o) FROM shop.orders o GROUP BY state",
                "SELECT to_jsonb(o) FROM shop.orders o JOIN shop.orders p USING (state)",
                "SELECT to_jsonb(o) FROM (SELECT * FROM shop.orders) o",
                "WITH w AS (SELECT state FROM shop.orders) SELECT * FROM w"
            })
    void aViewThatAlsoTakesTheColumnItselfFails(String query) {
        create("v", query);

        dropState();

        assertThat(catalog.view("v").orElseThrow().failure()).contains("column state of shop.orders has been dropped");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        SELECT k FROM shop.orders WHERE state IN ('new', 'paid') | SELECT k FROM shop.orders AS orders (k, state) WHERE state IN ('paid', 'settled')
        SELECT '{paid}'::state[] FROM shop.orders o              | SELECT '{settled}'::shop.stage[] AS state FROM shop.orders AS o (k, state)
        SELECT to_json(o), state FROM shop.orders o              | SELECT to_json(o), state FROM shop.orders AS o (k, state)
        """)
    void anExportWritesTodaysLabelsTypesAndColumns(String query, String exported) {
        create("v", query);
        TableDef old = catalog.table(10).orElseThrow();
        SqlType stage = SqlType.of(TypeKind.ENUM)
                .withDetail(new TypeDetail.Enumeration("public", "stage", List.of("paid", "settled"), List.of(1L, 2L)));

        follow(List.of(new TableDef(
                        10,
                        "shop",
                        "orders",
                        List.of(old.columns().getFirst(), ColumnDef.of("phase", stage)),
                        List.of(0))
                .with(Check.notNull(old.upstream(), "the table's upstream"))));

        assertThat(Export.of(catalog, SystemObjects.NONE).whole())
                .contains("CREATE MATERIALIZED VIEW public.v AS\n" + exported + ";");
    }

    @Test
    void anExportNamesTheViewThatItLacks() {
        create("v", "SELECT state FROM shop.orders");
        run("CREATE VIEW over_v AS TABLE v; COMMENT ON VIEW over_v IS 'x'; GRANT SELECT ON v TO PUBLIC");
        dropState();

        assertThat(Export.of(catalog, SystemObjects.NONE).statements())
                .noneMatch(each -> each.contains("VIEW") || each.contains("public.v"));
        assertThatThrownBy(Export.of(catalog, SystemObjects.NONE)::whole)
                .hasMessageContaining("lacks materialized view v");
    }

    @Test
    void aPlainViewOfLiteralsAndADefaultFollowTheDatabaseBesideThem() {
        follow(LABELS, 1, Collations.named("en-x-icu").orElseThrow());
        run("CREATE VIEW labels AS SELECT upper('é') AS label;"
                + "CREATE FUNCTION title(word text DEFAULT upper('é')) RETURNS text RETURN word");

        assertThat(bind("v", "SELECT label, title() FROM shop.orders, labels").plan())
                .isEqualTo(bind("w", "SELECT label, title(upper('é')) FROM shop.orders, (SELECT upper('é') AS label) l")
                        .plan());
    }

    @Test
    void aFunctionsTextKeepsItsDatabasesCollationBesideABuiltInTable() {
        follow(LABELS, 1, Collations.named("en-x-icu").orElseThrow());
        run(
                "CREATE TABLE s.picked (id int PRIMARY KEY);"
                        + "CREATE FUNCTION state_of(x int) RETURNS text RETURN (SELECT state::text FROM shop.orders WHERE k = x)");

        assertThat(bind("v", "SELECT state_of(id) FROM s.picked")
                        .columns()
                        .getFirst()
                        .type()
                        .collation()
                        .name())
                .isEqualTo("en-x-icu");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            en-x-icu; 'a'
            de-x-icu; p.name COLLATE public."de-x-icu"
            en-x-icu; upper('a')
            en-x-icu; CASE WHEN o.k > 0 THEN 'a' ELSE 'B' END
            en-x-icu; (SELECT min(x) FROM (VALUES ('a'), ('B')) v (x))
            en-x-icu; unnest(ARRAY['a', 'B'])
            en-x-icu; o.k::text || 'a'
            en-x-icu; coalesce(p.name, o.k::text)
            C; p.name || 'a'
            C; 'a'::text || p.name
            C; substr(p.name, o.k::int)
            C; p.id::text
            C; (WITH RECURSIVE r (x) AS (SELECT '' UNION SELECT x || name FROM r, s.picked) SELECT min(x) FROM r)
            C; p.id || 'a'
            C; format('%s', p.id)
            C; coalesce('a', p.name)
            C; nullif(p.name, 'a')
            C; greatest(p.name, 'a'::text)
            C; CASE WHEN p.id > 0 THEN p.name ELSE 'a' END
            C; CASE WHEN p.id > 0 THEN p.name END
            C; unnest(ARRAY['a', p.name])
            C; p.doc ->> 'a'
            C; ('{}'::jsonb || p.doc) ->> 'a'
            C; (SELECT d ->> 'a' FROM (SELECT coalesce(doc, '{}') || '{}'::jsonb FROM s.picked) q (d))
            C; jsonb_object_keys(p.doc)
            C; lag(p.name, 1, 'a') OVER (ORDER BY p.id)
            C; (sum(p.id) OVER ())::text
            C; string_agg(p.name, ',')
            C; max(p.id)::text
            C; (SELECT min(x) FROM (SELECT 'a' UNION SELECT name FROM s.picked) v (x))
            C; (SELECT min(x) FROM (VALUES ('a'), (p.name)) v (x))
            C; (ARRAY(SELECT name FROM s.picked))[1]
            """)
    void besideBothKindsOfTableOnlyTextFromTheBuiltInOneIsInC(String collation, String value) {
        follow(LABELS, 1, Collations.named("en-x-icu").orElseThrow());
        run("CREATE TABLE s.picked (id int PRIMARY KEY, name text, doc jsonb)");

        assertThat(bind("v", "SELECT " + value + " FROM shop.orders o, s.picked p")
                        .types()
                        .getFirst()
                        .collation()
                        .name())
                .isEqualTo(collation);
    }

    @Test
    void aPlainViewOfLiteralsFollowsTheDatabaseBesideABuiltInTableToo() {
        follow(LABELS, 1, Collations.named("en-x-icu").orElseThrow());
        run("CREATE TABLE s.picked (id int PRIMARY KEY); CREATE VIEW labels (label) AS VALUES ('a'), ('B')");

        assertThat(bind("v", "SELECT label FROM shop.orders, s.picked, labels")
                        .types()
                        .getFirst()
                        .collation()
                        .name())
                .isEqualTo("en-x-icu");
    }

    @Test
    void aNewColumnRenewsOnlyTheViewsWhoseQuotedBodiesSeeIt() {
        run("""
            CREATE TABLE s.t (id int PRIMARY KEY);
            CREATE FUNCTION late(e int) RETURNS int LANGUAGE sql AS 'SELECT e FROM s.t';
            CREATE FUNCTION same() RETURNS int LANGUAGE sql AS 'SELECT max(id) FROM s.t';
            CREATE FUNCTION broken() RETURNS int LANGUAGE sql AS 'SELECT * FROM s.t'""");
        create("v", "SELECT late(1)");
        create("kept", "SELECT same(), broken()");
        run("ALTER TABLE s.t ADD e int");
        create("later", "SELECT late(2)");
        run("ALTER TABLE s.t ADD f int");

        assertThat(OutdatedViews.in(catalog, ClusterVersion.spoken()).stream()
                        .flatMap(views -> Replanner.renew(catalog, views, _ -> {}, ids::incrementAndGet).stream())
                        .map(renewed -> renewed.view().name()))
                .containsExactly("v");
    }

    @Test
    void aWriteKnowsWhichNewColumnsAQuotedBodySees() {
        TestCatalog altered = new TestCatalog("s").define("""
            CREATE TABLE s.t (id int PRIMARY KEY);
            CREATE FUNCTION late(e int) RETURNS int LANGUAGE sql AS 'SELECT e FROM s.t';
            ALTER TABLE s.t ADD e int, ADD f int""");

        assertThat(altered.outcome("UPDATE s.t SET e = late(id) + 1")).isEqualTo("0A000");
        assertThat(altered.outcome("UPDATE s.t SET f = late(id) + 1")).isEqualTo("ok");
    }

    @Test
    void aPlainViewCanBeReplacedByItselfThoughItsLiteralsHaveAnotherCollation() {
        String definition = "CREATE OR REPLACE VIEW labelled AS SELECT 'a' AS label FROM shop.orders";
        follow(LABELS, 1, null);
        run(definition);
        follow(LABELS, 1, Collations.named("en-x-icu").orElseThrow());

        assertThatCode(() -> run(definition)).doesNotThrowAnyException();
    }

    private void run(String definitions) {
        for (Parsed parsed : Sql.parse(definitions)) {
            Environment environment = new Environment(catalog, SystemObjects.NONE, ids::incrementAndGet);
            catalog = catalog.apply(
                    ((Bound.Define) Sql.bind(parsed, environment, List.of()).statement()).changes());
        }
    }

    private void dropState() {
        follow(List.of(catalog.table(10).orElseThrow().withoutColumn(1)));
    }

    private void follow(List<String> labels, long firstId, @Nullable Collation collation) {
        follow(List.of(table(10, "orders", labels, firstId, collation)));
    }

    private static TableDef table(
            long id, String name, List<String> labels, long firstId, @Nullable Collation collation) {
        SqlType state = SqlType.of(TypeKind.ENUM)
                .withDetail(new TypeDetail.Enumeration(
                        "public",
                        "state",
                        labels,
                        LongStream.range(firstId, firstId + labels.size())
                                .boxed()
                                .toList()));
        return new TableDef(
                        id,
                        "shop",
                        name,
                        List.of(ColumnDef.of("k", SqlType.INT4), ColumnDef.of("state", state)),
                        List.of(0))
                .with(new Upstream(id, List.of(1L, 2L), 0, 0, false, Upstream.Heirs.NONE, collation, null));
    }

    /** Gives the source these tables, and switches the views that this plans again. */
    private void follow(List<TableDef> tables) {
        List<CatalogChange.Replanned> views =
                Replanner.replan(catalog.withTables("shop", tables), "shop", Set.of(), ids::incrementAndGet);
        catalog = catalog.apply(new CatalogChange.FollowTables(1, ids.incrementAndGet(), tables, views));
        catalog = catalog.apply(new CatalogChange.SwitchViews(
                ids.incrementAndGet(),
                catalog.replacements().drafts().stream().collect(Collectors.toMap(ViewDef::id, _ -> Frontier.EMPTY))));
    }

    private Plan planOf(String view) {
        return catalog.view(view).orElseThrow().plan();
    }

    private void create(String name, String query) {
        catalog = catalog.apply(new CatalogChange.CreateView(bind(name, query)));
    }

    private ViewDef bind(String name, String query) {
        Parsed parsed =
                Sql.parse("CREATE MATERIALIZED VIEW " + name + " AS " + query).getFirst();
        Bound bound = Sql.bind(parsed, new Environment(catalog, SystemObjects.NONE, ids::incrementAndGet), List.of())
                .statement();
        return ((CatalogChange.CreateView) ((Bound.Define) bound).changes().getFirst()).view();
    }
}
