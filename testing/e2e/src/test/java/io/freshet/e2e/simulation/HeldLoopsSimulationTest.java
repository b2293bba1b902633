package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sim.Simulation;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * No loop that serves clients or votes is held by big work. A turn is measured in its thread's CPU time, which a busy
 * machine doesn't stretch much. Each job is first done small, so that no turn pays for loading its classes.
 */
class HeldLoopsSimulationTest {
    /** Done in one turn, each job here takes seconds. */
    private static final Duration LONGEST_TURN = Duration.ofMillis(300);

    private static final int VIEWS = Integer.getInteger("held.views", 1000);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final String COSTLY = "'(a{1,200}){1,20}c'";

    private final Scenario scenario = new Scenario(1);
    private final Simulation sim = scenario.sim;
    private final Map<String, Duration> held = new TreeMap<>();
    private SqlGateways gateways;
    private SqlClient client;
    private String running = "";

    @BeforeEach
    void start() {
        scenario.loaded = false;
        gateways = new SqlGateways(scenario);
        gateways.run("CREATE TABLE a.first (id int PRIMARY KEY)");
        client = SqlClient.patient(sim, gateways, "gateway-1");
    }

    @Test
    void manyViewsOfOneAreMadeReplacedAndDropped() {
        holdsNoLoop(VIEWS, views -> manyViews(views, view -> "SELECT id + " + view + " AS id FROM w0"));
    }

    @Test
    void aLongChainOfViewsIsMadeReplacedAndDropped() {
        holdsNoLoop(VIEWS / 3, views -> manyViews(views, view -> "SELECT id + 1 AS id FROM w" + (view - 1)));
    }

    @Test
    void costlyExpressionsAreEvaluatedWhereverTheyStand() {
        holdsNoLoop(6000, length -> {
            String text = "repeat('a', " + length + ")";
            run("CREATE TABLE a.texts (id int PRIMARY KEY, s text)");
            run("INSERT INTO a.texts VALUES (1, " + text + " || 'c'), (2, " + text + ")");
            run("CREATE MATERIALIZED VIEW texts AS SELECT * FROM a.texts");
            for (String from : new String[] {"a.texts", "texts"}) {
                assertThat(run("SELECT id FROM " + from + " WHERE s ~ " + COSTLY))
                        .isEqualTo("1");
                assertThat(run("SELECT s ~ " + COSTLY + " FROM " + from + " WHERE id = 1"))
                        .isEqualTo("t");
            }
            assertThat(run("SELECT " + text + " ~ " + COSTLY)).isEqualTo("f");
            assertThat(run("UPDATE a.texts SET id = id + regexp_count(s, " + COSTLY + ") * 10 WHERE s ~ " + COSTLY
                            + " RETURNING id + regexp_count(s, " + COSTLY + ")"))
                    .isEqualTo("12");
            assertThat(run(
                            "INSERT INTO a.texts AS t VALUES (11, '') ON CONFLICT (id) DO UPDATE SET s = 'x' WHERE t.s ~ "
                                    + COSTLY + " RETURNING s"))
                    .isEqualTo("x");
            assertThat(run("DELETE FROM a.texts WHERE s !~ " + COSTLY + " AND s <> 'x' RETURNING id"))
                    .isEqualTo("2");
            run("DROP TABLE a.texts CASCADE");
        });
    }

    private void manyViews(int views, IntFunction<String> query) {
        run("CREATE TABLE a.base (id int PRIMARY KEY); CREATE MATERIALIZED VIEW w0 AS SELECT id FROM a.base");
        for (int first = 1; first <= views; first += 250) {
            run(IntStream.rangeClosed(first, Math.min(views, first + 249))
                    .mapToObj(view -> "CREATE MATERIALIZED VIEW w" + view + " AS " + query.apply(view))
                    .collect(Collectors.joining(";")));
        }
        run("INSERT INTO a.base VALUES (0)");
        run("CREATE OR REPLACE MATERIALIZED VIEW w0 AS SELECT id + 1 AS id FROM a.base");
        assertThat(run("SELECT id FROM w" + views)).isEqualTo(String.valueOf(views + 1));
        assertThat(run("SELECT count(*) FROM freshet.views WHERE name LIKE 'w%'"))
                .isEqualTo(String.valueOf(views + 1));
        run("DROP TABLE a.base CASCADE");
    }

    private void holdsNoLoop(int size, IntConsumer job) {
        job.accept(5);
        sim.runTurnsThrough((loop, turn) -> {
            long start = THREADS.getCurrentThreadCpuTime();
            turn.run();
            Duration taken = Duration.ofNanos(THREADS.getCurrentThreadCpuTime() - start);
            // A key range has its loop to itself.

            if (taken.compareTo(LONGEST_TURN) > 0 && !loop.contains("-range-")) {
                held.put(loop + " in " + running, taken);
            }
        });
        job.accept(size);
        assertThat(held).isEmpty();
    }

    private String run(String sql) {
        running = sql.substring(0, Math.min(sql.length(), 60));
        SqlClient.Answer answer = client.run(sql);
        assertThat(answer.state()).as("%s: %s", running, answer.message()).isNull();
        return String.valueOf(answer.value());
    }
}
