package io.freshet.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.SourceDef;
import io.freshet.expr.Collated;
import io.freshet.expr.Collation;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import io.freshet.expr.locale.Collations;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a statement may take from the tables of a followed database, and what it may not. */
class FollowedBindingTest {
    private static final Collation ENGLISH = Collations.named("en-x-icu").orElseThrow();

    /** As a server has it, with the version of its library. */
    private static final SqlType THEIR_ENGLISH = SqlType.TEXT.with(new Collated(
            new Collation(
                    "en-x-icu", Collation.Order.of(Collation.Provider.ICU, "en", "", 150), ENGLISH.letters(), true),
            Collated.Strength.IMPLICIT));

    private static final SqlType MATRIX = SqlType.of(TypeKind.OPAQUE)
            .withDetail(new TypeDetail.Opaque("pg_catalog", "integer[][]", false, false, null, null));

    private Catalog catalog = Catalog.empty(List.of("s"))
            .apply(List.of(new CatalogChange.CreateSource(new SourceDef(1, "shop", "postgres", List.of()))))
            .apply(List.of(new CatalogChange.FollowTables(
                    1,
                    1,
                    List.of(
                            table(10, "parent", SqlType.INT4, new Upstream.Heirs(List.of(11L), List.of(), false, 0)),
                            table(11, "child", SqlType.INT4, Upstream.Heirs.NONE),
                            table(12, "parted", SqlType.INT4, new Upstream.Heirs(List.of(), List.of(), true, 0)),
                            table(13, "amounts", SqlType.NUMERIC, Upstream.Heirs.NONE),
                            table(14, "words", THEIR_ENGLISH, Upstream.Heirs.NONE),
                            table(15, "matrices", MATRIX, Upstream.Heirs.NONE)),
                    List.of())));

    private long lastId = 100;

    @Test
    void neitherTheTimeNorATableThatIsOnlyWrittenTakesItsCollationAway() {
        define("CREATE MATERIALIZED VIEW recent AS SELECT k FROM shop.child WHERE now() > '2020-01-01'");
        define("CREATE TABLE s.names (name text PRIMARY KEY)");

        assertThat(select("SELECT upper(k::text) FROM recent")
                        .columns()
                        .getFirst()
                        .type()
                        .collation())
                .isEqualTo(ENGLISH);
        List<Collation> ofCalls = new ArrayList<>();
        ((Bound.ModifyEach) bind("INSERT INTO s.names SELECT upper(k::text) FROM shop.child"))
                .rows()
                .plan()
                .mapExpressions(expr -> {
                    Exprs.forEach(expr, part -> {
                        if (part instanceof Expr.Call) {
                            ofCalls.add(part.type().collation());
                        }
                    });
                    return expr;
                });
        assertThat(ofCalls).containsExactly(ENGLISH);
    }

