package io.freshet.e2e.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.config.ShardMap;
import io.freshet.sim.SimDisk;
import io.freshet.sim.SimNode;
import io.freshet.store.RestoreMarks;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups that lose more than they can spare, and stores that are restored. */
class ForgettingSimulationTest extends ForgettingScenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void viewsOverASourceThatHasForgottenStopUntilItsFoldersAreBack(boolean controllerIsAway) {
        List<SimDisk.Copy> old = copies(source);
        insert(10);
        List<SimDisk.Copy> whole = copies(source);
        List<SimNode> away = controllerIsAway ? nodes(sim.config().names(Role.CONTROLLER)) : List.of();
        away.forEach(SimNode::kill);
        putBack(source, old);
        assertThat(refusalOfWrites()).contains(controllerIsAway ? "that a gateway has seen" : "that views have read");
        away.forEach(SimNode::restart);
        sim.runFor(ofSeconds(5));
        assertThat(refusalOfWrites()).contains("has lost commits that views have read");

        assertThat(sql.run("SELECT * FROM total")).isEqualTo("210");
        assertThat(waitingFor("total")).contains("has lost commits");
        putBack(source, whole);
        insert(1);
        assertThat(sql.run("SELECT * FROM total")).isEqualTo("231");
        assertThat(commitOne()).as("no position is skipped").isLessThan(1000);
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
        assertThat(refusalOfWrites()).contains("has lost commits");
        acceptLoss();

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
        assertThat(refusalOfWrites()).contains("accept-loss a");
        acceptLoss();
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

    private @Nullable String waitingFor(String view) {
        return scenario.clients()
                .controller()
                .waitingFor(sql.catalog().view(view).orElseThrow().id());
    }

    private List<SimNode> workers() {
        return nodes(sim.config().names(Role.WORKER));
    }
}
