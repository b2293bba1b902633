package io.freshet.e2e.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Node;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.config.ShardMap;
import io.freshet.sim.SimDisk;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import io.freshet.store.RestoreMarks;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups that lose more than they can spare, and stores that are restored. */
class ForgettingSimulationTest {
    private final Scenario scenario = new Scenario(
            3,
            1,
            config -> config.withSetting("consensus.checkpoint_bytes", 4000)
                    .withSetting("store.move_overlap_ms", 10_000)
                    .withNodes(config.nodes().stream()
                            .filter(node -> node.role() != Role.STORE || node.shard() == 1)
                            .toList()));
    private final Simulation sim = scenario.sim;
    private final SqlGateways sql = new SqlGateways(scenario);
    private final List<SimNode> source = nodes(sim.config().sourceVoters("a"));
    private final List<SimNode> stores = nodes(sim.config().storeVoters(1));
    private final SqlClient writer = client();
    private int rows;

    @BeforeEach
    void define() {
        scenario.loaded = false;
        sql.run("CREATE TABLE a.ids (id int PRIMARY KEY)");
        sql.run("CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM a.ids");
        insert(10);
        writer.run("SELECT 1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void viewsOverASourceThatHasForgottenStopUntilItsFoldersAreBack(boolean controllerIsAway) {
        List<SimDisk.Copy> old = copies(source);
        insert(10);
        List<SimDisk.Copy> whole = copies(source);
        List<SimNode> away = controllerIsAway ? nodes(sim.config().names(Role.CONTROLLER)) : List.of();
        away.forEach(SimNode::kill);
        putBack(source, old);
        assertThat(refusalOfWrites()).contains(controllerIsAway ? "waits for the controller" : "has lost commits");
        away.forEach(SimNode::restart);
        sim.runFor(ofSeconds(5));
        assertThat(refusalOfWrites()).contains("has lost commits");

        assertThat(sql.run("SELECT * FROM total")).isEqualTo("210");
        assertThat(waitingFor("total")).contains("has lost commits");
        putBack(source, whole);
        insert(1);
        assertThat(sql.run("SELECT * FROM total")).isEqualTo("231");
        assertThat(commitOne()).as("no position is skipped").isLessThan(1000);
    }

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

    @Test
    void aReplicaThatHasRestartedIsNoWitnessThoughTheOtherLags() {
        List<String> replicas = sim.config().replicas("a");
        sim.network().isolate(replicas.getFirst());
        sim.runFor(ofSeconds(6));
        List<SimNode> reverted = nodes(List.of("a-1", "a-2", "a-3", replicas.getLast()));
        List<SimDisk.Copy> old = copies(reverted);
        insert(10);
        nodes(sim.config().names(Role.CONTROLLER)).forEach(SimNode::kill);
        putBack(reverted, old);
        sim.network().heal();
        assertThat(refusalOfWrites()).contains("waits for the controller");
    }

    @Test
    void noViewReadsOtherCommitsAtPositionsThatOnlyAMomentHad() {
        List<SimDisk.Copy> old = copies(source);
        sim.network().isolate(sim.config().replicas("a").toArray(String[]::new));
        sim.config().replicas("a").forEach(replica -> sim.network().breakLinks(replica, 1));
        sim.runFor(ofSeconds(1));
        IntStream.range(0, 5).forEach(_ -> commitOne());
        sim.runFor(ofSeconds(1));
        List<SimDisk.Copy> whole = copies(source);
        List<SimNode> controllers = nodes(sim.config().names(Role.CONTROLLER));
        controllers.forEach(SimNode::kill);
        source.forEach(SimNode::kill);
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

        putBack(source, whole);
        insert(1);
    }

    private void restartPrimary() {
        source.stream().filter(voter -> status(voter).leader()).toList().forEach(SimNode::restart);
        sim.runFor(ofSeconds(2));
    }

    private String refusalOfWrites() {
        sim.runFor(ofSeconds(2));
        SqlClient.Answer answer = writer.run("INSERT INTO a.ids VALUES (100)");
        assertThat(answer.state()).isEqualTo("57P03");
        return answer.message();
    }

    private long commitOne() {
        assertThat(writer.run("INSERT INTO a.ids VALUES (" + ++rows + ")").state())
                .isNull();
        return Long.parseLong(
                Objects.requireNonNull(writer.run("SHOW freshet.last_commit").value())
                        .substring(2));
    }

    @Test
    void anIdleSourceThatLosesItsDisksOneByOneSkipsNoPosition() {
        long last = commitOne();
        // In some round the voter that has kept its disk wins the last election.
        for (int round = 0; round < 8; round++) {
            restartVoter(false, SimDisk::wipe);
            restartVoter(true, SimDisk::wipe);
            restartVoter(true, _ -> {});
            assertThat(commitOne()).isEqualTo(++last);
        }
    }

    @Test
    void aVoterThatCameBackEmptyToAnIdleSourceDoesNotCountAsLostWithTheNextOne() {
        // A voter settles on any command of the present term, even an old one, so that term must have none.
        SimNode deposed = voter(true);
        deposed.pause();
        sim.runFor(ofSeconds(3));
        deposed.resume();
        sim.runFor(ofSeconds(3));
        restartVoter(false, SimDisk::wipe);
        SimNode refilled = voter(false);
        SimNode primary = voter(true);
        // It misses a commit, so only the voter that has kept its disk can win the next election.
        sim.network().cut((from, to) -> from.equals(refilled.name()) || to.equals(refilled.name()));
        long last = commitOne();
        primary.losePower();
        primary.disk().wipe();
        primary.restart();
        sim.runFor(ofSeconds(1));
        sim.network().heal();
        sim.runUntil(scenario::areVotersReady);

        assertThat(commitOne()).isEqualTo(last + 1);
    }

    private SimNode voter(boolean leader) {
        return source.stream()
                .filter(node -> status(node).leader() == leader)
                .findFirst()
                .orElseThrow();
    }

    private void restartVoter(boolean leader, Consumer<SimDisk> meanwhile) {
        SimNode voter = voter(leader);
        voter.kill();
        sim.runFor(ofSeconds(1));
        meanwhile.accept(voter.disk());
        voter.restart();
        sim.runUntil(scenario::areVotersReady);
        sim.runFor(ofSeconds(2));
    }

    @Test
    void aSourceThatLosesTwoDisksUsesNoPositionAgainThoughTheControllerSawNoLaterOne() {
        List<SimNode> controllers = nodes(sim.config().names(Role.CONTROLLER));
        controllers.forEach(SimNode::kill);
        source.getLast().kill();
        sim.runFor(ofSeconds(2));
        long lost = commitOne();
        source.forEach(SimNode::kill);
        source.subList(0, 2).forEach(voter -> voter.disk().wipe());
        source.forEach(SimNode::restart);
        sim.runFor(ofSeconds(3));
        // The doubt outlasts those that had it first.
        source.forEach(SimNode::restart);
        controllers.forEach(SimNode::restart);
        sim.runFor(ofSeconds(3));

        rows--;
        assertThat(commitOne()).isGreaterThan(lost);
        insert(1);
    }

    @Test
    void aSourceThatHasForgottenServesNewViewsOnceTheOldAreDropped() {
        List<SimDisk.Copy> old = copies(source);
        insert(10);
        long lost = commitOne();
        sim.runFor(ofSeconds(1));
        putBack(source, old);
        sim.runFor(ofSeconds(3));

        sql.catalog().views().stream()
                .filter(view -> view.sources().contains("a"))
                .forEach(view -> sql.run("DROP MATERIALIZED VIEW IF EXISTS " + view.name() + " CASCADE"));
        sql.run("CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM a.ids");
        assertThat(sql.run("SELECT * FROM total")).isEqualTo("55");
        rows = 10;
        assertThat(commitOne()).isGreaterThan(lost);
        insert(1);
    }

    @Test
    void aViewThatIsCreatedWhileItsSourceIsCutOffWaitsForTheCommitsBeforeIt() {
        sim.network().cut((from, to) -> from.startsWith("controller") && to.startsWith("a-"));
        sql.run("INSERT INTO a.ids VALUES (100)");
        sql.run("CREATE MATERIALIZED VIEW highest AS SELECT max(id) FROM a.ids");
        sim.runFor(ofSeconds(2));
        assertThat(waitingFor("highest")).startsWith("source a");

        sim.after(ofSeconds(1), sim.network()::heal);
        assertThat(sql.run("SELECT * FROM highest")).isEqualTo("100");
    }

    @Test
    void aShardWhoseEveryCheckpointIsDamagedStartsEmpty() {
        insert(200);
        for (SimNode store : stores) {
            store.kill();
            assertThat(store.disk().list("raft/checkpoints")).isNotEmpty();
            store.disk().list("raft/checkpoints").forEach(file -> store.disk().delete("raft/checkpoints/" + file));
        }
        stores.forEach(SimNode::restart);
        insert(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void aShardThatHasForgottenShowsNoOlderFrontier(int secondsWithoutController) {
        List<SimDisk.Copy> old = copies(stores);
        insert(10);
        workers().forEach(SimNode::pause);
        sim.network().cut((from, to) -> from.startsWith("controller") && to.startsWith("store"));
        sim.after(ofSeconds(secondsWithoutController), sim.network()::heal);
        putBack(stores, old);
        assertNothingOlderIsShown("210");
    }

    @Test
    void aShardThatLosesTwoDisksShowsNoOlderFrontierThoughTheControllerSawNoLaterOne() {
        SimNode lagging = stores.stream()
                .filter(store -> !status(store).leader())
                .findFirst()
                .orElseThrow();
        sim.network().cut((from, to) -> from.startsWith("store") && to.startsWith("controller"));
        sim.runFor(ofMillis(200));
        lagging.kill();
        insert(10);
        workers().forEach(SimNode::pause);
        stores.forEach(SimNode::kill);
        stores.stream()
                .filter(store -> !store.equals(lagging))
                .forEach(store -> store.disk().wipe());
        nodes(sim.config().names(Role.CONTROLLER)).forEach(SimNode::restart);
        sim.network().heal();
        stores.forEach(SimNode::restart);
        assertNothingOlderIsShown("210");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShardOnCopiesThatAreNewerThanItsBookmarkShowsNoOlderFrontier(boolean firstLeaderIsLost) {
        sim.network().cut((from, to) -> from.startsWith("store") && to.startsWith("controller"));
        sim.runFor(ofSeconds(1));
        List<SimDisk.Copy> old = copies(stores);
        insert(10);
        workers().forEach(SimNode::pause);
        putBack(stores, old);
        sim.runUntil(scenario::areVotersReady);
        sim.runFor(ofSeconds(1));
        if (firstLeaderIsLost) {
            stores.stream().filter(store -> status(store).leader()).forEach(SimNode::restart);
        }
        sim.network().heal();

        assertNothingOlderIsShown("210");
    }

    @Test
    void aViewThatHadCaughtUpIsShownAfterItsShardRestartsThoughNothingCanMoveIt() {
        sql.run("CREATE MATERIALIZED VIEW remade AS SELECT min(id) FROM a.ids");
        sql.run("DROP MATERIALIZED VIEW remade");
        sql.run("CREATE MATERIALIZED VIEW remade AS SELECT max(id) FROM a.ids");
        insert(1);
        String frontier = sql.run("SELECT * FROM remade; SHOW freshet.frontier");
        source.forEach(SimNode::kill);
        workers().forEach(SimNode::kill);
        putBack(stores, copies(stores));
        sim.config().names(Role.GATEWAY).forEach(gateway -> sim.node(gateway).restart());

        assertThat(sql.run("SELECT * FROM total")).isEqualTo("66");
        String resume = "BEGIN; DECLARE c CURSOR FOR SUBSCRIBE remade AFTER '" + frontier + "'; FETCH 1 FROM c";
        assertThat(client().run(resume).state()).isNull();
    }

    @Test
    void aStoreFolderFromBeforeARestoreIsFetchedAfresh() {
        SimDisk.Copy backup = stores.getFirst().disk().copy();
        insert(10);
        SimNode odd = stores.getLast();
        SimDisk.Copy abandoned = odd.disk().copy();
        restore(backup);
        insert(60);
        workers().forEach(SimNode::pause);
        sim.runFor(ofSeconds(1));
        putBack(List.of(odd), List.of(abandoned));
        sim.runUntil(scenario::areVotersReady);
        sim.runFor(ofSeconds(1));

        assertThat(stores.stream().map(store -> status(store).position()).distinct())
                .hasSize(1);
        while (!status(odd).leader()) {
            stores.stream().filter(store -> status(store).leader()).forEach(SimNode::restart);
            sim.runFor(ofSeconds(2));
        }
        assertNothingOlderIsShown("3240");
    }

    @Test
    void aRemadeViewCannotBeResumedAfterARestore() {
        SimDisk.Copy backup = stores.getFirst().disk().copy();
        sql.run("CREATE MATERIALIZED VIEW remade AS SELECT min(id) FROM a.ids");
        String frontier = sql.run("SELECT * FROM remade; SHOW freshet.frontier");
        sql.run("DROP MATERIALIZED VIEW remade");
        sql.run("CREATE MATERIALIZED VIEW remade AS SELECT max(id) FROM a.ids");
        restore(backup);

        assertThat(sql.run("SELECT * FROM remade")).isEqualTo("10");
        String resume = "BEGIN; DECLARE c CURSOR FOR SUBSCRIBE %s AFTER '" + frontier + "'; FETCH 1 FROM c";
        assertThat(client().run(resume.formatted("remade")).state()).isEqualTo("72000");
        assertThat(client().run(resume.formatted("total")).state()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aViewThatIsRemadeBeforeItsShardHasCaughtUpCannotBeResumed(boolean losesTwoDisks) {
        writer.run("CREATE MATERIALIZED VIEW remade AS SELECT min(id) FROM a.ids");
        sql.run("SELECT * FROM remade");
        sim.network().cut((from, to) -> from.startsWith("store") && to.startsWith("controller"));
        sim.runFor(ofSeconds(1));
        List<SimDisk.Copy> old = copies(stores);
        insert(1);
        String frontier = sql.run("SELECT * FROM remade; SHOW freshet.frontier");
        workers().forEach(SimNode::pause);
        putBack(stores, old);
        if (losesTwoDisks) {
            for (SimNode store : stores.subList(0, 2)) {
                store.kill();
                store.disk().wipe();
                store.restart();
            }
        }
        sim.network().heal();
        sim.runFor(ofSeconds(5));
        writer.run("DROP MATERIALIZED VIEW remade");
        sim.runFor(ofSeconds(1));
        workers().forEach(SimNode::resume);
        writer.run("CREATE MATERIALIZED VIEW remade AS SELECT max(id) FROM a.ids");

        assertThat(sql.run("SELECT * FROM remade")).isEqualTo("11");
        String resume = "BEGIN; DECLARE c CURSOR FOR SUBSCRIBE %s AFTER '" + frontier + "'; FETCH 1 FROM c";
        assertThat(client().run(resume.formatted("remade")).state()).isEqualTo("72000");
        assertThat(client().run(resume.formatted("total")).state()).isNull();
    }

    @Test
    void aViewThatMovesAfterItsShardRestartedIsShownThoughNothingCanMoveItOn() {
        Operator operator = new Operator(scenario);
        operator.join(Role.STORE);
        operator.change(Membership.Change.draining(sim.config().storeVoters(1)));
        sim.runFor(ofSeconds(7));
        assertThat(operator.config().shardMap().phase()).isEqualTo(ShardMap.Phase.COPYING);
        source.forEach(SimNode::kill);
        sim.runFor(ofSeconds(1));
        putBack(stores, copies(stores));
        sim.runUntil(operator::isDone, ofSeconds(60));
        sim.config().names(Role.GATEWAY).forEach(gateway -> sim.node(gateway).restart());

        assertThat(sql.run("SELECT * FROM total")).isEqualTo("55");
    }

    /** Asks a gateway that has no copy of the view. */
    private void assertNothingOlderIsShown(String total) {
        sim.config().names(Role.GATEWAY).forEach(gateway -> sim.node(gateway).restart());
        sim.after(ofSeconds(5), () -> workers().forEach(SimNode::resume));
        assertThat(sql.run("SELECT * FROM total")).isEqualTo(total);
    }

    private void restore(SimDisk.Copy backup) {
        stores.forEach(SimNode::kill);
        for (SimNode store : stores) {
            store.disk().restore(backup);
            store.disk().open(RestoreMarks.path(7)).close();
        }
        stores.forEach(SimNode::restart);
    }

    private void insert(int count) {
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

    private @Nullable String waitingFor(String view) {
        return scenario.clients()
                .controller()
                .waitingFor(sql.catalog().view(view).orElseThrow().id());
    }

    private SqlClient client() {
        return SqlClient.patient(sim, sql, "gateway-1");
    }

    private static void putBack(List<SimNode> nodes, List<SimDisk.Copy> copies) {
        nodes.forEach(SimNode::kill);
        IntStream.range(0, nodes.size()).forEach(i -> nodes.get(i).disk().restore(copies.get(i)));
        nodes.forEach(SimNode::restart);
    }

    private static List<SimDisk.Copy> copies(List<SimNode> nodes) {
        return nodes.stream().map(node -> node.disk().copy()).toList();
    }

    private static NodeStatus status(SimNode node) {
        return node.instance(Node.class).status();
    }

    private List<SimNode> workers() {
        return nodes(sim.config().names(Role.WORKER));
    }

    private List<SimNode> nodes(List<String> names) {
        return names.stream().map(sim::node).toList();
    }
}
