package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions and advisory locks, as they look from the other gateway. */
class ActivityTest {
    private static final String LOCKED = "orders.locked_counter";

    private final ExecutorService threads = Executors.newCachedThreadPool();

    @AfterEach
    void stopThreads() {
        threads.shutdownNow();
    }

    private static void await(Client client, String query, String expected) {
        TestCluster.await(
                query + " gives " + expected, () -> client.outcome(query).equals(List.of(expected)));
    }

    @Test
    void aSessionOfAnyGatewayIsSeenCancelledAndEnded() throws Exception {
        try (Client operator = Client.of(1);
                Client other = Client.of(2)) {
            String pid = other.value("SELECT pg_backend_pid()");
            String state = "SELECT state, query, xact_start IS NOT NULL FROM pg_stat_activity WHERE pid = " + pid;
            assertThat(operator.value(state)).isEqualTo("idle|SELECT pg_backend_pid()|f");

            other.run("BEGIN");
            Future<String> sleep = threads.submit(() -> other.error("SELECT pg_sleep(600)"));
            await(operator, state, "active|SELECT pg_sleep(600)|t");
            assertThat(operator.value("SELECT pg_cancel_backend(" + pid + ")")).isEqualTo("t");
            assertThat(sleep.get()).isEqualTo("57014");
            assertThat(operator.value(state)).startsWith("idle in transaction (aborted)");

            other.run("ROLLBACK");
            sleep = threads.submit(() -> other.error("SELECT pg_sleep(600)"));
            await(operator, state, "active|SELECT pg_sleep(600)|t");
            assertThat(operator.value("SELECT pg_terminate_backend(" + pid + ")"))
                    .isEqualTo("t");
            assertThat(sleep.get()).isEqualTo("57P01");
            await(operator, "SELECT count(*) FROM pg_stat_activity WHERE pid = " + pid, "0");
            assertThat(operator.value("SELECT pg_terminate_backend(" + pid + ")"))
                    .isEqualTo("f");
        }
    }

    @ParameterizedTest
    @CsvSource({"2, ''", "3, ''", "2, _shared"})
    void aDeadlockFailsOneStatementAndTheOthersGoOn(int sessions, String mode) throws Exception {
        CyclicBarrier holding = new CyclicBarrier(sessions);
        List<Callable<List<String>>> circle = IntStream.range(0, sessions)
                .<Callable<List<String>>>mapToObj(place -> () -> {
                    try (Client client = Client.of(1 + place % 2)) {
                        client.run("SET lock_timeout = '30s'", "BEGIN");
                        client.value("SELECT pg_advisory_xact_lock%s(4001, %d)".formatted(mode, place));
                        holding.await();
                        return client.outcome(
                                "SELECT pg_advisory_xact_lock(4001, %d), 'taken'".formatted((place + 1) % sessions));
                    }
                })
                .toList();
        List<String> outcomes = new ArrayList<>();
        for (Future<List<String>> outcome : threads.invokeAll(circle)) {
            outcomes.addAll(outcome.get());
        }
        assertThat(outcomes)
                .filteredOn(outcome -> !outcome.contains("taken"))
                .singleElement()
                .asString()
                .contains("40P01");
    }

    @Test
    void onlyTheSessionsOfTheRowsThatAreKeptAreEnded() throws SQLException {
        try (Client operator = Client.of(1);
                Client spared = Client.of(2);
                Client near = Client.of(1);
                Client far = Client.of(2)) {
            near.run("SET application_name = 'doomed'");
            far.run(
                    "SET application_name = 'doomed'",
                    "CREATE TABLE orders.unsaved (id int PRIMARY KEY)",
                    "BEGIN",
                    "INSERT INTO orders.unsaved VALUES (1)");

            assertThat(operator.value(
                            "SELECT pg_terminate_backend(" + spared.value("SELECT pg_backend_pid()") + ") WHERE false"))
                    .isEmpty();
            assertThat(operator.value("""
                    SELECT count(*) FILTER (WHERE pg_terminate_backend(pid))
                    FROM pg_stat_activity JOIN (VALUES ('doomed')) names (application_name) USING (application_name)""")).isEqualTo("2");

            assertThat(near.error("SELECT 1")).matches("57P01|08.*");
            assertThat(far.error("COMMIT")).matches("57P01|08.*");
            assertThat(spared.value("SELECT count(*) FROM orders.unsaved")).isEqualTo("0");
        }
    }

