package io.freshet.source;

import static io.freshet.source.SimulatedSource.count;
import static io.freshet.source.SimulatedSource.state;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.storage.SpillingMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that are long enough for helpers to read their rows, and what follows their seals. */
class LongStatementsTest {
    private static final String SCHEMA = "CREATE TABLE s.t (id bigint PRIMARY KEY, n bigint)";
    private static final int ROWS = 60_000;
    private static final int VALUES = 5000;

    private static SimulatedSource loaded(long seed, Object... settings) {
        SimulatedSource source = new SimulatedSource(seed, SCHEMA, settings);
        source.load("t", 0, ROWS - 1, id -> new long[] {id, id % VALUES});
        source.sim.runFor(Duration.ofSeconds(2));
        return source;
    }

    /** Has the primary index {@code n}. */
    private static void index(SimulatedSource source) {
        for (int n = 0; n < 4; n++) {
            assertThat(count(source.commit("SELECT * FROM s.t WHERE n = " + n))).isEqualTo(ROWS / VALUES);
        }
        source.sim.runFor(Duration.ofSeconds(2));
    }

    /** Commits keep coming, so that a merge takes its time. */
    private static void trickle(SimulatedSource source) {
        Operation[] both = {
            source.sql.operation("INSERT INTO s.t VALUES (-1, -1) ON CONFLICT DO NOTHING"),
            source.sql.operation("DELETE FROM s.t WHERE id = -1")
        };
        int[] sent = {0};
        SourceWriter writer = SourceWriter.connect(source.sim.tool("trickle"), SimulatedSource.NAME);
        source.sim
                .tool("clock")
                .every(Duration.ofMillis(20), () -> writer.begin().commit(List.of(both[sent[0]++ % 2]), _ -> {}));
    }

    private static List<SpillingMap> mapsOfPrimary(SimulatedSource source) {
        List<SpillingMap> maps = new ArrayList<>();
        source.voter(source.primary()).forEachMap(maps::add);
        return maps;
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void lookupsAndScansAgreeWithAModelBeforeDuringAndAfterMerges(long seed) {
        SimulatedSource source = loaded(seed, "storage.memory_bytes", seed % 2 == 0 ? 1 << 30 : 1 << 20);
        index(source);
        trickle(source);
        Map<Long, Long> model = new TreeMap<>();
        for (long id = 0; id < ROWS; id++) {
            model.put(id, id % VALUES);
        }
        Random random = new Random(seed);
        for (int round = 1; round <= 8; round++) {
            int rest = random.nextInt(3);
            LongPredicate isChosen = id -> id % 3 == rest;
            String chosen = " WHERE id >= 0 AND id % 3 = " + rest;
            long expected = model.keySet().stream().filter(isChosen::test).count();
            switch (random.nextInt(4)) {
                case 0 -> {
                    assertThat(count(source.commit("DELETE FROM s.t" + chosen))).isEqualTo(expected);
                    model.keySet().removeIf(isChosen::test);
                }
                case 1 -> {
                    long first = (long) round * ROWS;
                    source.load("t", first, first + 19_999, id -> new long[] {id, id % VALUES});
                    for (long id = first; id < first + 20_000; id++) {
                        model.put(id, id % VALUES);
                    }
                }
                default -> {
                    assertThat(count(source.commit("UPDATE s.t SET n = n + id % 2" + chosen)))
                            .isEqualTo(expected);
                    model.replaceAll((id, n) -> isChosen.test(id) ? n + id % 2 : n);
                }
            }
            if (round == 6) {
                source.sim.node(source.primary()).kill();
            }
            for (int lookup = 0; lookup < 8; lookup++) {
                long n = random.nextInt(VALUES);
                String both = " WHERE n IN (%d, %d)".formatted(n, n + 1);
                assertThat(source.select("SELECT * FROM s.t" + both))
                        .containsExactlyInAnyOrderElementsOf(model.entrySet().stream()
                                .filter(row -> row.getValue() == n || row.getValue() == n + 1)
                                .map(row -> row.getKey() + "," + row.getValue())
                                .toList());
                source.commit("UPDATE s.t SET n = n + 1 WHERE n = " + n);
                model.replaceAll((_, old) -> old == n ? n + 1 : old);
                source.sim.runFor(Duration.ofMillis(random.nextInt(500)));
            }
        }
        assertThat(count(source.commit("SELECT * FROM s.t WHERE id + 0 >= 0"))).isEqualTo(model.size());
    }

    @Test
    void aTransactionComesWithItsOwnIndexAndIsMergedSlowlyBesideCommits() {
        SimulatedSource source = loaded(1);
        index(source);
        trickle(source);
        source.sim.runFor(Duration.ofMillis(200));
        LongSupplier bigMaps = () -> mapsOfPrimary(source).stream()
                .filter(map -> map.size() >= VALUES / 2)
                .count();
        assertThat(bigMaps.getAsLong()).as("the table and its index").isEqualTo(2);

        source.commit("UPDATE s.t SET n = n + 1 WHERE id + 0 >= 0");
        source.sim.runFor(Duration.ofSeconds(1));
        assertThat(count(source.commit("UPDATE s.t SET n = 0 WHERE n = 7"))).isEqualTo(ROWS / VALUES);
        assertThat(bigMaps.getAsLong()).as("those, the layer and its index").isEqualTo(4);

        source.sim.runFor(Duration.ofSeconds(10));
        assertThat(bigMaps.getAsLong()).isEqualTo(2);
    }

    @Test
    void aRowThatFailsFailsTheStatementWhereverItLies() {
        SimulatedSource source = loaded(1);
        for (int id = 0; id < 8; id++) {
            assertThat(state(source.commit("DELETE FROM s.t WHERE 1 / (id - " + id + ") = 0")))
                    .isEqualTo("22012");
        }
        assertThat(count(source.commit("SELECT * FROM s.t WHERE id + 0 >= 0"))).isEqualTo(ROWS);
    }

    @Test
    void aBigTransactionSpillsBeforeTheTableThatCommitsNeed() {
        SimulatedSource source = loaded(
                1, "storage.memory_bytes", mapsOfPrimary(loaded(1)).getFirst().heapBytes() * 5 / 4);
        SpillingMap table = mapsOfPrimary(source).getFirst();
        assertThat(table.size()).isEqualTo(ROWS);
        Transaction big = source.writer.begin();
        for (int id = 0; id < 8; id++) {
            source.execute(big, "SELECT * FROM s.t WHERE id = " + id);
        }
        source.execute(big, "UPDATE s.t SET n = n + 1 WHERE id % 4 > 0");
        source.sim.runFor(Duration.ofSeconds(2));

        assertThat(mapsOfPrimary(source)).anyMatch(SpillingMap::hasSpilled);
        assertThat(table.hasSpilled()).isFalse();
    }
}
