package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@code AFTER} resumes only the very rows that the subscriber had, whatever has happened to its names, role and settings.
 * {@code -Dresuming.first=N -Dresuming.seeds=M} runs other seeds, or more.
 */
class ResumingSimulationTest {
    private static final int STEPS = 40;

    private static final List<String> SUBSCRIBED = List.of(
            "items",
            "items WHERE wanted(n)",
            "items WHERE abs(n::int2) > 2",
            "items WHERE n % 3 = current_setting('app.tenant')::int",
            "items WHERE n > extract(hour FROM '2020-01-01 02:00+00'::timestamptz)",
            "shown",
            "tenant",
            "mine",
            "team",
            "granted");

    /** Each takes a number below 3. Some fail, which changes nothing. */
    private static final List<String> CHANGES = List.of(
            "CREATE OR REPLACE FUNCTION public.wanted(n int) RETURNS bool RETURN n % 3 = #",
            "DROP FUNCTION public.wanted; CREATE FUNCTION public.wanted(n int) RETURNS bool RETURN n % 3 = #",
            "CREATE FUNCTION app.wanted(n int) RETURNS bool RETURN n % 3 <> #",
            "DROP FUNCTION app.wanted",
            "CREATE FUNCTION app.abs(n int2) RETURNS int RETURN n - #",
            "DROP FUNCTION app.abs(int2)",
            "CREATE MATERIALIZED VIEW app.items AS SELECT n FROM a.item WHERE n % 3 = #",
            "DROP MATERIALIZED VIEW app.items",
            "CREATE VIEW app.shown AS SELECT n FROM public.items WHERE n % 3 <> #",
            "DROP VIEW app.shown",
            "CREATE OR REPLACE VIEW public.shown AS SELECT n FROM public.items WHERE n % 3 = #",
            "DROP VIEW public.shown; CREATE VIEW public.shown AS SELECT n FROM public.items WHERE n % 3 = #",
            "GRANT r# TO r0",
            "REVOKE r# FROM r0",
            "GRANT INSERT ON a.item TO r#",
            "REVOKE INSERT ON a.item FROM r#");

    private static final List<String> SETTINGS = List.of(
            "SET ROLE r#",
            "SET app.tenant = #",
            "SET TIME ZONE #",
            "SET search_path = app, pg_catalog, public",
            "RESET search_path");

    private final Scenario scenario = new Scenario(1);
    private final SqlClient admin;
    private final SqlClient client;

    ResumingSimulationTest() {
        scenario.loaded = false;
        SqlGateways gateways = new SqlGateways(scenario);
        admin = SqlClient.patient(scenario.sim, gateways, "gateway-1");
        client = SqlClient.patient(scenario.sim, gateways, "gateway-2");
        succeed(admin, """
                CREATE TABLE a.item (n int PRIMARY KEY); INSERT INTO a.item VALUES (1), (2), (3), (4), (5), (6);
                CREATE ROLE r0; CREATE ROLE r1; CREATE ROLE r2; CREATE SCHEMA app; GRANT USAGE ON SCHEMA app TO PUBLIC;
                ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC;
                CREATE MATERIALIZED VIEW items AS TABLE a.item;
                CREATE FUNCTION wanted(n int) RETURNS bool RETURN n > 2;
                CREATE VIEW shown AS TABLE items;
                CREATE VIEW tenant AS SELECT n FROM items WHERE n % 3 = current_setting('app.tenant')::int;
                CREATE VIEW mine AS SELECT n FROM items WHERE 'r' || n % 3 = current_user;
                CREATE VIEW team AS SELECT n FROM items WHERE pg_has_role('r' || n % 3, 'member');
                CREATE VIEW granted AS SELECT n FROM items WHERE n > 3 OR has_table_privilege('a.item', 'insert')""");
        succeed(client, "SET ROLE r0; SET app.tenant = 0");
    }