    @Test
    void aRoleSeesAndEndsOnlyTheSessionsWhoseRightsItHas() throws SQLException {
        try (Client admin = Client.of(1)) {
            admin.run(
                    "CREATE USER act_crew PASSWORD 'secret'",
                    "CREATE USER act_chief PASSWORD 'secret' IN ROLE act_crew");
            String ofAdmin = admin.value("SELECT pg_backend_pid()");
            try (Client crew = Client.as("act_crew", "secret");
                    Client chief = Client.as("act_chief", "secret")) {
                String ofCrew = crew.value("SELECT pg_backend_pid()");
                String ofChief = chief.value("SELECT pg_backend_pid()");
                String seen = "SELECT usename, state, query FROM pg_stat_activity WHERE pid = ";

                assertThat(chief.value(seen + ofCrew)).isEqualTo("act_crew|idle|SELECT pg_backend_pid()");
                assertThat(crew.value(seen + ofChief)).isEqualTo("null|null|<insufficient privilege>");
                assertThat(crew.error("SELECT pg_cancel_backend(" + ofChief + ")"))
                        .isEqualTo("42501");
                assertThat(chief.error("SELECT pg_terminate_backend(" + ofAdmin + ")"))
                        .isEqualTo("42501");
                assertThat(chief.value("SELECT pg_terminate_backend(" + ofCrew + ")"))
                        .isEqualTo("t");

                admin.run("ALTER ROLE act_crew PASSWORD 'another'");
                try (Client second = Client.of(2)) {
                    assertThat(second.value(seen + ofAdmin)).isEqualTo("freshet|idle|ALTER ROLE act_crew PASSWORD...");
                }
            }
        }
    }

    @Test
    void anAdvisoryLockLastsAsLongAsItsSessionOrTransaction() throws Exception {
        try (Client one = Client.of(1)) {
            Client two = Client.of(2);
            two.run("SELECT pg_advisory_lock(71), pg_advisory_lock(71)", "SELECT pg_advisory_lock_shared(7, 2)");
            assertThat(
                            one.value(
                                    "SELECT pg_try_advisory_lock(71), pg_try_advisory_lock(0, 71), pg_try_advisory_lock_shared(7, 2), pg_try_advisory_lock(7, 2)"))
                    .isEqualTo("f|t|t|f");
            assertThat(two.value("SELECT pg_advisory_unlock(71)")).isEqualTo("t");
            one.run("SET lock_timeout = 50");
            assertThat(one.error("SELECT pg_advisory_lock(71)")).isEqualTo("55P03");

            one.run("RESET lock_timeout", "BEGIN");
            Future<String> waiting = threads.submit(() -> one.error("SELECT pg_advisory_xact_lock(71)"));
            await(
                    two,
                    "SELECT pg_blocking_pids(pid) = ARRAY[pg_backend_pid()] FROM pg_locks WHERE objid = 71 AND NOT granted",
                    "t");
            two.close();
            assertThat(waiting.get()).isEqualTo("no error");

            try (Client three = Client.of(2)) {
                assertThat(three.value("SELECT pg_try_advisory_xact_lock(71)")).isEqualTo("f");
                one.run("COMMIT");
                assertThat(three.value("SELECT pg_try_advisory_xact_lock(71)")).isEqualTo("t");
            }
        }
    }

