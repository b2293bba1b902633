package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * SQL clients that pass one name from each version of a view to the next, while others add rows and read by that name. Each
 * version counts the rows, so no answer of a later one may have counted fewer than any answer of an earlier one.
 */
final class Promoters {
    private static final int VERSIONS = 12;
    private static final int READERS = 4;

    private final Simulation sim;
    private final SqlGateways gateways;
    private final String promotion;
    private final SortedMap<Integer, LongSummaryStatistics> counts = new TreeMap<>();
    private int version;
    private int rows;
    private int running;
    private boolean stopped;

    Promoters(Simulation sim, SqlGateways gateways) {
        this.sim = sim;
        this.gateways = gateways;
        boolean renames = sim.random().nextBoolean();
        this.promotion = renames
                ? "ALTER TABLE IF EXISTS live RENAME TO before_%1$d; ALTER TABLE version_%1$d RENAME TO live"
                : "CREATE OR REPLACE VIEW live AS TABLE version_%d";
        SqlClient patient = SqlClient.patient(sim, gateways, "gateway-1");
        StringBuilder script = new StringBuilder("CREATE TABLE a.counted (id int PRIMARY KEY);");
        for (int each = 0; each <= VERSIONS; each++) {
            script.append(
                    "CREATE MATERIALIZED VIEW version_%1$d AS SELECT %1$d || ' ' || count(*) AS answer FROM a.counted;"
                            .formatted(each));
        }
        assertThat(patient.run(script + promotion.formatted(0)).state()).isNull();
        note(gateways.run("TABLE live"));
        repeat(new SqlClient(sim, gateways), 30, () -> "INSERT INTO a.counted VALUES (" + rows++ + ")");
        repeat(
                new SqlClient(sim, gateways),
                1200,
                () -> version + 1 < VERSIONS ? promotion.formatted(++version) : "TABLE live");
        for (int i = 0; i < READERS; i++) {
            repeat(new SqlClient(sim, gateways), 40, () -> "TABLE live");
        }
    }

    void check() {
        stopped = true;
        sim.runUntil(() -> running == 0);
        sim.runFor(Duration.ofSeconds(2));
        assertThat(SqlClient.patient(sim, gateways, "gateway-1")
                        .run(promotion.formatted(VERSIONS))
                        .state())
                .isNull();
        note(gateways.run("TABLE live"));

        assertThat(counts).containsKeys(0, VERSIONS);
        assertThat(counts.values().stream().flatMap(seen -> Stream.of(seen.getMin(), seen.getMax())))
                .as("the least and most of %s", counts.keySet())
                .isSorted();
    }

    private void repeat(SqlClient client, int longestPauseMillis, Supplier<String> statement) {
        if (stopped) {
            return;
        }
        running++;
        client.query(statement.get(), answer -> {
            running--;
            note(answer.value());
            sim.after(
                    Duration.ofMillis(sim.random().nextInt(longestPauseMillis)),
                    () -> repeat(client, longestPauseMillis, statement));
        });
    }

    private void note(@Nullable String answer) {
        if (answer != null) {
            String[] parts = answer.split(" ", -1);
            counts.computeIfAbsent(Integer.valueOf(parts[0]), _ -> new LongSummaryStatistics())
                    .accept(Long.parseLong(parts[1]));
        }
    }
}
