package io.freshet.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Property;
import io.freshet.catalog.access.Need;
import io.freshet.catalog.access.Privilege;
import io.freshet.expr.ExprText;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.sql.ast.Command;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import io.freshet.sql.print.Export;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who may use a rollup, and what its export totals. */
class RollupsTest {
    private static final String PINGS = """
            CREATE TABLE s.pings (id int PRIMARY KEY, fax text, truck int, depot int, at timestamptz)
                WITH (expire_by = at, expire_after = '1 day');""";
    private static final String MIGRATION = "; ALTER TABLE s.pings DROP fax; ALTER TABLE s.pings ADD lorry int";

    private final AtomicLong ids = new AtomicLong(100);
    private Instant now = Instant.parse("2020-01-01T20:00:00Z");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT truck, count(*) FROM s.pings WHERE at >= 'now' GROUP BY 1",
                "SELECT truck, count(*) FILTER (WHERE at < 'today') FROM s.pings GROUP BY 1",
                "SELECT van, count(*) FROM s.pings AS p (id, f, van) GROUP BY 1",
                "SELECT truck % 7 AS lorry, max(depot) FROM s.pings GROUP BY lorry"
            })
    void anExportTotalsTheSameOrSaysThatItCannot(String query) {
        Catalog original = run(PINGS + "CREATE TABLE s.past ON EXPIRY AS " + query + MIGRATION);

        assertThat(totalsOf(run(String.join("\n", export(original).whole())))).isEqualTo(totalsOf(original));

        Export.Script ofEarlier = export(asBeforeVersion8(original));
        assertThat(ofEarlier.failures()).anyMatch(failure -> failure.contains("s.past"));
        assertThat(ofEarlier.statements()).noneMatch(each -> each.contains("past") || each.contains("expire_after"));
    }

    @Test
    void aTableGainsNoColumnWhileARollupUsesItsWholeRows() {
        Catalog made = run(
                PINGS
                        + "CREATE TABLE s.past ON EXPIRY AS SELECT truck, max(length(to_jsonb(p)::text)) FROM s.pings p GROUP BY 1");

        assertThatThrownBy(() -> run(made, "ALTER TABLE s.pings ADD km int")).hasMessageContaining("s.past");
        assertThat(tableOf("pings", run(made, "ALTER TABLE s.pings ALTER depot SET DEFAULT 1"))
                        .columns())
                .hasSize(5);
    }

    @Test
    void anEarlierRollupWhoseTextStillHoldsIsExported() {
        Catalog original = run(PINGS
                + "CREATE TABLE s.past ON EXPIRY AS SELECT at::date, sum(depot) FROM s.pings WHERE truck > 1 GROUP BY 1"
                + MIGRATION);

        Catalog copy = run(String.join("\n", export(asBeforeVersion8(original)).whole()));

        assertThat(totalsOf(copy)).isEqualTo(totalsOf(original));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER TABLE s.pings OWNER TO finance", "REVOKE crew FROM ana"})
    void onlyWhileItsOwnerMayReadItsTableIsItOfUse(String loss) {
        Catalog granted = run(PINGS + """
                CREATE ROLE ana; CREATE ROLE crew; CREATE ROLE finance; CREATE ROLE friend; GRANT crew TO ana;
                GRANT CREATE ON SCHEMA s, public TO ana, crew, finance; ALTER TABLE s.pings OWNER TO crew;
                CREATE TABLE s.past ON EXPIRY AS SELECT at, count(*) AS n FROM s.pings GROUP BY 1;
                CREATE TABLE s.older ON EXPIRY AS SELECT at, sum(n) FROM s.past GROUP BY 1;
                CREATE MATERIALIZED VIEW seen AS TABLE s.older;
                ALTER TABLE s.past OWNER TO ana; ALTER TABLE s.older OWNER TO ana; GRANT SELECT ON s.past, s.older, seen TO friend, ana""");
        List<Long> relations = List.of(
                tableOf("past", granted).relation(),
                tableOf("older", granted).relation(),
                granted.view("seen").orElseThrow().relation());
        long ana = granted.roles().find("ana").orElseThrow().id();
        long friend = granted.roles().find("friend").orElseThrow().id();
        Catalog lost = run(granted, loss);
        Catalog regained = run(lost, "GRANT SELECT ON s.pings TO ana");

        for (long role : List.of(ana, friend)) {
            assertThat(relations)
                    .allMatch(each -> granted.rights().mayRead(role, each))
                    .noneMatch(each -> lost.rights().mayRead(role, each))
                    .allMatch(each -> regained.rights().mayRead(role, each));
        }
        assertThatThrownBy(() -> lost.rights().check(ana, new Need(Privilege.UPDATE, relations.getFirst())))
                .hasMessageContaining("permission denied");
    }

    private static Export.Script export(Catalog catalog) {
        return Export.of(catalog, SystemObjects.NONE);
    }

    private static Catalog asBeforeVersion8(Catalog catalog) {
        return catalog.apply(catalog.properties(Property.RollupQuery.class)
                .<CatalogChange>map(kept -> new CatalogChange.UnsetProperty(kept.key()))
                .toList());
    }

    private static List<String> totalsOf(Catalog catalog) {
        List<String> columns = tableOf("pings", catalog).columns().stream()
                .map(ColumnDef::name)
                .toList();
        Property.Rollup rollup =
                Property.Rollup.of(tableOf("past", catalog).relation(), catalog).orElseThrow();
        return Stream.concat(Stream.of(rollup.where()), rollup.values().stream())
                .map(each -> ExprText.of(each, columns))
                .toList();
    }

    private static TableDef tableOf(String name, Catalog catalog) {
        return catalog.table("s", name).orElseThrow();
    }

    private Catalog run(String script) {
        return run(Catalog.empty(List.of("s")), script);
    }

    /** Each script runs two days after the last. */
    private Catalog run(Catalog start, String script) {
        now = now.plus(Duration.ofDays(2));
        Catalog catalog = start;
        for (Parsed parsed : Sql.parse(script)) {
            Environment environment =
                    new Environment(catalog, SystemObjects.NONE, ids::incrementAndGet).at(now.toEpochMilli() * 1000);
            if (!(parsed.statement() instanceof Command.SetSetting)
                    && Sql.bind(parsed, environment, List.of()).statement() instanceof Bound.Define define) {
                catalog = catalog.apply(define.guarded());
            }
        }
        return catalog;
    }
}
