package io.freshet.e2e.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.config.Role;
import io.freshet.sim.SimDisk;
import io.freshet.sim.SimNode;
import io.freshet.source.LostCommits.LossAccepted;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source whose voters restart, and what its replicas and the gateways say of its log. */
class WitnessSimulationTest extends ForgettingScenario {
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void writesGoOnThoughMostVotersRestartWhileTheControllerIsAway(int restarted) {
        long last = commitOne();
        List<SimNode> controllers = nodes(sim.config().names(Role.CONTROLLER));
        controllers.forEach(SimNode::kill);
        for (int round = 0; round < 2; round++) {
            source.subList(0, restarted).forEach(SimNode::restart);
            sim.runFor(ofSeconds(1));
            assertThat(commitOne()).isEqualTo(++last);
            restartPrimary();
            assertThat(commitOne()).isEqualTo(++last);
        }
        controllers.forEach(SimNode::restart);
        insert(1);
    }

    /** The copies lack one commit, which only the first gateway has heard of. */
    @ParameterizedTest
    @ValueSource(strings = {"runs", "restarts", "is away", "contradicts the replicas"})
    void noWriteGoesOnWithoutACommitThatAGatewayAcknowledged(String fate) {
        List<SimNode> reverted = fate.endsWith("replicas") ? source : wholeSource();
        nodes(sim.config().names(Role.CONTROLLER)).forEach(SimNode::kill);
        List<SimDisk.Copy> old = copies(reverted);
        sim.network().isolate("gateway-2", "a-r1", "a-r2");
        List.of("gateway-2", "a-r1", "a-r2").forEach(node -> sim.network().breakLinks(node, 1));
        commitOne();
        putBack(reverted, old);
        switch (fate) {
            case "restarts" -> sim.node("gateway-1").restart();
            case "is away" -> sim.node("gateway-1").kill();
            default -> {}
        }
        sim.network().heal();
        sim.runFor(ofSeconds(5));
        assertThat(SqlClient.patient(sim, sql, "gateway-2")
                        .run("INSERT INTO a.ids VALUES (100)")
                        .message())
                .contains(
                        fate.equals("runs") || fate.endsWith("replicas")
                                ? "has lost commits"
                                : "waits for the controller");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1200})
    void noReadMissesACommitThatOnlyAGatewayKnowsOfThoughTheControllerIsContent(int lateMillis) {
        long lost = loseACommitThatNoMomentHad();
        sim.node("gateway-1").pause();
        sim.network().heal();
        sim.runUntil(() -> source.stream().anyMatch(voter -> status(voter).leader()));
        sim.after(ofMillis(lateMillis), sim.node("gateway-1")::resume);
        assertThat(SqlClient.patient(sim, sql, "gateway-2").run("TABLE a.ids").message())
                .contains("has lost commits that a gateway has seen");

        // The verdict outlasts all that knew why.
        nodes(sim.config().names(Role.GATEWAY)).forEach(SimNode::restart);
        source.forEach(SimNode::restart);
        sim.runFor(ofSeconds(3));
        writer = client();
        assertThat(refusalOfWrites()).contains("accept-loss a");

        assertThat(acceptLoss()).isEqualTo(new LossAccepted(true, null));
        assertThat(commitOne()).isGreaterThan(lost + 1);
        insert(1);
    }

    @Test
    void aGatewayThatHasLostPowerStillKnowsOfACommitFromASecondBefore() {
        loseACommitThatNoMomentHad();
        sim.network().isolate("gateway-1");
        sim.runFor(ofMillis(1200));
        List<SimNode> gateways = nodes(sim.config().names(Role.GATEWAY));
        gateways.forEach(SimNode::losePower);
        sim.network().heal();
        gateways.forEach(SimNode::restart);
        sim.runFor(ofSeconds(5));
        writer = client();
        assertThat(refusalOfWrites()).contains("has lost commits that a gateway has seen");

        assertThat(acceptLoss().wasAny()).isTrue();
        insert(1);
        sim.runFor(ofSeconds(3));
        gateways.forEach(SimNode::restart);
        source.forEach(SimNode::restart);
        sim.runFor(ofSeconds(3));
        writer = client();
        insert(1);
    }

    @Test
    void aGatewayThatComesLaterStillStopsTheSourceUntilTheLossIsAccepted() {
        loseACommitThatNoMomentHad();
        sim.node("gateway-1").pause();
        sim.network().heal();
        sim.runFor(ofSeconds(8));
        assertThat(acceptLoss()).isEqualTo(new LossAccepted(false, null));
        sim.node("gateway-1").resume();
        assertThat(refusalOfWrites()).contains("has lost commits that a gateway has seen");

        assertThat(acceptLoss().wasAny()).isTrue();
        insert(1);
        restartPrimary();
        source.forEach(SimNode::restart);
        insert(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsAnsweredHoweverLongTheGatewayThatKnowsIsSilent(boolean isPaused) {
        loseACommitThatNoMomentHad();
        sim.network().heal();
        if (isPaused) {
            sim.node("gateway-1").pause();
        } else {
            sim.network().isolate("gateway-1");
        }
        writer = SqlClient.patient(sim, sql, "gateway-2");
        sim.runFor(ofSeconds(30));
        assertThat(refusalOfWrites()).contains("waits for gateway-1");

        sim.node("gateway-1").resume();
        sim.network().heal();
        sim.runFor(ofSeconds(30));
        assertThat(refusalOfWrites()).contains("has lost commits that a gateway has seen");
    }

    @ParameterizedTest
    @ValueSource(strings = {"returns", "is done without"})
    void aSourceThatLostNothingGoesOnAtItsNextPositionWhenTheSilentGateway(String fate) {
        long last = commitOne();
        sim.node("gateway-2").losePower();
        source.forEach(SimNode::restart);
        sim.runFor(ofSeconds(12));
        assertThat(refusalOfWrites()).contains("waits for gateway-2");

        if (fate.equals("returns")) {
            sim.node("gateway-2").restart();
            sim.runFor(ofSeconds(2));
        } else {
            assertThat(acceptLoss()).isEqualTo(new LossAccepted(false, null));
        }
        assertThat(commitOne()).isEqualTo(last + 1);
    }

    @Test
    void acceptingALossDoesNotOverruleTheViews() {
        List<SimDisk.Copy> old = copies(source);
        insert(1);
        putBack(source, old);
        sim.runFor(ofSeconds(3));

        assertThat(acceptLoss().refusal().message()).contains("views have read");
        assertThat(refusalOfWrites()).contains("views have read");
    }

    /** Gives its position. Only the first gateway has heard of it, and the source is left cut off. */
    private long loseACommitThatNoMomentHad() {
        sim.network().cut((from, to) -> from.matches("a-\\d") && !to.matches("a-\\d|gateway-1"));
        sim.runFor(ofSeconds(1));
        List<SimDisk.Copy> old = copies(source);
        long lost = commitOne();
        rows--;
        putBack(source, old);
        return lost;
    }

    @Test
    void aReplicaThatHasRestartedIsNoWitnessThoughTheOtherLags() {
        List<String> replicas = sim.config().replicas("a");
        sim.network().isolate(replicas.getFirst());
        sim.runFor(ofSeconds(6));
        List<SimNode> reverted = nodes(List.of("a-1", "a-2", "a-3", replicas.getLast()));
        List<SimDisk.Copy> old = copies(reverted);
        List<SimNode> gateways = nodes(sim.config().names(Role.GATEWAY));
        List<SimDisk.Copy> ignorant = copies(gateways);
        insert(10);
        nodes(sim.config().names(Role.CONTROLLER)).forEach(SimNode::kill);
        // They would stop the source by themselves.
        source.forEach(SimNode::kill);
        putBack(gateways, ignorant);
        writer = client();
        putBack(reverted, old);
        sim.network().heal();
        assertThat(refusalOfWrites()).contains("waits for the controller");
    }

    @Test
    void replicasThatLaggedDoNotVouchForACommitThatTheGatewaysHaveForgotten() {
        List<SimNode> gateways = nodes(sim.config().names(Role.GATEWAY));
        List<SimDisk.Copy> ignorant = copies(gateways);
        List<SimDisk.Copy> old = cutOffTheReplicas();
        commitOne();
        sim.runFor(ofSeconds(1));
        nodes(sim.config().names(Role.CONTROLLER)).forEach(SimNode::kill);
        source.forEach(SimNode::kill);
        putBack(gateways, ignorant);
        writer = client();
        putBack(source, old);
        sim.network().heal();
        assertThat(refusalOfWrites()).contains("waits for the controller");
    }

    @Test
    void replicasOverruleGatewaysThatNeverHeardOfACommit() {
        List<SimDisk.Copy> old = copies(source);
        commitUnheardByGateways();
        sim.runFor(ofSeconds(1));
        nodes(sim.config().names(Role.CONTROLLER)).forEach(SimNode::kill);
        source.forEach(SimNode::kill);
        sim.network().omit((_, _) -> false);
        writer = client();
        putBack(source, old);
        assertThat(refusalOfWrites()).contains("waits for the controller");
    }

    @Test
    void noViewReadsOtherCommitsAtPositionsThatOnlyAMomentHad() {
        putBack(source, writeOnOldFoldersUntilTheSourceStops());
        assertThat(refusalOfWrites()).contains("has lost commits that a gateway has seen");
        acceptLoss();
        insert(1);
    }

    @Test
    void whatItTookBeforeItStoppedIsThereOnceItsViewsAreDropped() {
        writeOnOldFoldersUntilTheSourceStops();
        sql.catalog().views().forEach(view -> sql.run("DROP MATERIALIZED VIEW IF EXISTS " + view.name() + " CASCADE"));
        sim.runFor(ofSeconds(5));
        assertThat(sql.run("SELECT count(*) FROM a.ids WHERE id > 100")).isEqualTo("10");
    }

    /** Gives the voters' folders as they were before. */
    private List<SimDisk.Copy> cutOffTheReplicas() {
        List<SimDisk.Copy> old = copies(source);
        sim.network().isolate(sim.config().replicas("a").toArray(String[]::new));
        sim.config().replicas("a").forEach(replica -> sim.network().breakLinks(replica, 1));
        sim.runFor(ofSeconds(1));
        return old;
    }

    /** The commit is on its way when this returns. Gateways hear nothing more of the source. */
    private void commitUnheardByGateways() {
        sim.network().cut((from, to) -> from.equals("gateway-1") && to.matches("a-\\d"));
        writer.query("INSERT INTO a.ids VALUES (" + ++rows + ")", _ -> {});
        sim.runFor(ofMillis(100));
        sim.network().omit((protocol, _) -> protocol.matches("source-(writer|witness).*"));
        sim.network().heal();
    }

    /** Gives the folders that have the forgotten commits, of which only the controller has heard. */
    private List<SimDisk.Copy> writeOnOldFoldersUntilTheSourceStops() {
        commitUnheardByGateways();
        List<SimDisk.Copy> old = cutOffTheReplicas();
        sim.runFor(ofSeconds(1));
        List<SimDisk.Copy> whole = copies(source);
        List<SimNode> controllers = nodes(sim.config().names(Role.CONTROLLER));
        controllers.forEach(SimNode::kill);
        source.forEach(SimNode::kill);
        sim.network().omit((_, _) -> false);
        writer = client();
        sim.runFor(ofSeconds(1));
        putBack(source, old);
        sim.network().heal();
        sim.runFor(ofSeconds(5));
        assertThat(IntStream.range(101, 111).mapToObj(id -> writer.run("INSERT INTO a.ids VALUES (" + id + ")")))
                .allMatch(SqlClient.Answer::succeeded);
        restartPrimary();
        controllers.forEach(SimNode::restart);
        sim.runFor(ofSeconds(5));
        assertThat(refusalOfWrites()).contains("has lost commits");
        assertThat(sql.run("SELECT * FROM total")).isEqualTo("55");
        return whole;
    }

    private void restartPrimary() {
        source.stream().filter(voter -> status(voter).leader()).toList().forEach(SimNode::restart);
        sim.runFor(ofSeconds(2));
    }

    private List<SimNode> wholeSource() {
        return Stream.concat(source.stream(), nodes(sim.config().replicas("a")).stream())
                .toList();
    }
}
