package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.consensus.client.LeaderClient;
import io.freshet.controller.client.ControllerClient;
import io.freshet.controller.protocol.ControllerCalls;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.Outcome;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows that are too narrow for a random schedule to hit. */
class RacesSimulationTest {
    private final Scenario scenario = new Scenario(1);
    private final Simulation sim = scenario.sim;
    private SqlGateways gateways;

    @BeforeEach
    void start() {
        scenario.loaded = false;
        gateways = new SqlGateways(scenario);
        gateways.run("CREATE TABLE a.raced (id int PRIMARY KEY)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "CREATE TABLE a.other (id int PRIMARY KEY)"})
    void aRowThatGetsInAheadOfARequiredColumnAbortsItsWholeTransaction(String alongside) {
        SqlClient admin = SqlClient.patient(sim, gateways, "gateway-1");
        SqlClient writer = SqlClient.patient(sim, gateways, "gateway-2");
        assertThat(writer.run("SELECT * FROM a.raced").state()).isNull();
        assertThat(admin.run("BEGIN; ALTER TABLE a.raced ADD must int NOT NULL; " + alongside)
                        .state())
                .isNull();

        sim.network().cut((from, to) -> from.equals("gateway-1") && to.startsWith("controller-"));
        List<SqlClient.Answer> commit = new ArrayList<>();
        admin.query("COMMIT", commit::add);
        sim.runFor(Duration.ofMillis(100));
        assertThat(writer.run("INSERT INTO a.raced VALUES (1)").state()).isNull();
        sim.network().heal();
        sim.runUntil(() -> !commit.isEmpty());

        assertThat(commit.getFirst().state()).isEqualTo("40001");
        assertThat(admin.run("SELECT must FROM a.raced").state()).isEqualTo("42703");
        assertThat(admin.run("SELECT * FROM a.other").state()).isEqualTo("42P01");
        assertThat(writer.run("INSERT INTO a.raced VALUES (2)").state()).isNull();
    }

    @Test
    void aLateCopyOfADrainDoesNotUndoTheNodesReturn() {
        Env env = gateways.named("gateway-1").cluster().env();
        ControllerClient controller = gateways.named("gateway-1").cluster().controller();
        NodeSpec node = env.config().node("gateway-2");
        Membership.Change drain = Membership.Change.draining(List.of(node.name()));
        var copy = new ControllerCalls.ChangeMembership(drain, env.config().epoch());
        assertThat(change(controller, drain).nodes()).anyMatch(NodeSpec::draining);
        Membership restored = change(controller, Membership.Change.joining(List.of(node)));

        Outcome<ControllerCalls.Reply> late = sim.await(done ->
                env.execute(() -> new LeaderClient<>(env, env.config().names(Role.CONTROLLER), ControllerCalls.PROTOCOL)
                        .callIdempotent(copy, Duration.ofSeconds(5), done)));

        assertThat(late).isEqualTo(new Outcome.Done<>(new ControllerCalls.Overtaken(restored.epoch())));
        assertThat(change(controller, Membership.Change.joining(List.of())).nodes())
                .noneMatch(NodeSpec::draining);
    }

    @Test
    void aGatewayThatMissesTheWordOfItsDrainStaysAMemberUntilItHears() {
        Env env = gateways.named("gateway-1").cluster().env();
        sim.network().cut((from, to) -> from.equals("gateway-2") || to.equals("gateway-2"));
        change(gateways.named("gateway-1").cluster().controller(), Membership.Change.draining(List.of("gateway-2")));
        sim.runFor(Duration.ofSeconds(30));
        assertThat(env.config().find("gateway-2")).isPresent();

        sim.network().heal();
        sim.runUntil(() -> env.config().find("gateway-2").isEmpty(), Duration.ofSeconds(20));
    }

    private Membership change(ControllerClient controller, Membership.Change change) {
        var result = controller.changeMembership(change);
        sim.runUntil(result::isDone);
        return result.join();
    }
}
