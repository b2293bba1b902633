package io.freshet.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.KeyRange;
import io.freshet.sim.SimNode;
import io.freshet.source.log.LogPoint;
import io.freshet.source.state.DatabaseImage;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a burst of writes leaves on disk must go again, however little is written after it. */
class DiskUseTest {
    private static final String SCHEMA = "CREATE TABLE s.notes (id bigint PRIMARY KEY, body text)";

    @ParameterizedTest
    @ValueSource(ints = {50, 80})
    void votersLetGoOfATruncatedTableAndReplicasKeepItsLogSmall(int megabytes) {
        SimulatedSource source = new SimulatedSource(1, SCHEMA, "storage.memory_bytes", 1 << 30);
        for (int id = 0; id < megabytes; id++) {
            SimulatedSource.position(
                    source.commit("INSERT INTO s.notes VALUES (%d, repeat('ab', 500000))".formatted(id)));
        }
        source.sim.runFor(Duration.ofSeconds(5));
        SimulatedSource.position(source.commit("TRUNCATE s.notes"));
        source.sim.runFor(Duration.ofSeconds(45));

        assertThat(SimulatedSource.VOTERS)
                .allSatisfy(voter -> assertThat(used(source, voter)).isLessThan(50 << 20));
        assertThat(SimulatedSource.REPLICAS)
                .allSatisfy(replica -> assertThat(used(source, replica)).isLessThan(25 << 20));
    }

    @Test
    void votersLetGoOfATableThoughTheirDisksHaveNoRoomForItTwice() {
        SimulatedSource source = new SimulatedSource(
                1, SCHEMA, "storage.memory_bytes", 1 << 30, "consensus.disk_reserve_bytes", 16 << 20);
        for (int id = 0; id < 100; id++) {
            source.commit("INSERT INTO s.notes VALUES (%d, repeat('ab', 500000))".formatted(id));
        }
        source.sim.runFor(Duration.ofSeconds(40));
        SimulatedSource.VOTERS.forEach(
                voter -> source.sim.node(voter).disk().setCapacity(used(source, voter) + (180 << 20)));
        SimulatedSource.position(source.commit("TRUNCATE s.notes"));
        source.sim.runFor(Duration.ofSeconds(75));

        assertThat(SimulatedSource.VOTERS)
                .allSatisfy(voter -> assertThat(used(source, voter)).isLessThan(150 << 20));
    }

    @Test
    void aLogThatWasTakenFromAPeerIsKeptOnlyAsLongAsThere() {
        SimulatedSource source =
                new SimulatedSource(1, Ledger.SCHEMA, "source.window_bytes", 50_000, "source.retention_seconds", 30);
        source.load("accounts", 1, 20_000, id -> new long[] {id, id, id});
        tick(source, 60);
        SimNode wiped = source.sim.node("s-r1");
        wiped.kill();
        wiped.disk().wipe();
        wiped.restart();
        source.sim.runUntil(() -> source.status("s-r1").ready());
        tick(source, 15);
        source.sim.node("s-r2").kill();

        assertThat(isKept(source, 40)).as("35 s old").isFalse();
        assertThat(isKept(source, 53)).as("under 30 s old").isTrue();
    }

    @ParameterizedTest
    @CsvSource({"20, false, true", "20, true, true", "45, false, false"})
    void theLogOutlastsBothReplicasBeingAwayUnlessThatIsForLongerThanItIsKept(
            int seconds, boolean paused, boolean kept) {
        SimulatedSource source = new SimulatedSource(
                1,
                SCHEMA + "; " + Ledger.SCHEMA,
                "source.window_bytes",
                50_000,
                "source.retention_seconds",
                30,
                "storage.memory_bytes",
                1 << 20);
        long first = source.load("accounts", 1, 10, id -> new long[] {id, id, id});
        source.commit("INSERT INTO s.notes VALUES (0, '')");
        tick(source, 3);
        List<SimNode> replicas =
                SimulatedSource.REPLICAS.stream().map(source.sim::node).toList();
        replicas.forEach(paused ? SimNode::pause : SimNode::kill);
        for (int second = 0; second < seconds; second++) {
            source.commit("UPDATE s.notes SET body = repeat(md5('" + second + "'), 10000)");
            tick(source, 1);
        }
        long last = source.head();
        replicas.forEach(paused ? SimNode::resume : SimNode::restart);
        tick(source, 2);

        assertThat(isKept(source, first)).isEqualTo(kept);
        assertThat(isKept(source, last - 10)).isEqualTo(kept);
        assertThat(isKept(source, source.head() - 1)).isTrue();
    }

