package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A name shows one history through swaps and replacements, while views lag and a gateway is cut off. Its one row tells which definition
 * it is of, how many commits it has seen, and its {@code now()}. {@code -Dnames.first=N -Dnames.seeds=M} runs other seeds, or more.
 */
class NameHistorySimulationTest {
    private static final int STEPS = 12;

    private static final String RENAMES = "ALTER TABLE shown RENAME TO aside; ALTER TABLE next RENAME TO shown";

    private static LongStream seeds() {
        long first = Long.getLong("names.first", 1);
        return LongStream.range(first, first + Long.getLong("names.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noReadShowsLessThanOneThatEndedBeforeIt(long seed) {
        new History(seed).run();
    }

    private record Shown(long definition, long commits, long millis) {
        boolean isAsLateAs(Shown other) {
            return definition >= other.definition && commits >= other.commits && millis >= other.millis;
        }

        Shown join(Shown other) {
            return new Shown(
                    Math.max(definition, other.definition),
                    Math.max(commits, other.commits),
                    Math.max(millis, other.millis));
        }
    }

    private static final class History {
        private final Random random;
        private final Simulation sim;
        private final SqlGateways gateways;
        private final SqlClient admin;
        private final String clock;
        private final List<String> done = new ArrayList<>();
        private final List<String> wrong = new ArrayList<>();
        private final Set<Shown> seen = new LinkedHashSet<>();
        private int acknowledged;
        private Shown least = new Shown(0, 0, 0);
        private int answers;
        private int definition;
        private String query;

        History(long seed) {
            Scenario scenario = new Scenario(seed);
            scenario.loaded = false;
            random = new Random(seed);
            sim = scenario.sim;
            gateways = new SqlGateways(scenario);
            admin = SqlClient.patient(sim, gateways, "gateway-1");
            clock = seed % 2 == 0 ? "(1000 * extract(epoch FROM now()))::int8" : "0";
            query = nextQuery();
        }

        void run() {
            succeed("CREATE TABLE a.item (n int PRIMARY KEY); CREATE TABLE b.item (n int PRIMARY KEY)");
            succeed("CREATE MATERIALIZED VIEW shown AS " + query);
            List.of("gateway-1", "gateway-2").forEach(gateway -> read(SqlClient.patient(sim, gateways, gateway)));
            for (int step = 0; step < STEPS; step++) {
                step(step);
                assertThat(wrong).as("after %s", done).isEmpty();
            }
        }

        private void step(int step) {
            query = random.nextInt(4) == 0 ? query : nextQuery();
            String create = "CREATE MATERIALIZED VIEW next AS " + query;
            String change = switch (random.nextInt(5)) {
                case 0 -> "CREATE OR REPLACE MATERIALIZED VIEW shown AS " + query;
                case 1 -> "DROP MATERIALIZED VIEW shown CASCADE; CREATE MATERIALIZED VIEW shown AS " + query;
                case 2 -> create + "; " + RENAMES;
                default -> {
                    succeed(create);
                    succeed("TABLE next");
                    yield RENAMES;
                }
            };
            strike();
            succeed("INSERT INTO a.item VALUES (" + step + ")");
            sim.runFor(Duration.ofMillis(random.nextInt(1500)));
            sim.after(Duration.ofSeconds(2), sim.network()::heal);
            succeed(change);
            acknowledged = definition;
            if (random.nextBoolean()) {
                succeed("CREATE OR REPLACE VIEW dependent AS SELECT commits FROM shown");
            }
            sim.runFor(Duration.ofSeconds(2));
            succeed("DROP MATERIALIZED VIEW IF EXISTS aside CASCADE");
            int before = answers;
            sim.runUntil(() -> answers > before + 2);
        }

        private String nextQuery() {
            return "SELECT %d AS definition, count(*) AS commits, %s AS millis FROM %s"
                    .formatted(
                            ++definition,
                            clock,
                            random.nextBoolean() ? "a.item" : "(TABLE a.item UNION TABLE b.item) u");
        }

        private void strike() {
            boolean cutsGateway = random.nextBoolean();
            boolean cutsSource = random.nextBoolean();
            boolean cutsWorkers = random.nextInt(4) == 0;
            done.add("cut the gateway %s, the source %s, the workers %s"
                    .formatted(cutsGateway, cutsSource, cutsWorkers));
            sim.network()
                    .cut((from, to) -> (cutsGateway && from.startsWith("controller-") && to.equals("gateway-2"))
                            || (cutsSource && from.startsWith("b-") != to.startsWith("b-"))
                            || (cutsWorkers && from.startsWith("worker-") && to.startsWith("store-")));
        }

        private void read(SqlClient reader) {
            Shown before = least;
            int defined = acknowledged;
            reader.query("TABLE shown", answer -> {
                if (answer.succeeded()) {
                    List<Long> row =
                            reader.rows.getFirst().stream().map(Long::valueOf).toList();
                    Shown shown = new Shown(row.get(0), row.get(1), row.get(2));
                    judge(shown, before);
                    if (shown.definition < defined) {
                        wrong.add(shown + " came after definition " + defined + " was acknowledged");
                    }
                    least = least.join(shown);
                    answers++;
                } else if (!"57P03".equals(answer.state())) {
                    wrong.add(answer.state() + " " + answer.message());
                }
                sim.after(Duration.ofMillis(random.nextInt(100)), () -> read(reader));
            });
        }

        private void judge(Shown shown, Shown before) {
            if (!shown.isAsLateAs(before)) {
                wrong.add(shown + " came after " + before);
            }
            for (Shown other : seen) {
                if ((other.definition > shown.definition && !other.isAsLateAs(shown))
                        || (other.definition < shown.definition && !shown.isAsLateAs(other))) {
                    wrong.add(shown + " and " + other + " are not of one history");
                }
            }
            seen.add(shown);
        }

        private void succeed(String sql) {
            done.add(sql);
            SqlClient.Answer answer = admin.run(sql);
            assertThat(answer.state())
                    .as("%s, after %s", answer.message(), done)
                    .isNull();
        }
    }
}