    /** {@code a} is English, {@code b} German, and {@code c} built in. */
    @ParameterizedTest
    @CsvSource(delimiter = '#', quoteCharacter = '"', textBlock = """
            SELECT a.doc ->> 'n' FROM shop.docs a, de.docs b                                   # en-x-icu
            SELECT b.doc ->> 'n' FROM shop.docs a, de.docs b                                   # de-x-icu
            SELECT b.raw -> 'n' ->> 'm' FROM shop.docs a, de.docs b                            # de-x-icu
            SELECT x ->> 'n' FROM (SELECT DISTINCT b.raw::jsonb x FROM de.docs b) q, shop.docs # de-x-icu
            SELECT e.value ->> 'n' FROM shop.docs a, de.docs b, json_each(a.raw) e             # en-x-icu
            SELECT e.key FROM shop.docs a, de.docs b, jsonb_each_text(b.doc) e                 # de-x-icu
            SELECT max(b.k)::text FROM shop.docs a, de.docs b                                  # de-x-icu
            SELECT (a.k + 1)::text FROM shop.docs a, de.docs b GROUP BY a.k + 1                # en-x-icu
            SELECT b.k::text COLLATE "default" FROM shop.docs a, de.docs b                     # de-x-icu
            SELECT left(b.doc ->> 'n', a.k) || 'x' FROM shop.docs a, de.docs b                 # de-x-icu
            SELECT theirs ->> 'n' FROM mixed                                                   # de-x-icu
            SELECT a.raw ->> 'n' FROM shop.docs a, s.names c                                   # en-x-icu
            SELECT (SELECT raw FROM shop.docs) ->> 'n' FROM s.names                            # en-x-icu
            SELECT (ARRAY(SELECT k FROM shop.docs))[1]::text FROM s.names                      # en-x-icu
            SELECT first_value(raw) OVER (PARTITION BY name) ->> 'n' FROM shop.docs, s.names   # en-x-icu
            SELECT k::text FROM (SELECT 1 k FROM s.names UNION ALL SELECT k FROM shop.docs) u  # en-x-icu
            SELECT k::text FROM (SELECT 1 k FROM s.names UNION SELECT k FROM shop.docs) u      # en-x-icu
            SELECT x ->> 'n' FROM shop.docs, s.names, LATERAL (VALUES (raw)) v (x)             # en-x-icu
            SELECT theirs ->> 'n' FROM beside                                                  # en-x-icu
            SELECT ours ->> 'n' FROM beside                                                    # C
            WITH RECURSIVE r (n) AS (SELECT 0 FROM s.names UNION SELECT k FROM r, shop.docs) SELECT n::text FROM r # en-x-icu
            SELECT left(c.name, a.k) || 'x' FROM shop.docs a, s.names c                        # C
            SELECT (a.doc ->> 'n') || (b.doc ->> 'n') FROM shop.docs a, de.docs b              # refused
            SELECT CASE WHEN a.k > b.k THEN 'a' ELSE 'B' END FROM shop.docs a, de.docs b       # refused
            WITH RECURSIVE r (t) AS (SELECT ''::text UNION SELECT t || (b.doc ->> 'n') FROM r, shop.docs a, de.docs b) SELECT t COLLATE "C" FROM r # C
            """)
    void textKeepsTheDefaultOfItsOwnDatabase(String query, String expected) {
        catalog = catalog.apply(List.of(
                new CatalogChange.CreateSource(new SourceDef(2, "de", "postgres", List.of())),
                new CatalogChange.CreateTable(documents(20, "shop", ENGLISH)),
                new CatalogChange.CreateTable(
                        documents(21, "de", Collations.named("de-x-icu").orElseThrow()))));
        define("CREATE TABLE s.names (name text PRIMARY KEY)");
        define("CREATE MATERIALIZED VIEW mixed AS SELECT b.doc AS theirs FROM shop.docs a JOIN de.docs b USING (k)");
        define(
                "CREATE MATERIALIZED VIEW beside AS SELECT raw theirs, name::json ours FROM shop.docs JOIN s.names ON k = length(name)");

        Collation found = select(query).columns().getFirst().type().collation();
        if (expected.equals("refused")) {
            assertThatThrownBy(found::requireOrder).hasMessageContaining("could not determine which collation");
            assertThat(found.letters().provider()).isEqualTo(Collation.Provider.ICU);
        } else {
            assertThat(found.name()).isEqualTo(expected);
        }
    }

    private static TableDef documents(long id, String source, Collation collation) {
        List<ColumnDef> columns = List.of(
                ColumnDef.of("k", SqlType.INT4),
                ColumnDef.of("doc", SqlType.JSONB.withDetail(new TypeDetail.DatabaseCollation(collation))),
                ColumnDef.of("raw", SqlType.JSON));
        return new TableDef(id, source, "docs", columns, List.of(0))
                .with(new Upstream(id, List.of(1L, 2L, 3L), 0, 0, false, Upstream.Heirs.NONE, collation, null));
    }

    @Test
    void aFieldOfARecordHasItsCollation() {
        assertThat(select("SELECT name FROM shop.child, jsonb_to_record(to_jsonb(k)) AS r (name jsonb)")
                        .columns()
                        .getFirst()
                        .type()
                        .databaseCollation())
                .isEqualTo(ENGLISH);
    }