    private static LongStream seeds() {
        long first = Long.getLong("resuming.first", 1);
        return LongStream.range(first, first + Long.getLong("resuming.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aResumedCopyIsTheViewOrIsRefused(long seed) {
        Random random = new Random(seed);
        List<Copy> copies = SUBSCRIBED.stream().map(Copy::new).toList();
        List<String> done = new ArrayList<>();
        for (int step = 0; step < STEPS; step++) {
            boolean isSetting = random.nextInt(3) == 0;
            List<String> choices = isSetting ? SETTINGS : CHANGES;
            done.add(choices.get(random.nextInt(choices.size())).replace("#", "" + random.nextInt(3)));
            var _ = (isSetting ? client : admin).run(done.getLast());
            for (boolean isUnchanged : List.of(false, true)) {
                write(random.nextInt(9));
                for (Copy copy : copies) {
                    boolean resumed = copy.catchUp();
                    assertThat(copy.counts)
                            .as("%s after %s", copy.subscribed, done)
                            .isEqualTo(copy.selected());
                    assertThat(resumed || !isUnchanged)
                            .as("%s resumes after %s", copy.subscribed, done)
                            .isTrue();
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"team | REVOKE r1 FROM r0", "granted | REVOKE INSERT ON a.item FROM r1"})
    void aSubscriptionEndsWhenTheCatalogThatItsFilterReadsChanges(String test) {
        String[] parts = test.split("\\|", 2);
        succeed(admin, "GRANT r1 TO r0; GRANT INSERT ON a.item TO r1");
        succeed(client, "DECLARE c CURSOR FOR SUBSCRIBE " + parts[0] + "; FETCH 100 FROM c");
        succeed(admin, parts[1]);

        assertThat(client.run("FETCH 100 FROM c").state()).isEqualTo("72000");
    }

    @Test
    void aSubscriptionEndsWhenANamesakeComesBeforeItsView() {
        succeed(client, "SET search_path = app, public; DECLARE c CURSOR FOR SUBSCRIBE items; FETCH 100 FROM c");
        succeed(admin, "CREATE VIEW app.items AS TABLE shown");

        assertThat(client.run("FETCH 100 FROM c").state()).isEqualTo("72000");
    }

    @Test
    void aFilterThatReadsAClockIsRefused() {
        succeed(admin, "CREATE VIEW valid AS SELECT n FROM items WHERE to_timestamp(n) < statement_timestamp()");

        assertThat(client.run("DECLARE c CURSOR FOR SUBSCRIBE valid").state()).isEqualTo("0A000");
    }

    @Test
    void onlyRowsThatDependOnTheSessionHaveAViewpoint() {
        succeed(client, "SET TIME ZONE 'Asia/Tokyo'");
        assertThat(succeed(client, "DECLARE c CURSOR FOR SUBSCRIBE shown WHERE n > 1; FETCH 1 FROM c"))
                .matches("a:\\d+");

        String frontier = succeed(client, "DECLARE d CURSOR FOR SUBSCRIBE tenant; FETCH 1 FROM d");
        assertThat(frontier).matches("a:\\d+,freshet.viewpoint:\\d+");
        succeed(client, "SET freshet.min_frontier = '" + frontier + "'; TABLE items");
    }

    @Test
    void theLinesOfAPlainViewsBigFrontierDoNotCancelEachOther() {
        succeed(admin, """
                CREATE TABLE a.staff (id int PRIMARY KEY, pay int, note text);
                INSERT INTO a.staff SELECT i, i, repeat('x', 200) FROM generate_series(1, 5000) i;
                CREATE MATERIALIZED VIEW staff AS TABLE a.staff; CREATE VIEW ids AS SELECT id FROM staff""");
        succeed(client, "DECLARE c CURSOR FOR SUBSCRIBE ids");
        linesUpToTheLastCommit();
        succeed(admin, "UPDATE a.staff SET pay = pay + 1; DELETE FROM a.staff WHERE id = 7");

        assertThat(linesUpToTheLastCommit()).containsExactly(List.of("-1", "7"));
    }

    private List<List<String>> linesUpToTheLastCommit() {
        List<String> end = List.of(String.valueOf(succeed(admin, "SHOW freshet.last_commit")), "0", "");
        List<List<String>> lines = new ArrayList<>();
        for (int fetches = 0; fetches < 1000 && !lines.contains(end); fetches++) {
            succeed(client, "FETCH 100000 FROM c");
            lines.addAll(client.rows);
        }
        return lines.stream()
                .filter(line -> !line.get(1).equals("0"))
                .map(line -> line.subList(1, 3))
                .toList();
    }

    private void write(int n) {
        succeed(admin, "INSERT INTO a.item VALUES (%d) ON CONFLICT (n) DO UPDATE SET n = excluded.n".formatted(n));
        succeed(
                admin,
                "DELETE FROM a.item WHERE n = %d; INSERT INTO a.item SELECT max(n) + 1 FROM a.item".formatted(8 - n));
        succeed(client, "SET freshet.min_frontier = '" + succeed(admin, "SHOW freshet.last_commit") + "'");
    }

    private static @Nullable String succeed(SqlClient client, String sql) {
        SqlClient.Answer answer = client.run(sql);
        assertThat(answer.state()).as("%s: %s", sql, answer.message()).isNull();
        return answer.value();
    }

    /** A subscriber that follows the manual's rules. */
    private final class Copy {
        final String subscribed;
        final Map<String, Integer> counts = new TreeMap<>();
        private @Nullable String frontier;

        Copy(String subscribed) {
            this.subscribed = subscribed;
        }

        /** Says whether it could keep its rows. */
        boolean catchUp() {
            String declare = "DECLARE c CURSOR FOR SUBSCRIBE " + subscribed;
            boolean resumes = frontier != null
                    && !"72000"
                            .equals(client.run(declare + " AFTER '" + frontier + "'")
                                    .state());
            if (!resumes) {
                counts.clear();
                succeed(client, declare);
            }
            frontier = succeed(client, "FETCH 1000 FROM c");
            assertThat(client.rows.getLast().get(1)).isEqualTo("0");
            client.rows.forEach(line -> counts.merge(line.get(2), Integer.parseInt(line.get(1)), Integer::sum));
            counts.values().removeIf(count -> count == 0);
            succeed(client, "CLOSE c");
            return resumes;
        }

        Map<String, Integer> selected() {
            succeed(client, "SELECT n FROM " + subscribed);
            Map<String, Integer> rows = new TreeMap<>();
            client.rows.forEach(row -> rows.merge(row.getFirst(), 1, Integer::sum));
            return rows;
        }
    }
}
