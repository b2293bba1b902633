package io.freshet.e2e.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.runtime.Node;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimDisk;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import io.freshet.source.LostCommits.LossAccepted;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/** An idle cluster with one table and its sum, and the means to put its folders back. */
abstract class ForgettingScenario {
    final Scenario scenario = new Scenario(
            3,
            1,
            config -> config.withSetting("consensus.checkpoint_bytes", 4000)
                    .withSetting("store.move_overlap_ms", 10_000)
                    .withNodes(config.nodes().stream()
                            .filter(node -> node.role() != Role.STORE || node.shard() == 1)
                            .toList()));
    final Simulation sim = scenario.sim;
    final SqlGateways sql = new SqlGateways(scenario);
    final List<SimNode> source = nodes(sim.config().sourceVoters("a"));
    final List<SimNode> stores = nodes(sim.config().storeVoters(1));
    SqlClient writer = client();
    int rows;

    @BeforeEach
    void define() {
        scenario.loaded = false;
        sql.run("CREATE TABLE a.ids (id int PRIMARY KEY)");
        sql.run("CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM a.ids");
        insert(10);
        writer.run("SELECT 1");
    }

    String refusalOfWrites() {
        sim.runFor(ofSeconds(2));
        SqlClient.Answer answer = writer.run("INSERT INTO a.ids VALUES (100)");
        assertThat(answer.state()).isEqualTo("57P03");
        return answer.message();
    }

    LossAccepted acceptLoss() {
        return scenario.acceptLoss("a");
    }

    long commitOne() {
        assertThat(writer.run("INSERT INTO a.ids VALUES (" + ++rows + ")").state())
                .isNull();
        return Frontier.parse(Objects.requireNonNull(
                        writer.run("SHOW freshet.last_commit").value()))
                .position("a");
    }

    void insert(int count) {
        for (int i = 0; i < count; i++) {
            sql.run("INSERT INTO a.ids VALUES (" + ++rows + ") ON CONFLICT DO NOTHING");
            sim.runFor(ofMillis(50));
        }
        String expected = Integer.toString(rows * (rows + 1) / 2);
        for (int tries = 0; !expected.equals(sql.run("SELECT * FROM total")); tries++) {
            assertThat(tries).as("waits for the view").isLessThan(40);
            sim.runFor(ofMillis(500));
        }
        sim.runFor(ofSeconds(1));
    }

    SqlClient client() {
        return SqlClient.patient(sim, sql, "gateway-1");
    }

    static void putBack(List<SimNode> nodes, List<SimDisk.Copy> copies) {
        nodes.forEach(SimNode::kill);
        IntStream.range(0, nodes.size()).forEach(i -> nodes.get(i).disk().restore(copies.get(i)));
        nodes.forEach(SimNode::restart);
    }

    static List<SimDisk.Copy> copies(List<SimNode> nodes) {
        return nodes.stream().map(node -> node.disk().copy()).toList();
    }

    static NodeStatus status(SimNode node) {
        return node.instance(Node.class).status();
    }

    List<SimNode> nodes(List<String> names) {
        return names.stream().map(sim::node).toList();
    }
}