    /** A paused replica's link takes all of this without a sign of trouble. */
    @ParameterizedTest
    @CsvSource({"false, 4000", "false, 1000000000", "true, 4000"})
    void theLogOutlastsEveryVoterWhileBothReplicasAreAway(boolean paused, int checkpointBytes) {
        SimulatedSource source = new SimulatedSource(
                1,
                SCHEMA + "; " + Ledger.SCHEMA,
                "source.window_bytes",
                5000,
                "consensus.checkpoint_bytes",
                checkpointBytes,
                "storage.memory_bytes",
                20_000);
        long first = source.load("accounts", 1, 10, id -> new long[] {id, id, id});
        source.commit("INSERT INTO s.notes VALUES (0, '')");
        tick(source, 3);
        List<SimNode> replicas =
                SimulatedSource.REPLICAS.stream().map(source.sim::node).toList();
        replicas.forEach(paused ? SimNode::pause : SimNode::kill);
        for (String name : SimulatedSource.VOTERS) {
            for (int second = 0; second < 5; second++) {
                source.commit("UPDATE s.notes SET body = repeat(md5('" + name + second + "'), 100)");
                tick(source, 1);
            }
            SimNode voter = source.sim.node(name);
            voter.kill();
            if (name.endsWith("2")) {
                voter.disk().wipe();
            }
            voter.restart();
            source.sim.runUntil(() -> source.status(name).ready());
        }
        replicas.forEach(SimNode::restart);
        tick(source, 3);

        assertThat(LongStream.range(first, source.head())).allMatch(position -> isKept(source, position));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaThatCameBackWhileItsPeerWasAwayGetsThePastLater(boolean wiped) {
        SimulatedSource source = new SimulatedSource(1, Ledger.SCHEMA, "source.window_bytes", 2000);
        long first = source.load("accounts", 1, 10, id -> new long[] {id, id, id});
        SimNode early = source.sim.node("s-r1");
        SimNode late = source.sim.node("s-r2");
        early.kill();
        tick(source, 20);
        late.kill();
        if (wiped) {
            early.disk().wipe();
        }
        early.restart();
        tick(source, 10);
        if (wiped) {
            early.restart();
        }
        tick(source, 10);
        late.restart();
        tick(source, 15);
        late.kill();

        assertThat(LongStream.range(first, source.head())).allMatch(position -> isKept(source, position));
    }

    @Test
    void anIdleSourceLogsNothingForAVoterThatWentAgainAsSoonAsItWasBack() {
        SimulatedSource source = new SimulatedSource(1, Ledger.SCHEMA);
        source.sim.runFor(Duration.ofSeconds(2));
        String primary = source.primary();
        SimNode follower = source.sim.node(primary.equals("s-1") ? "s-2" : "s-1");
        Supplier<LogPoint> end = () -> ((DatabaseImage) source.voter(primary).checkpoint()).point();
        for (int millis = 10; millis < 500; millis *= 2) {
            follower.restart();
            source.sim.runFor(Duration.ofMillis(millis));
            follower.kill();
            source.sim.runFor(Duration.ofSeconds(3));
            LogPoint before = end.get();
            source.sim.runFor(Duration.ofSeconds(2));
            assertThat(end.get()).isEqualTo(before);
        }
    }

    private static boolean isKept(SimulatedSource source, long position) {
        Selection ids = new Selection(
                List.of(new Selection.TableColumns(source.sql.table("accounts").id(), new int[] {0})), KeyRange.ALL);
        Collected rows = new Collected();
        source.reader.open(ids).changes(position, position + 1, rows);
        source.sim.runUntil(rows::hasEnded);
        return !rows.notKept;
    }

    private static void tick(SimulatedSource source, int seconds) {
        for (int second = 0; second < seconds; second++) {
            source.commit("UPDATE s.accounts SET balance = balance + 1 WHERE id = 1");
            source.sim.runFor(Duration.ofSeconds(1));
        }
    }

    private static long used(SimulatedSource source, String node) {
        return source.sim.node(node).disk().usedBytes();
    }
}
