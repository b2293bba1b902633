package io.freshet.source;

import static io.freshet.source.SimulatedSource.count;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that a range index serves, against a map. */
class RangeStatementsTest {
    private static final int ROWS = 60_000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void theyChangeJustTheRowsBetweenTheirBounds(long seed) {
        SimulatedSource source = new SimulatedSource(
                seed,
                "CREATE TABLE s.t (id bigint PRIMARY KEY, at bigint)",
                "storage.memory_bytes",
                seed % 2 == 0 ? 1 << 20 : 1 << 30);
        Random random = new Random(seed);
        Map<Long, Long> model = new HashMap<>();
        LongStream.range(0, ROWS).forEach(id -> model.put(id, random.nextLong(ROWS)));
        source.load("t", 0, ROWS - 1, id -> new long[] {id, model.getOrDefault(id, 0L)});
        for (int round = 0; round < 40; round++) {
            long first = random.nextLong(ROWS);
            // The wide ones are read from images, and committed in pieces.
            long end = first + (round % 10 == 9 ? 10_000 : random.nextLong(round % 2 == 0 ? 20 : 3000));
            String within = round % 3 == 0
                    ? " WHERE at >= " + first + " AND at < " + end
                    : " WHERE " + end + " > at AND " + (first - 1) + " < at";
            Transaction transaction = source.writer.begin();
            if (round % 4 == 0) {
                model.put((long) ROWS + round, first);
                source.execute(transaction, "INSERT INTO s.t VALUES (" + (ROWS + round) + ", " + first + ")");
            }
            List<Long> matching = model.keySet().stream()
                    .filter(id -> model.getOrDefault(id, -1L) >= first && model.getOrDefault(id, -1L) < end)
                    .toList();
            boolean deletes = random.nextInt(3) == 0;
            assertThat(count(source.commit(
                            transaction, (deletes ? "DELETE FROM s.t" : "UPDATE s.t SET at = at + 5") + within)))
                    .isEqualTo(matching.size());
            matching.forEach(id -> model.computeIfPresent(id, (_, at) -> deletes ? null : Long.valueOf(at + 5)));
            if (round == 20) {
                source.sim.node(source.primary()).restart();
            }
            source.sim.runFor(Duration.ofMillis(round == 20 ? 5000 : 200));
        }
        assertThat(source.select("SELECT * FROM s.t"))
                .isEqualTo(model.entrySet().stream()
                        .map(row -> row.getKey() + "," + row.getValue())
                        .sorted()
                        .toList());
        assertThat(bigMapsOf(source)).as("the table and its range index").isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"40000, 1", "2000, 2"})
    void onlyRangesThatAScanFindsMuchMoreSlowlyStartAnIndex(int rows, int maps) {
        SimulatedSource source = new SimulatedSource(
                1, "CREATE TABLE s.t (id bigint PRIMARY KEY, at bigint)", "storage.memory_bytes", 1 << 30);
        source.load("t", 0, 299_999, id -> new long[] {id, id});
        for (int round = 0; round < 3; round++) {
            assertThat(count(source.commit(source.writer.begin(), "UPDATE s.t SET at = at - 1 WHERE at < " + rows)))
                    .isEqualTo(rows);
            source.sim.runFor(Duration.ofSeconds(5));
        }
        assertThat(bigMapsOf(source)).isEqualTo(maps);
    }

    private static long bigMapsOf(SimulatedSource source) {
        List<Long> sizes = new ArrayList<>();
        source.voter(source.primary()).forEachMap(map -> sizes.add(map.size()));
        return sizes.stream().filter(size -> size > 1000).count();
    }
}