    @Test
    void decodedTextIsInTheCollationOfAnEncodingsName() {
        assertThat(select("SELECT convert_from(k::text::bytea, 'UTF8') FROM shop.child")
                        .columns()
                        .getFirst()
                        .type()
                        .collation())
                .isEqualTo(Collation.C);
    }

    @Test
    void copyLeavesOutChildrenButNotPartitions() {
        assertThat(copied("parent").find(Plan.TableScan.class))
                .extracting(scan -> scan.table().name())
                .containsExactly("parent");
        assertThat(copied("parted").find(Plan.Filter.class)).isEmpty();
    }

    @Test
    void aKeyIsOnlyKnownToTellBytesApart() {
        assertThat(select("SELECT (SELECT k FROM shop.amounts WHERE k = 1.0)")
                        .plan()
                        .find(Plan.Aggregate.class))
                .hasSize(1);
        assertThat(select("SELECT (SELECT k FROM shop.child WHERE k = 1)")
                        .plan()
                        .find(Plan.Aggregate.class))
                .isEmpty();
    }

    @Test
    void itsCollationIsTheBuiltInOneOfThatName() {
        SqlType own = SqlType.TEXT.with(new Collated(ENGLISH, Collated.Strength.IMPLICIT));
        catalog = catalog.apply(List.of(new CatalogChange.CreateTable(
                new TableDef(20, "s", "words", List.of(ColumnDef.of("k", own)), List.of(0)))));

        assertThat(select("SELECT greatest(a.k, b.k) FROM s.words a JOIN shop.words b USING (k)")
                        .columns()
                        .getFirst()
                        .type()
                        .collation())
                .isEqualTo(THEIR_ENGLISH.collation());
    }

    @Test
    void anArrayOfItsArraysIsRefused() {
        assertThatThrownBy(() -> bind("SELECT array_agg(k) FROM shop.matrices"))
                .hasMessageContaining("several dimensions");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            xml | k::text              | concat(k)
            xml | ARRAY[k]::varchar[]  | ARRAY[k]::text
            xml | quote_literal(k)     | format('%L', k)
            odd | ARRAY[k]::text       | ARRAY[k]::text[]
            odd | concat(array_agg(k)) | array_to_string(array_agg(k), ';')
            """)
    void aTextThatIsNotTheServersIsRefused(String type, String refused, String taken) {
        SqlType opaque = SqlType.of(TypeKind.OPAQUE)
                .withDetail(new TypeDetail.Opaque(
                        "pg_catalog", type, false, false, null, type.equals("odd") ? true : null));
        catalog = catalog.apply(new CatalogChange.CreateTable(table(20, "things", opaque, Upstream.Heirs.NONE)));

        assertThatThrownBy(() -> bind("SELECT " + refused + " FROM shop.things"))
                .hasMessageContaining("not supported");
        assertThat(select("SELECT " + taken + " FROM shop.things").columns()).hasSize(1);
    }

    private static TableDef table(long id, String name, SqlType key, Upstream.Heirs heirs) {
        return new TableDef(
                id,
                "shop",
                name,
                List.of(ColumnDef.of("k", key)),
                List.of(0),
                List.of(),
                List.of(),
                new Upstream(id, List.of(1L), 0, 0, false, heirs, ENGLISH, null));
    }

    private Plan copied(String table) {
        return ((Bound.Select) ((Bound.CopyOut) bind("COPY shop." + table + " TO STDOUT")).rows()).plan();
    }

    private Bound.Select select(String query) {
        return (Bound.Select) bind(query);
    }

    private void define(String sql) {
        catalog = catalog.apply(((Bound.Define) bind(sql)).changes());
    }

    private Bound bind(String sql) {
        return Sql.bind(
                        Sql.parse(sql).getFirst(),
                        new Environment(catalog, SystemObjects.NONE, () -> ++lastId),
                        List.of())
                .statement();
    }
}