    /** Each case ends with the keys that the session then holds, each as often as it has taken it. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            WITH l AS (SELECT pg_advisory_lock(#, 1)) SELECT k FROM $, l; 1
            WITH l AS MATERIALIZED (SELECT pg_advisory_lock(#, 1)) SELECT count(*) FROM l a, l b; 1
            WITH l AS (SELECT pg_advisory_lock(#, 1)) SELECT 1; ''
            SELECT 1 FROM (SELECT k, pg_advisory_lock(#, k) FROM $) s; 1 2 2 3
            SELECT count(*) FROM (VALUES (pg_try_advisory_lock(#, 1)), (pg_try_advisory_lock(#, 2))) v; 1 2
            SELECT 1 WHERE EXISTS (SELECT pg_advisory_lock(#, 1)); ''
            SELECT pg_advisory_lock(#, k) FROM $; 1 2 2 3
            SELECT pg_advisory_lock(#, 1) FROM $ WHERE k = 2; 1 1
            SELECT count(pg_try_advisory_lock(#, k)) FROM $ WHERE k > 1; 2 2 3
            SELECT k FROM $ WHERE k < 3 AND pg_try_advisory_lock(#, k); 1 2 2
            SELECT CASE WHEN k = 2 THEN pg_try_advisory_lock(#, k) END FROM $; 2 2
            SELECT pg_advisory_lock(#, k) FROM $ ORDER BY k DESC LIMIT 2; 2 3
            SELECT k FROM $ WHERE pg_try_advisory_lock(#, k) LIMIT 1; 1
            SELECT k FROM $ WHERE pg_try_advisory_lock(#, k + 6) ORDER BY k DESC LIMIT 1; 8
            SELECT k FROM $ WHERE pg_try_advisory_lock(#, k) ORDER BY k LIMIT 1 OFFSET 1; 1 2
            SELECT count(*) FROM (SELECT k FROM $ WHERE pg_try_advisory_lock(#, k) ORDER BY k DESC LIMIT 1) job; 3
            WITH s AS (SELECT k, pg_advisory_lock(#, k) FROM $ WHERE k = 1) SELECT k FROM s; 1
            WITH s AS (SELECT k, pg_advisory_lock(#, k) FROM $ ORDER BY k LIMIT 2) SELECT k FROM s; 1 2
            SELECT k FROM (SELECT k, pg_advisory_lock(#, k) FROM $ ORDER BY k) s; 1 2 2 3
            SELECT k FROM (SELECT k, pg_advisory_lock(#, k) FROM $ ORDER BY k DESC) s LIMIT 1; 3
            SELECT k FROM (SELECT k, pg_try_advisory_lock(#, k) AS got FROM $ ORDER BY k DESC) s WHERE got LIMIT 1; 3
            SELECT k FROM $ WHERE NOT EXISTS (SELECT FROM (VALUES (1)) d (n) WHERE n = k) AND pg_try_advisory_lock(#, k) LIMIT 1; 2
            SELECT k, (SELECT count(*) FROM $) FROM $ WHERE pg_try_advisory_lock(#, k) LIMIT 1; 1
            SELECT EXISTS (SELECT FROM $ WHERE pg_try_advisory_lock(#, k)); 1
            SELECT k FROM $ WHERE (SELECT pg_try_advisory_lock(#, 3)); 3
            SELECT k, (SELECT pg_try_advisory_lock(#, 3)) FROM $; 3
            SELECT k, (SELECT pg_try_advisory_lock(#, k) FROM $ WHERE k = 1) FROM $; 1
            SELECT (SELECT pg_try_advisory_lock(#, k)) FROM $; 1 2 2 3
            SELECT CASE WHEN k > 5 THEN (SELECT pg_try_advisory_lock(#, 3)) END FROM $; ''
            SELECT k FROM $ WHERE pg_try_advisory_lock(#, k + 3) UNION ALL SELECT k FROM $ WHERE pg_try_advisory_lock(#, k) LIMIT 1; 4
            SELECT k FROM $ WHERE pg_try_advisory_lock(#, 9) UNION ALL SELECT k FROM $ WHERE pg_try_advisory_lock(#, k) LIMIT 2; 1 2
            WITH c AS (SELECT k FROM $ WHERE pg_try_advisory_lock(#, k) LIMIT sign(pg_backend_pid())::int OFFSET 1) TABLE c; 1 2
            SELECT k FROM $ WHERE pg_try_advisory_lock(#, k) OFFSET (SELECT min(n) FROM @); 1 2 2 3
            SELECT k FROM $ WHERE pg_try_advisory_lock(#, k) LIMIT (SELECT min(n) FROM @); 1 2
            SELECT k FROM $ WHERE pg_try_advisory_lock(#, k) ORDER BY k FETCH FIRST 2 ROWS WITH TIES; 1 2 2
            SELECT k FROM $ WHERE pg_try_advisory_lock(#, k) GROUP BY k ORDER BY k LIMIT 2; 1 2 2
            SELECT k FROM @, LATERAL (SELECT k FROM $ WHERE k = n AND pg_try_advisory_lock(#, k) LIMIT sign(pg_backend_pid())::int) l; 2 3 3
            SELECT 0 UNION ALL SELECT k FROM $ WHERE pg_try_advisory_lock(#, k) LIMIT 1; ''
            SELECT pg_try_advisory_lock(#, 1) UNION ALL SELECT pg_try_advisory_lock(#, 2) LIMIT 1; 1
            SELECT (SELECT pg_try_advisory_lock(#, k) FROM $ LIMIT 1); 1
            SELECT k FROM (SELECT k FROM $ WHERE pg_try_advisory_lock(#, k)) s JOIN @ ON n = k LIMIT 1; 2
            SELECT n FROM @ WHERE n = 2 AND EXISTS (SELECT FROM $ WHERE k = n AND pg_try_advisory_lock(#, k)); 2
            SELECT n FROM @ WHERE EXISTS (SELECT FROM $ WHERE k = n AND pg_try_advisory_lock(#, k)); 2 3 3
            SELECT n FROM @ WHERE EXISTS (SELECT FROM $ WHERE k < n AND pg_try_advisory_lock(#, n)); 2 3 3 4
            SELECT n FROM @ WHERE EXISTS (SELECT FROM $ WHERE k = n AND pg_try_advisory_lock(#, 11 - k)) LIMIT 1; 8
            SELECT n FROM @ WHERE NOT EXISTS (SELECT FROM $ WHERE k = n AND pg_try_advisory_lock(#, k + 6)) LIMIT 1; 8
            SELECT n FROM @ WHERE n - 1 IN (SELECT k FROM $ WHERE k = n - 1 AND pg_try_advisory_lock(#, k)) LIMIT 1; 1
            SELECT n FROM @ WHERE pg_try_advisory_lock(#, n + 3) AND EXISTS (SELECT FROM $ WHERE k = n AND pg_try_advisory_lock(#, k)) LIMIT 1; 2 5
            SELECT k FROM (SELECT k FROM $ WHERE pg_try_advisory_lock(#, 10 - k) ORDER BY k LIMIT 1) l WHERE k = 2; 8
            SELECT k FROM @, LATERAL (SELECT k FROM $ WHERE k <= n AND pg_try_advisory_lock(#, 10 - k) ORDER BY k LIMIT 1) l WHERE k = 2 LIMIT 1; 8
            SELECT k FROM @, LATERAL (SELECT k FROM $ WHERE k = n AND pg_try_advisory_lock(#, k) ORDER BY k LIMIT 1) l LIMIT 1; 2
            SELECT CASE WHEN n = 2 THEN EXISTS (SELECT FROM $ WHERE k = n AND pg_try_advisory_lock(#, k)) END FROM @; 2
            SELECT (SELECT count(*) FROM $ WHERE k = n AND pg_try_advisory_lock(#, k)) FROM @; 2 2 3 3
            SELECT (SELECT count(*) FROM $ WHERE k = n AND pg_try_advisory_lock(#, k)) FROM @ LIMIT 1; 2 2
            SELECT k FROM @, LATERAL (SELECT k FROM $ WHERE k = n AND pg_try_advisory_lock(#, k) LIMIT 1) l WHERE n = 2; 2
            SELECT k FROM @, LATERAL (SELECT k FROM $ WHERE k = n AND pg_try_advisory_lock(#, k) LIMIT 1) l LIMIT 1; 2
            SELECT k, (SELECT count(*) FROM @ WHERE n < k) FROM $ WHERE pg_try_advisory_lock(#, k) LIMIT 1; 1
            """)
    void aQueryTakesEachLockThatItsRowsCallForAndNoOther(String query, String held) throws Exception {
        String space = Integer.toString(query.hashCode());
        try (Client one = Client.of(1);
                Client rival = Client.of(2)) {
            rival.run("SELECT pg_advisory_lock(" + space + ", 9)");
            one.run(query.replace("#", space)
                    .replace("$", "(VALUES (1), (2), (2), (3)) t (k)")
                    .replace("@", "(VALUES (2), (3), (3), (4)) o (n)"));
            List<String> keys = new ArrayList<>();
            for (int key = 1; key < 9; key++) {
                while (one.value("SELECT pg_advisory_unlock(" + space + ", " + key + ")")
                        .equals("t")) {
                    keys.add(Integer.toString(key));
                }
            }
            assertThat(String.join(" ", keys)).isEqualTo(held);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"pg_advisory_lock", "pg_advisory_xact_lock"})
    void aQueryKeepsItsRowsWhileItWaitsForTheirLocks(String lock) throws Exception {
        String table = "orders.jobs_of_" + lock;
        int space = lock.length() + 4100;
        String locks = "SELECT string_agg(objid::text, ' ') FROM pg_locks WHERE classid = " + space;
        try (Client one = Client.of(1);
                Client rival = Client.of(2)) {
            rival.run(
                    "CREATE TABLE " + table + " (id int PRIMARY KEY)",
                    "INSERT INTO " + table + " VALUES (1), (2)",
                    "SELECT pg_advisory_lock(" + space + ", 2)");
            Future<String> picked = threads.submit(
                    () -> one.value("SELECT id FROM %s WHERE %s(%d, id)::text = '' ORDER BY id DESC LIMIT 1"
                            .formatted(table, lock, space)));
            await(rival, locks + " AND NOT granted", "2");
            rival.run("INSERT INTO " + table + " VALUES (3)", "SELECT pg_advisory_unlock_all()");

            assertThat(picked.get()).isEqualTo("2");
            assertThat(rival.value(locks)).doesNotContain("3");
        }
    }

    @Test
    void aRowThatWaitsForItsSubquerysLockIsGivenByTheOutcome() throws SQLException {
        String query = """
                SELECT n FROM (VALUES (1), (2), (3)) o (n)
                WHERE %s EXISTS (SELECT FROM (VALUES (1), (2), (3)) t (k) WHERE k = n AND pg_try_advisory_lock(%d, k))
                ORDER BY n LIMIT 1""";
        try (Client client = Client.of(1);
                Client rival = Client.of(2)) {
            rival.run("SELECT pg_advisory_lock(4002, 1), pg_advisory_lock(4003, 2)");
            assertThat(client.value(query.formatted("", 4002))).isEqualTo("2");
            assertThat(client.value(query.formatted("NOT", 4003))).isEqualTo("2");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ROLLBACK TO s", "SELECT 1 / 0"})
    void aTransactionsLockEndsWithItsSavepoint(String end) throws Exception {
        String locks =
                "SELECT pg_try_advisory_xact_lock(74, 1), pg_try_advisory_xact_lock(74, 2), pg_try_advisory_xact_lock(74, 3)";
        try (Client one = Client.of(1);
                Client two = Client.of(2)) {
            one.run("BEGIN", "SELECT pg_advisory_xact_lock(74, 1)", "SAVEPOINT s", "SAVEPOINT released");
            one.run(
                    "SELECT pg_advisory_xact_lock(74, 1), pg_advisory_xact_lock(74, 2), pg_advisory_lock(74, 3)",
                    "RELEASE released");
            assertThat(two.value(locks)).isEqualTo("f|f|f");
            one.outcome(end);
            assertThat(two.value(locks)).isEqualTo("f|t|f");
        }
    }

    @Test
    void aQueryStringThatTakesATransactionsLockIsRunAgainAfterAConflict() throws Exception {
        try (Client client = Client.of(1)) {
            client.run(
                    "CREATE TABLE %1$s (id int PRIMARY KEY, n int)".formatted(LOCKED),
                    "INSERT INTO %s VALUES (1, 0)".formatted(LOCKED));
            List<Callable<String>> writers = IntStream.range(0, 4)
                    .<Callable<String>>mapToObj(i -> () -> {
                        try (Client writer = Client.of(1 + i % 2)) {
                            for (int round = 0; round < 50; round++) {
                                writer.run(
                                        "SELECT pg_advisory_xact_lock(75, %1$d); TABLE %2$s; UPDATE %2$s SET n = n + 1"
                                                .formatted(i, LOCKED));
                            }
                            return "done";
                        }
                    })
                    .toList();
            for (Future<String> writer : threads.invokeAll(writers)) {
                writer.get();
            }
            assertThat(client.value("SELECT n FROM " + LOCKED)).isEqualTo("200");
        }
    }

    @Test
    void aLockIsFreeOnEveryGatewayOnceItsTransactionHasEnded() throws Exception {
        List<Callable<Long>> pairs = IntStream.range(0, 8)
                .mapToObj(key -> "SELECT pg_try_advisory_xact_lock(73, " + key + ")")
                .<Callable<Long>>map(take -> () -> {
                    try (Client one = Client.of(1);
                            Client two = Client.of(2)) {
                        return IntStream.range(0, 300)
                                .filter(turn -> !(turn % 2 == 0 ? one : two)
                                        .outcome(take)
                                        .equals(List.of("t")))
                                .count();
                    }
                })
                .toList();

        for (Future<Long> refusals : threads.invokeAll(pairs)) {
            assertThat(refusals.get()).isZero();
        }
    }

    @Test
    void twoSessionsNeverHoldOneLock() throws Exception {
        AtomicInteger inside = new AtomicInteger();
        List<Callable<Integer>> rivals = IntStream.range(0, 6)
                .<Callable<Integer>>mapToObj(i -> () -> {
                    int most = 0;
                    try (Client client = Client.of(1 + i % 2)) {
                        for (int round = 0; round < 40; round++) {
                            client.run("SELECT pg_advisory_lock(72)");
                            most = Math.max(most, inside.incrementAndGet());
                            client.run("SELECT 1");
                            inside.decrementAndGet();
                            client.run("SELECT pg_advisory_unlock(72)");
                        }
                    }
                    return most;
                })
                .toList();

        for (Future<Integer> most : threads.invokeAll(rivals)) {
            assertThat(most.get()).isOne();
        }
    }
}
