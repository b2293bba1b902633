package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.servers.PostgresServer;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Job queues' queries, compared with PostgreSQL. In each, {@code try(} takes a lock, and a parameter is 2. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LocksUnderLimitsTest {
    private static final int JOBS = 12;
    private static final String SORTED = "(SELECT id FROM orders.queued ORDER BY id OFFSET 0)";
    private static final String HELD =
            "SELECT objid FROM pg_locks WHERE classid = 4200 AND pid = pg_backend_pid() ORDER BY 1";
    private static final String WALK = """
            WITH RECURSIVE walk AS (
              SELECT id, try(id) AS got FROM (SELECT id FROM orders.queued ORDER BY id LIMIT 1) head
              UNION ALL SELECT id, try(id) FROM (
                SELECT (SELECT id FROM orders.queued WHERE id > walk.id ORDER BY id LIMIT 1) FROM walk WHERE %s) step)
            SELECT id FROM walk WHERE got""";

    /** Each gives the jobs whose locks it gets. */
    private static final List<String> CLAIMS = List.of(
            "SELECT id FROM " + SORTED + " j WHERE try(id)",
            "SELECT id FROM (SELECT id, try(id) AS got FROM " + SORTED + " j LIMIT 9) s WHERE got",
            "WITH s AS MATERIALIZED (SELECT id, try(id) AS got FROM " + SORTED
                    + " j WHERE id > 0) SELECT id FROM s WHERE got",
            "SELECT id FROM generate_series(1, 12) id WHERE try(id)",
            "SELECT id FROM (VALUES (1, try(1)), (2, try(2)), (3, try(3)), (5, try(5))) v (id, got) WHERE got",
            "SELECT id FROM " + SORTED
                    + " j WHERE EXISTS (SELECT FROM orders.queued q WHERE q.id = j.id AND try(q.id))",
            "SELECT id FROM (VALUES (0), (1)) v (n) LEFT JOIN LATERAL (SELECT id FROM " + SORTED
                    + " j WHERE id / 6 = n AND try(id) LIMIT ?) l ON true",
            WALK.formatted("id IS NOT NULL"),
            WALK.formatted("NOT got"));

    private static final List<String> LIMITS = List.of(
            "SELECT id FROM (@) c LIMIT 1",
            "SELECT id FROM (@) c LIMIT 3",
            "SELECT id FROM (@) c LIMIT 2 OFFSET 1",
            "SELECT id FROM (@) c LIMIT ?",
            "SELECT id FROM (@) c LIMIT 2 OFFSET ?",
            "SELECT id FROM (@) c LIMIT (SELECT ?)",
            "SELECT id FROM (@) c LIMIT 1 OFFSET (SELECT min(id) FROM orders.queued)",
            "SELECT id FROM (@) c ORDER BY id FETCH FIRST 2 ROWS WITH TIES");

    private static final List<String> READERS = List.of(
            "SELECT id FROM (@) c OFFSET 1",
            "SELECT id FROM (@) c OFFSET ?",
            "SELECT id FROM (@) c WHERE id <> 2",
            "SELECT id FROM (SELECT id FROM (@) c OFFSET 0) c WHERE 12 / (id - 1) > 0",
            "WITH c AS MATERIALIZED (@) TABLE c",
            "SELECT id FROM (@) c UNION ALL SELECT 13 WHERE try(13)",
            "SELECT id FROM (@) c, generate_series(id, id + 1)",
            "SELECT id FROM (SELECT id, row_number() OVER () AS n FROM (@) c) c WHERE n <> 2",
            "SELECT id FROM (@) c WHERE NOT EXISTS (SELECT FROM orders.queued q WHERE q.id = c.id AND q.id = 3)",
            "SELECT (SELECT max(id) FROM orders.queued q WHERE q.id <= c.id) AS id FROM (@) c",
            "SELECT id FROM (@) c WHERE (SELECT count(*) FROM orders.queued q WHERE q.id < c.id) < 12");

    private final Queue ours = new Queue(Client.of(1), Client.of(2));
    private final Queue theirs;

    LocksUnderLimitsTest() throws SQLException {
        Client first = new Client(PostgresServer.shared().newDatabase());
        first.run("CREATE SCHEMA orders");
        theirs = new Queue(
                first,
                new Client(DriverManager.getConnection(
                        PostgresServer.shared().jdbcUrl(first.jdbc().getCatalog()))));
    }

    /** @param locks each as often as it was taken */
    private record Claimed(List<String> jobs, List<String> locks) {}

    private record Queue(Client worker, Client rival) {
        Queue {
            assertThat(worker.error("CREATE TABLE orders.queued (id int PRIMARY KEY)"))
                    .isEqualTo("no error");
            worker.outcome("INSERT INTO orders.queued SELECT generate_series(1, " + JOBS + ")");
            rival.outcome("SELECT pg_advisory_lock(4200, 1), pg_advisory_lock(4200, 4)");
        }

        Claimed claim(String query) throws SQLException {
            worker.run("SELECT pg_advisory_unlock_all()");
            if (!query.contains("RECURSIVE")) {
                return new Claimed(run(spelled(query)), givenBack());
            }
            // A recursion may take only a transaction's locks.
            worker.run("BEGIN");
            try {
                return new Claimed(run(spelled(query).replace("_lock(", "_xact_lock(")), worker.rows(HELD));
            } finally {
                worker.run("ROLLBACK");
            }
        }

        private List<String> run(String query) throws SQLException {
            try (PreparedStatement statement = worker.jdbc().prepareStatement(query)) {
                for (int i = 1; i <= query.chars().filter(c -> c == '?').count(); i++) {
                    statement.setInt(i, 2);
                }
                return Client.rows(statement.executeQuery());
            }
        }

        private List<String> givenBack() throws SQLException {
            List<String> keys = new ArrayList<>();
            for (String key : worker.rows(HELD)) {
                while (worker.value("SELECT pg_advisory_unlock(4200, " + key + ")")
                        .equals("t")) {
                    keys.add(key);
                }
            }
            return keys;
        }
    }

    private static String spelled(String query) {
        return query.replace("try(", "pg_try_advisory_lock(4200, ");
    }

    @AfterAll
    void disconnect() throws SQLException {
        for (Client client : List.of(ours.worker, ours.rival, theirs.worker, theirs.rival)) {
            client.close();
        }
    }

    static Stream<String> generated() {
        Random random = new Random(1);
        List<String> any = Stream.concat(LIMITS.stream(), READERS.stream()).toList();
        return Stream.generate(() -> {
                    String query = CLAIMS.get(random.nextInt(CLAIMS.size()));
                    for (List<String> forms : List.of(any, any, LIMITS, any)) {
                        if (forms.equals(LIMITS) || random.nextBoolean()) {
                            query = forms.get(random.nextInt(forms.size())).replace("@", query);
                        }
                    }
                    return query;
                })
                .distinct()
                .limit(200);
    }

    /** Freshet may take fewer: PostgreSQL also locks rows that a sort or a later condition drops. */
    @ParameterizedTest
    @MethodSource("generated")
    void aQueryGetsTheSameJobsWithTheirLocksAndTakesNoMoreThanPostgres(String query) throws SQLException {
        Claimed expected = theirs.claim(query);
        Claimed got = ours.claim(query);
        assertThat(got.jobs).as(query).isEqualTo(expected.jobs);
        assertThat(got.locks)
                .as(query)
                .containsAll(got.jobs)
                .isSubsetOf(expected.locks)
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, (SELECT count(*) FROM orders.queued q WHERE q.id / (j.id - 1) > 0) FROM @ LIMIT 1",
                "SELECT id FROM @ AND EXISTS (SELECT FROM orders.queued q WHERE q.id / (j.id - 1) > 0) LIMIT 1",
                "SELECT id FROM @ AND NOT EXISTS (SELECT FROM orders.queued q WHERE q.id / (j.id - 1) < 0) LIMIT 1",
                "SELECT id FROM @ AND NOT EXISTS (SELECT FROM orders.queued q WHERE q.id = 99 / (j.id - 1)) LIMIT 1"
            })
    void aSubqueryFailsOnlyForARowWhoseLockIsTaken(String form) throws SQLException {
        String query = form.replace("@", SORTED + " j WHERE try(id)");
        assertThat(ours.claim(query)).isEqualTo(theirs.claim(query));
        assertThat(ours.worker.error(spelled(query.replace("- 1", "- 2")))).isEqualTo("22012");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM (@) c FULL JOIN orders.queued USING (id) LIMIT 1",
                "SELECT lag(id) OVER () FROM (@) c LIMIT 1",
                "SELECT a.id FROM orders.queued a LEFT JOIN orders.queued b ON a.id = b.id AND pg_try_advisory_xact_lock(4200, a.id) LIMIT 1"
            })
    void aLockThatCannotFollowItsLimitIsRefused(String form) {
        assertThat(ours.worker.error(spelled(form.replace("@", "SELECT id FROM orders.queued WHERE try(id)"))))
                .isEqualTo("0A000");
    }

    @Test
    void aSessionsLockIsTakenOnARecursionsResultAndNotInIt() throws SQLException {
        assertThat(ours.worker.error(spelled(WALK.formatted("id IS NOT NULL")))).isEqualTo("0A000");
        String outside = spelled(WALK.formatted("id IS NOT NULL").replace("try(id)", "true") + " AND try(id) LIMIT 1");
        for (Queue queue : List.of(ours, theirs)) {
            queue.worker.run("SELECT pg_advisory_unlock_all()");
            assertThat(new Claimed(queue.run(outside), queue.givenBack()))
                    .isEqualTo(new Claimed(List.of("2"), List.of("2")));
        }
    }

    @Test
    void aLimitThatCannotCutAnyRowRefusesNothing() throws SQLException {
        String query = "SELECT lag(0) OVER () FROM orders.queued q JOIN (%s LIMIT 2) c ON q.id = c.id LIMIT 2"
                .formatted(CLAIMS.getFirst());
        assertThat(ours.claim(query)).isEqualTo(theirs.claim(query));
        assertThat(ours.worker.error(spelled(query.replace("q.id =", "q.id >"))))
                .isEqualTo("0A000");
    }
}
