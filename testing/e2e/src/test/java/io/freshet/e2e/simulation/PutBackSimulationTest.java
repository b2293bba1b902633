package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.config.NodeSpec;
import io.freshet.sim.SimDisk;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A whole cluster is restarted, copied and put back. Each frontier that it ever showed resumes with the view's rows, unless it was erased. */
class PutBackSimulationTest {
    private static final int STEPS = 14;

    /** A subscriber that has left. */
    private record Copy(String frontier, Set<String> rows) {}

    private Simulation sim;
    private SqlGateways gateways;
    private final Set<String> committed = new TreeSet<>();
    private final List<Copy> copies = new ArrayList<>();

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("putback.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void onlyAnErasedFrontierIsRefused(long seed) {
        start(seed);

        Map<String, SimDisk.Copy> disks = copyDisks();
        Set<String> saved = Set.copyOf(committed);
        for (int step = 1; step <= STEPS; step++) {
            commit(step);
            switch (sim.random().nextInt(5)) {
                case 0 -> restartAll(Map.of());
                case 1 -> {
                    disks = copyDisks();
                    saved = Set.copyOf(committed);
                }
                case 2 -> {
                    restartAll(disks);
                    committed.retainAll(saved);
                }
                default -> {}
            }
            copies.forEach(this::checkResumption);
        }
    }

    /** The copy is of a running cluster, which has restarted before. */
    @ParameterizedTest
    @MethodSource("seeds")
    void onlyAnErasedMinFrontierIsRefused(long seed) {
        start(seed);
        restartAll(Map.of());
        Map<String, String> rowOfFrontier = new LinkedHashMap<>();
        Map<String, SimDisk.Copy> disks = Map.of();
        Set<String> saved = Set.of();
        for (int step = 1; step <= 6; step++) {
            SqlClient writer = connect();
            String insert = "BEGIN; INSERT INTO a.item VALUES (" + step + "); COMMIT; SHOW freshet.last_commit";
            rowOfFrontier.put(writer.run(insert).value(), "" + step);
            rowOfFrontier.put(writer.run("TABLE items; SHOW freshet.frontier").value(), "" + step);
            committed.add("" + step);
            if (step % 3 == 1) {
                sim.runFor(Duration.ofSeconds(1));
                disks = copyDisks();
                saved = Set.copyOf(committed);
            } else if (step % 3 == 2) {
                restartAll(disks);
                committed.retainAll(saved);
            } else {
                restartAll(Map.of());
            }
        }
        rowOfFrontier.forEach((frontier, row) -> {
            for (String read : List.of("items", "a.item")) {
                SqlClient reader = connect();
                reader.run("SET freshet.min_frontier = '" + frontier + "'");
                SqlClient.Answer answer = reader.run("SELECT count(*) FROM " + read + " WHERE n = " + row);
                assertThat(answer.state() == null ? answer.value() : answer.state())
                        .as("row %s at %s", row, frontier)
                        .isEqualTo(committed.contains(row) ? "1" : "72000");
            }
        });
        assertThat(rowOfFrontier).hasSize(12);
    }

    /** No source has a commit after the copy, so only the definition tells the two histories apart. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            items | CREATE OR REPLACE MATERIALIZED VIEW items AS SELECT n + 1 AS n FROM a.item                   | SELECT 1
            items | DROP MATERIALIZED VIEW items; CREATE MATERIALIZED VIEW items AS SELECT n + 1 AS n FROM a.item | SELECT 1
            other | CREATE MATERIALIZED VIEW other AS SELECT n + 1 AS n FROM a.item                              | CREATE MATERIALIZED VIEW other AS TABLE a.item
            """)
    void anErasedDefinitionIsNotResumed(String view, String erased, String later) {
        start(1);
        Map<String, SimDisk.Copy> disks = copyDisks();
        gateways.run(erased);
        SqlClient client = connect();
        client.run("DECLARE c CURSOR FOR SUBSCRIBE " + view + "; FETCH 100 FROM c");
        assertThat(client.rows.getFirst()).endsWith("1", "1");
        String frontier = client.rows.getFirst().getFirst();

        restartAll(disks);
        gateways.run(later);
        gateways.run("TABLE " + view);
        String resume = "DECLARE c CURSOR FOR SUBSCRIBE %s AFTER '%s'; FETCH 100 FROM c".formatted(view, frontier);
        assertThat(connect().run(resume).state()).isEqualTo("72000");
    }

    private void start(long seed) {
        Scenario scenario = new Scenario(seed);
        scenario.loaded = false;
        sim = scenario.sim;
        gateways = new SqlGateways(scenario);
        gateways.run("CREATE TABLE a.item (n int PRIMARY KEY)");
        gateways.run("CREATE MATERIALIZED VIEW items AS TABLE a.item");
        commit(0);
    }

    private void commit(int n) {
        gateways.run("INSERT INTO a.item VALUES (" + n + ") ON CONFLICT DO NOTHING");
        committed.add("" + n);
        gateways.run("REFRESH MATERIALIZED VIEW items");
        Set<String> rows = new TreeSet<>();
        SqlClient client = connect();
        assertThat(follow(client, "", rows).state()).isNull();
        assertThat(rows).isEqualTo(committed);
        copies.add(new Copy(client.rows.getLast().getFirst(), rows));
        client.hangUp();
    }

    private void checkResumption(Copy copy) {
        Set<String> rows = new TreeSet<>(copy.rows);
        SqlClient client = connect();
        SqlClient.Answer answer = follow(client, " AFTER '" + copy.frontier + "'", rows);
        client.hangUp();
        if (committed.containsAll(copy.rows)) {
            assertThat(answer.state()).as("%s: %s", copy, answer).isNull();
            assertThat(rows).as("%s", copy).isEqualTo(committed);
        } else {
            assertThat(answer.state()).as("%s", copy).isEqualTo("72000");
        }
    }

    /** Rows are only ever added. */
    private static SqlClient.Answer follow(SqlClient client, String after, Set<String> rows) {
        SqlClient.Answer answer = client.run("DECLARE c CURSOR FOR SUBSCRIBE items" + after + "; FETCH 100 FROM c");
        client.rows.stream().filter(line -> line.get(1).equals("1")).forEach(line -> rows.add(line.get(2)));
        return answer;
    }

    private SqlClient connect() {
        return SqlClient.patient(sim, gateways, "gateway-" + sim.random().nextInt(1, 3));
    }

    private Map<String, SimDisk.Copy> copyDisks() {
        Map<String, SimDisk.Copy> disks = new LinkedHashMap<>();
        sim.config()
                .nodes()
                .forEach(node ->
                        disks.put(node.name(), sim.node(node.name()).disk().copy()));
        return disks;
    }

    private void restartAll(Map<String, SimDisk.Copy> putBack) {
        List<String> names = sim.config().nodes().stream().map(NodeSpec::name).toList();
        names.forEach(name -> sim.node(name).kill());
        putBack.forEach((name, copy) -> sim.node(name).disk().restore(copy));
        sim.runFor(Duration.ofSeconds(1));
        names.forEach(name -> sim.node(name).restart());
        sim.runFor(Duration.ofMillis(sim.random().nextInt(1, 3000)));
    }
}
