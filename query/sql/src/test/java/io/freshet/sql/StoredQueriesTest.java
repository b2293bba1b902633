package io.freshet.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Rights;
import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.SourceOption;
import io.freshet.catalog.Twins;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.access.Privilege;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Exprs;
import io.freshet.plan.ColumnUse;
import io.freshet.sql.ast.Command;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.bind.Replanner;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import io.freshet.sql.print.Export;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Views and functions that use each other: their export, and their limits. */
class StoredQueriesTest {
    private static final String TWO_TABLES =
            "CREATE TABLE s.t (id int PRIMARY KEY, c int); CREATE TABLE s.u (id int PRIMARY KEY, c int);";

    private final AtomicLong ids = new AtomicLong(100);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE VIEW s.v AS SELECT 1",
                "GRANT CREATE ON SCHEMA s TO crew",
                "ALTER DEFAULT PRIVILEGES IN SCHEMA s GRANT SELECT ON TABLES TO crew",
                "COMMENT ON SCHEMA s IS 'soon'"
            })
    void anExportMakesASourceWithoutTablesIfItNamesIt(String statement) {
        String making = "CREATE SOURCE IF NOT EXISTS s;";
        assertThat(Export.of(run("CREATE ROLE crew"), SystemObjects.NONE).whole())
                .doesNotContain(making);
        assertThat(Export.of(run("CREATE ROLE crew; " + statement), SystemObjects.NONE)
                        .whole())
                .contains(making);
    }

    @Test
    void anExportMakesTheSameDefinitionsAgain() {
        Catalog original = run("""
                CREATE USER "An'a" PASSWORD 'a secret'; CREATE ROLE crew; GRANT crew TO "An'a";
                CREATE SCHEMA "Te.am" AUTHORIZATION crew; GRANT CREATE ON SCHEMA public, s TO crew; GRANT CREATE ON DATABASE freshet TO crew;
                CREATE TABLE s.t (id int CONSTRAINT k PRIMARY KEY, at timestamptz NOT NULL DEFAULT now() + interval '1 day',
                    day date DEFAULT current_date, name varchar(5) DEFAULT 'a''b', kg numeric(8, 2) DEFAULT -1.5, big bigint DEFAULT 5);
                CREATE FUNCTION "Te.am".f(n int, m int DEFAULT 2) RETURNS text STRICT LANGUAGE sql RETURN (n * m) || 'x';
                CREATE MATERIALIZED VIEW stars AS SELECT * FROM s.t JOIN (SELECT 1 AS one) o ON t.id = one;
                CREATE MATERIALIZED VIEW counted (who, total) AS SELECT name, count(*) FROM s.t GROUP BY 1;
                CREATE INDEX ON counted (total DESC, who NULLS FIRST);
                CREATE VIEW "Te.am".plain WITH (security_invoker) AS SELECT counted.who, "Te.am".f(total::int) FROM"counted"WHERE total > 1;
                CREATE MATERIALIZED VIEW top AS TABLE "Te.am".plain;
                SET TimeZone = 'Asia/Tokyo'; CREATE MATERIALIZED VIEW days AS SELECT at::date FROM s.t; SET TimeZone = 'UTC';
                CREATE VIEW "Te.am".counted AS SELECT 1 AS who;
                CREATE VIEW spelled AS SELECT public.counted.total, "Te.am".counted.who, s.t.* FROM public.counted, "Te.am".counted, s.t;
                ALTER TABLE s.t ADD later int;
                ALTER MATERIALIZED VIEW counted RENAME TO "select"; ALTER FUNCTION "Te.am".f RENAME TO g; ALTER VIEW "Te.am".plain SET SCHEMA s;
                CREATE VIEW counted AS SELECT 0 AS nothing;
                GRANT SELECT, INSERT ON s.t TO PUBLIC; ALTER MATERIALIZED VIEW top OWNER TO crew; COMMENT ON COLUMN top.who IS 'it''s';
                COMMENT ON FUNCTION "Te.am".g IS 'doubles'; ALTER ROLE crew SET search_path = "Te.am", public;
                ALTER DATABASE freshet SET app.x = 'y'; ALTER DEFAULT PRIVILEGES IN SCHEMA s GRANT SELECT ON TABLES TO crew""");
        String exported =
                String.join("\n", Export.of(original, SystemObjects.NONE).whole());
        Catalog copy = run(exported);

        assertThat(exported)
                .doesNotContain("secret", "SCRAM")
                .contains("OWNER TO crew", "'doubles'", "app.x", "DEFAULT PRIVILEGES", "GRANT crew");
        assertThat(Export.of(copy, SystemObjects.NONE).whole())
                .isEqualTo(Export.of(original, SystemObjects.NONE).whole());
        assertThat(copy.table("s", "t").orElseThrow().columns())
                .isEqualTo(original.table("s", "t").orElseThrow().columns());
        for (ViewDef view : original.views()) {
            ViewDef again = copy.view(view.name()).orElseThrow();
            assertThat(again.columns()).isEqualTo(view.columns());
            assertThat(again.timeZone()).isEqualTo(view.timeZone());
        }
        assertThat(copy.view("top")
                        .orElseThrow()
                        .plan()
                        .reads(copy.view("select").orElseThrow().id()))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "COMMENT ON TABLE s.log IS 'as it is'",
                "ALTER TABLE s.log OWNER TO bob; ALTER SCHEMA team OWNER TO bob",
                "GRANT DELETE ON s.log TO bob; ALTER TABLE s.log OWNER TO bob",
                "ALTER TABLE s.log OWNER TO freshet; ALTER TABLE s.log OWNER TO ana"
            })
    void anExportKeepsWhatWasRevokedFromOwners(String later) {
        String made = "CREATE ROLE ana; CREATE ROLE bob; CREATE SCHEMA team AUTHORIZATION ana;"
                + " CREATE TABLE s.log (id int PRIMARY KEY); ALTER TABLE s.log OWNER TO ana";
        Catalog revoked = run(run(made), """
                REVOKE DELETE ON s.log FROM ana; REVOKE CREATE ON SCHEMA team FROM ana;
                ALTER DEFAULT PRIVILEGES FOR ROLE ana REVOKE UPDATE ON TABLES FROM ana""");
        assertThat(rightsOf("ana", run(made))).isEqualTo("true true true true []");
        assertThat(rightsOf("ana", revoked)).isEqualTo("true false true false [UPDATE]");

        Catalog original = run(revoked, later);
        Catalog copy =
                run(String.join("\n", Export.of(original, SystemObjects.NONE).whole()));
        for (String role : List.of("ana", "bob")) {
            assertThat(rightsOf(role, copy)).isEqualTo(rightsOf(role, original));
        }
    }

    private static String rightsOf(String name, Catalog catalog) {
        long role = catalog.roles().find(name).orElseThrow().id();
        long log = catalog.table("s", "log").orElseThrow().id();
        long team = catalog.schemaNamed("team").orElseThrow();
        Rights rights = catalog.rights();
        return "%s %s %s %s %s"
                .formatted(
                        rights.allows(role, Privilege.INSERT, log),
                        rights.allows(role, Privilege.DELETE, log),
                        rights.allows(role, Privilege.USAGE, team),
                        rights.allows(role, Privilege.CREATE, team),
                        rights.renounced(role));
    }

    @Test
    void anExportWritesTheTimesThatDefinitionsHaveFixed() {
        Catalog catalog = run("""
                SET TimeZone = 'Asia/Tokyo'; CREATE VIEW p AS SELECT date 'tomorrow', 'today'::text AS word;
                CREATE MATERIALIZED VIEW m AS SELECT 'now'::timestamptz;
                CREATE FUNCTION fixed(day date DEFAULT 'today') RETURNS int RETURN day - 'yesterday'::date;
                CREATE FUNCTION moving() RETURNS date LANGUAGE sql AS $$SELECT 'today'::date$$""");

        assertThat(String.join("\n", Export.of(catalog, SystemObjects.NONE).whole()))
                .contains(
                        "SELECT date '2020-01-03', 'today'::text AS word",
                        "SELECT '2020-01-01 20:00:00+00'::timestamptz",
                        "DEFAULT '2020-01-02'",
                        "day - '2020-01-01'::date",
                        "SELECT ''today''::date");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aReplacementTakesAlongTheViewsThatAnEarlierOneHasYetToSwitch(int rate) {
        String replace = "CREATE OR REPLACE FUNCTION rate() RETURNS int RETURN ";
        Catalog first = run(
                replace + "1; CREATE VIEW p AS SELECT rate(); CREATE MATERIALIZED VIEW v AS TABLE p;" + replace + "2");

        Bound.Define second = (Bound.Define) Sql.bind(
                        Sql.parse(replace + rate).getFirst(),
                        new Environment(first, SystemObjects.NONE, ids::incrementAndGet),
                        List.of())
                .statement();

        assertThat(second.changes())
                .filteredOn(CatalogChange.ReplaceView.class::isInstance)
                .singleElement()
                .matches(change -> ColumnUse.evaluates(
                        ((CatalogChange.ReplaceView) change).view().plan(), Exprs.int4(rate)));
    }

    @Test
    void anExportLeavesDependentsWithAViewThatWasSwappedForItsTwin() {
        Catalog before = run("CREATE TABLE s.t (id int PRIMARY KEY); CREATE MATERIALIZED VIEW v AS TABLE s.t;"
                + "CREATE MATERIALIZED VIEW report AS SELECT id FROM v");
        Catalog made =
                run(before, "CREATE MATERIALIZED VIEW twin AS TABLE s.t; ALTER MATERIALIZED VIEW v RENAME TO former");
        CatalogChange.Rename swap =
                new CatalogChange.Rename(made.view("twin").orElseThrow().relation(), "public", "v");

        Catalog swapped = made.apply(new Twins(made).insteadOf(swap, before).orElseThrow());

        assertThat(Export.of(swapped, SystemObjects.NONE).whole())
                .anyMatch(statement -> statement.contains("report") && statement.contains("former"));
    }

    @Test
    void aSourceIsExportedWithoutItsPasswords() {
        ServerUrl server = new ServerUrl(
                "db", 5432, "my shop", "me", "sealed", Map.of("sslmode", "require", "sslpassword", "sealed"));
        Catalog catalog = Catalog.empty(List.of())
                .apply(new CatalogChange.CreateSource(new SourceDef(
                        7,
                        "shop",
                        "postgres",
                        List.of(
                                new SourceOption.Server("primary", server),
                                new SourceOption.Text("publication", "p"),
                                new SourceOption.Secret("token", "sealed"),
                                new SourceOption.Text("unlimited_slots", "accept")))));

        assertThat(Export.of(catalog, SystemObjects.NONE).whole())
                .contains(
                        "CREATE SOURCE shop FROM POSTGRES (primary 'postgres://me@db:5432/my%20shop?sslmode=require', publication 'p', unlimited_slots 'accept');");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        CREATE VIEW x0 AS SELECT 1 AS a               | CREATE VIEW x%d AS SELECT a + 1 AS a FROM x%d
        CREATE VIEW x0 AS SELECT 1 AS a               | CREATE VIEW x%d AS TABLE x%2$d UNION ALL TABLE x%2$d
        CREATE FUNCTION x0(int) RETURNS int RETURN $1 | CREATE FUNCTION x%d(int) RETURNS int RETURN x%d($1 + 1)
        CREATE FUNCTION x0(int) RETURNS int RETURN $1 | CREATE FUNCTION x%d(int) RETURNS int RETURN x%d($1 + $1)
        CREATE FUNCTION x0(int) RETURNS int RETURN $1 | CREATE FUNCTION x%d(int) RETURNS int RETURN x%2$d(x%2$d($1))
        """)
    @Timeout(60)
    void definitionsThatGrowWithoutBoundAreRefused(String first, String next) {
        String script = IntStream.range(0, 300)
                .mapToObj(i -> next.formatted(i + 1, i))
                .collect(Collectors.joining(";", first + ";", ""));

        assertThatThrownBy(() -> run(script))
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.STATEMENT_TOO_COMPLEX));
    }

    @Test
    void onlyAQuotedBodyTakesAnArgumentWithItsOwnCollation() {
        String view = "; CREATE MATERIALIZED VIEW v AS SELECT f('é' COLLATE unicode)";

        assertThat(run("CREATE FUNCTION f(text) RETURNS text LANGUAGE sql AS 'SELECT upper($1)'" + view)
                        .views())
                .hasSize(1);
        assertThatThrownBy(() -> run("CREATE FUNCTION f(text) RETURNS text RETURN upper($1)" + view))
                .hasMessageContaining("collation of its own");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MATERIALIZED VIEW v AS SELECT id FROM s.t WHERE NULL = (SELECT max(c) FROM s.u)",
                "MATERIALIZED VIEW v AS SELECT id FROM (SELECT * FROM s.u) unused",
                "MATERIALIZED VIEW v AS WITH unused AS (SELECT x.b FROM s.u x (a, b)) TABLE s.t",
                "MATERIALIZED VIEW v AS SELECT id FROM s.t WHERE true OR EXISTS (SELECT FROM s.u JOIN s.t USING (c))",
                "VIEW v AS SELECT id FROM s.t WHERE EXISTS (SELECT to_json(ROW(u.*)) FROM s.u)",
                "FUNCTION v() RETURNS int RETURN (SELECT id FROM (SELECT id, c FROM s.u) unused)"
            })
    void whatATextNamesIsDroppedOnlyWithIt(String definition) {
        Catalog made = run(TWO_TABLES + "CREATE " + definition);

        for (String drop : List.of("ALTER TABLE s.u DROP c", "DROP TABLE s.u")) {
            assertThatThrownBy(() -> run(made, drop))
                    .isInstanceOfSatisfying(
                            SqlException.class,
                            e -> assertThat(e.state()).isEqualTo(SqlState.DEPENDENT_OBJECTS_STILL_EXIST));
            assertThat(run(made, drop + " CASCADE").objectsIn("public")).isEmpty();
        }
        assertThat(run(made, "ALTER TABLE s.u ADD later int; ALTER TABLE s.u DROP later CASCADE")
                        .objectsIn("public"))
                .hasSize(1);
    }

    @Test
    void aBodyThatIsAStringHoldsOnlyTheColumnsThatItNeeds() {
        Catalog made = run(TWO_TABLES + """
                CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT id FROM (SELECT * FROM s.u) unused';
                CREATE MATERIALIZED VIEW v AS SELECT f(), count(*) FROM s.u JOIN s.t ON t.c = u.id""");

        assertThat(run(made, "ALTER TABLE s.u DROP c").objectsIn("public")).hasSize(2);
    }

    @Test
    void aViewFailsIfANewColumnGivesItsFunctionAMeaningThatIsRefused() {
        Catalog altered = run(TWO_TABLES + """
                CREATE FUNCTION cut(share float8) RETURNS float8 LANGUAGE sql STABLE
                    AS 'SELECT max((SELECT percentile_cont(share) WITHIN GROUP (ORDER BY u.id) FROM s.u)) FROM s.t';
                CREATE MATERIALIZED VIEW v AS SELECT cut(0); ALTER TABLE s.t ADD share float8""");

        assertThat(Replanner.renew(altered, List.copyOf(altered.views()), _ -> {}, ids::incrementAndGet))
                .singleElement()
                .satisfies(renewed -> assertThat(renewed.view().failure()).contains("its inputs have gained"));
    }

    private Catalog run(String script) {
        return run(Catalog.empty(List.of("s")), script);
    }

    private Catalog run(Catalog start, String script) {
        Catalog catalog = start;
        String zone = null;
        for (Parsed parsed : Sql.parse(script)) {
            if (parsed.statement() instanceof Command.SetSetting set) {
                zone = "UTC".equals(set.value()) ? null : set.value();
            } else {
                Environment environment = new Environment(catalog, SystemObjects.NONE, ids::incrementAndGet)
                        .inZone(zone)
                        .at(Instant.parse("2020-01-01T20:00:00Z").toEpochMilli() * 1000);
                catalog = catalog.apply(
                        ((Bound.Define) Sql.bind(parsed, environment, List.of()).statement()).guarded());
            }
        }
        return catalog;
    }
}
