package io.freshet.postgres.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.UsedNames;
import io.freshet.connect.api.UsedNames.Verdict;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import io.freshet.plan.TableDef;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.PostgresSourceOptions;
import io.freshet.sql.Sql;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Which DDL on the primary a statement must hear of first, and which it needn't. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class UsedNamesTest {
    private static final SourceDef SOURCE = PostgresSourceOptions.define(1, "s", List.of(), "p");
    private static final SqlType PLAN = enumOf("plan", "free", "pro");
    private static final String GRANT = "GRANT SELECT ON s.a TO PUBLIC";
    private static final String GRANT_ALL = "GRANT SELECT ON ALL TABLES IN SCHEMA s TO PUBLIC";
    private static final String VIEW = "CREATE MATERIALIZED VIEW v AS TABLE s.a";
    private static final String OVER_VIEW = "CREATE MATERIALIZED VIEW v AS SELECT 1 FROM base WHERE k = 'pro'";
    private static final String CAST = "CREATE MATERIALIZED VIEW v AS SELECT 'pro'::plan";

    /** Without births, as for an earlier release's tables, the catalog has no oids. */
    @Parameter
    boolean hasBirths;

    private Catalog catalog = Catalog.empty(List.of()).apply(new CatalogChange.CreateSource(SOURCE));

    @BeforeEach
    void follow() {
        List<TableDef> tables = Schema.first(SOURCE, new Layout("", List.of(table(10, "a"), table(11, "b")))).stream()
                .map(Followed::table)
                .toList();
        catalog = catalog.apply(new CatalogChange.FollowTables(1, 1, tables, List.of()));
        catalog =
                catalog.apply(bind("CREATE MATERIALIZED VIEW base AS TABLE s.b").changes());
    }

    @Test
    void whatHappensToOtherTablesDoesNotMatter() {
        for (String statement : List.of(GRANT, GRANT_ALL, VIEW, OVER_VIEW, CAST)) {
            assertThat(verdict(statement, table(10, "a"), table(11, "c"), table(12, "d")))
                    .as(statement)
                    .isInstanceOf(Verdict.Same.class);
        }
    }

    @Test
    void aNameIsGoneWithItsTableOrWhenThatIsRenamed() {
        Class<?> gone = hasBirths ? Verdict.Gone.class : Verdict.Changed.class;
        for (String statement : List.of(GRANT, VIEW)) {
            assertThat(verdict(statement, table(10, "archive"), table(11, "b"))).isInstanceOf(gone);
            assertThat(verdict(statement, table(11, "b"))).isInstanceOf(gone);
            assertThat(verdict(statement, table(10, "elsewhere", "a", PLAN)))
                    .isInstanceOf(hasBirths ? Verdict.Same.class : Verdict.Changed.class);
        }
        assertThat(verdict(GRANT_ALL, table(10, "archive"))).isInstanceOf(Verdict.Same.class);
    }

    @Test
    void aSwapMattersOnlyToWhatNamesItsTables() {
        Layout.Table[] swapped = {table(10, "b"), table(11, "a")};

        assertThat(verdict(GRANT, swapped)).isInstanceOf(Verdict.Changed.class);
        assertThat(verdict(VIEW, swapped)).isInstanceOf(Verdict.Changed.class);
        assertThat(verdict("CREATE OR REPLACE MATERIALIZED VIEW base AS TABLE s.a", swapped))
                .isInstanceOf(Verdict.Changed.class);
        assertThat(verdict(OVER_VIEW, swapped)).isInstanceOf(Verdict.Same.class);
        assertThat(verdict(GRANT_ALL, swapped)).isInstanceOf(Verdict.Same.class);
        assertThat(verdict(GRANT_ALL, table(10, "old"), table(12, "a"))).isInstanceOf(Verdict.Changed.class);
    }

    @Test
    void labelsAreKnownByTheirOids() {
        for (String statement : List.of(OVER_VIEW, CAST)) {
            assertThat(verdictWith(statement, enumOf("plan", "free", "legacy", "pro")))
                    .isInstanceOf(Verdict.Changed.class);
            assertThat(verdictWith(statement, enumOf("plan", "free", "pro", "team")))
                    .isInstanceOf(Verdict.Same.class);
        }
    }

    @Test
    void anEnumsOwnNameMattersOnlyToACast() {
        assertThat(verdictWith(CAST, enumOf("tier", "free", "pro"))).isInstanceOf(Verdict.Changed.class);
        assertThat(verdictWith(OVER_VIEW, enumOf("tier", "free", "pro"))).isInstanceOf(Verdict.Same.class);
    }

    private Verdict verdictWith(String statement, SqlType type) {
        return verdict(statement, table(10, "public", "a", type), table(11, "public", "b", type));
    }

    private Verdict verdict(String statement, Layout.Table... present) {
        Bound.Define bound = bind(statement);
        UsedNames.Statement names = new UsedNames.Statement(bound.changes(), bound.namedTables(), bound.namedEnums());
        return new NameCheck(UsedNames.of(names, catalog).getFirst()).on(new Layout("", List.of(present)));
    }

    private Bound.Define bind(String statement) {
        Environment environment = new Environment(catalog, SystemObjects.NONE, Schema::newId);
        return (Bound.Define) Sql.bind(Sql.parse(statement).getFirst(), environment, List.of())
                .statement();
    }

    /** Its labels have oids in their order. */
    private static SqlType enumOf(String name, String... labels) {
        List<Long> oids = LongStream.range(100, 100 + labels.length).boxed().toList();
        return SqlType.of(TypeKind.ENUM).withDetail(new TypeDetail.Enumeration("public", name, List.of(labels), oids));
    }

    private Layout.Table table(long oid, String name) {
        return table(oid, "public", name, PLAN);
    }

    private Layout.Table table(long oid, String schema, String name, SqlType type) {
        return PublishedTables.published(
                hasBirths ? new Layout.Birth("database", oid) : null,
                oid,
                schema,
                name,
                List.of(new Layout.Column("k", 1, type, 99, "", List.of(), null, null)));
    }
}
