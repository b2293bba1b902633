package io.freshet.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlState;
import io.freshet.mirror.Oracle.Kind;
import io.freshet.mirror.Oracle.Where;
import io.freshet.store.protocol.Feed;
import io.freshet.store.rows.Batches;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The contract of a subscription. Every dispatcher also checks its rows at every frontier. */
class SubscriptionTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final ViewDef busy = Oracle.view("busy", 1, Kind.BUSY);
    private final ViewDef bulky = Oracle.view("bulky", 1, Kind.BULKY);
    private final ViewDef failing = Oracle.view("failing", 1, Kind.FAILING);
    private final List<ViewDef> views = List.of(busy, bulky, failing);
    private final StoreCluster cluster =
            new StoreCluster(1, 1, Map.of("store.history_seconds", 20L, "consensus.checkpoint_bytes", 100_000L));

    @BeforeEach
    void start() {
        cluster.declare(views);
        cluster.startWorker(1, views, 1);
    }

    @Test
    void aZeroIntervalBringsEveryFrontier() {
        Dispatcher dispatcher = current(busy, Where.key(99), Duration.ZERO);
        Moment moment = dispatcher.moment();
        int first = dispatcher.updates.size();
        cluster.runSeconds(2);

        for (Update update : dispatcher.updates.subList(first, dispatcher.updates.size())) {
            moment = cluster.after(moment);
            assertThat(update.moment()).isEqualTo(moment);
        }
        assertThat(dispatcher.isCurrent()).isTrue();
    }

    @Test
    void aQuietStreamGetsOneFrontierEachIntervalEvenWhenTheSourceIsIdle() {
        Dispatcher dispatcher = current(busy, Where.key(99), SECOND);
        cluster.runSeconds(3.5);
        assertThat(dispatcher.updates).hasSize(4);

        cluster.setWriting(false);
        cluster.runSeconds(3);
        assertThat(dispatcher.updates).hasSize(7);
    }

    @Test
    void aGatewayThatIsCutOffFallsSilent() {
        Dispatcher dispatcher = current(busy, Where.ALL, Duration.ZERO);
        cluster.sim.network().isolate("gateway-1");
        cluster.runSeconds(0.1);
        int before = dispatcher.updates.size();
        cluster.runSeconds(5);

        assertThat(dispatcher.updates).hasSize(before);
    }

    @Test
    void subscribersWithOneFilterShareEachUpdate() {
        Dispatcher one = current(busy, Where.key(1), SECOND);
        Dispatcher other = current(busy, Where.key(1), SECOND);
        cluster.runSeconds(1);

        assertThat(one.updates.getLast()).isSameAs(other.updates.getLast());
    }

    @Test
    void resumesThroughAnotherGatewayAfterEveryStoreAndGatewayRestarted() {
        Dispatcher dispatcher = current(busy, Where.key(2), Duration.ZERO);
        dispatcher.disconnect();
        cluster.runSeconds(10);
        cluster.stores().forEach(name -> cluster.sim.node(name).restart());
        cluster.sim.node("gateway-2").restart();

        dispatcher.connect(2);
        cluster.sim.runUntil(dispatcher::isCurrent, Duration.ofSeconds(5));
    }

    @Test
    void waitsForAFrontierThatThisGatewayHasNotSeen() {
        Dispatcher ahead = current(busy, Where.ALL, Duration.ZERO);
        cluster.read(2, busy, Where.ALL);
        cluster.sim.network().isolate("gateway-2");
        cluster.runSeconds(2);

        ahead.connect(2);
        cluster.runSeconds(1);
        assertThat(ahead.failure()).isNull();
        cluster.sim.network().heal();
        cluster.sim.runUntil(ahead::isCurrent, Duration.ofSeconds(5));
    }

    @Test
    void refusesFrontiersThatAreTooOldOrWereNeverPublished() {
        Dispatcher dispatcher = current(busy, Where.ALL, Duration.ZERO);
        dispatcher.disconnect();
        cluster.runSeconds(25);

        for (Frontier after :
                List.of(dispatcher.moment().frontier(), StoreCluster.frontier(1_000_000), Frontier.of("other", 1))) {
            dispatcher.connect(1, after);
            cluster.runSeconds(0.2);
            assertThat(dispatcher.failure()).as("%s", after).isEqualTo(SqlState.SNAPSHOT_TOO_OLD);
        }
    }

    @Test
    void aViewThatWasDroppedAndMadeAgainCannotBeResumedEvenAtTheSameFrontier() {
        cluster.setWriting(false);
        Dispatcher old = current(busy, Where.ALL, Duration.ZERO);
        ViewDef again = Oracle.view("busy", 2, Kind.BUSY);
        cluster.declare(List.of(again));
        cluster.startWorker(2, List.of(again), 2);
        Dispatcher fresh = current(again, Where.ALL, Duration.ZERO);
        assertThat(old.failure()).isEqualTo(SqlState.UNDEFINED_TABLE);
        assertThat(fresh.moment().frontier()).isEqualTo(old.moment().frontier());

        fresh.connect(2);
        cluster.runSeconds(0.2);
        assertThat(fresh.failure()).isEqualTo(SqlState.SNAPSHOT_TOO_OLD);

        cluster.setWriting(true);
        fresh.connect(1, null);
        cluster.runSeconds(1);
        fresh.connect(2);
        cluster.runSeconds(0.2);
        assertThat(fresh.isCurrent()).isTrue();
    }

    @Test
    void aViewsErrorEndsTheStreamWhichResumesOnceItIsMended() {
        Dispatcher dispatcher = current(failing, Where.key(0), Duration.ZERO);
        cluster.sim.runUntil(() -> dispatcher.failure() != null);
        assertThat(dispatcher.failure()).isEqualTo(SqlState.DIVISION_BY_ZERO);

        cluster.sim.runUntil(() ->
                StoreCluster.position(cluster.latest()) % 50 < 30 && StoreCluster.position(cluster.latest()) % 50 > 10);
        dispatcher.connect(2);
        cluster.sim.runUntil(dispatcher::isCurrent, SECOND);
    }

    @Test
    void aSlowReaderGetsMergedFrontiersEvenBeyondTheKeptHistory() {
        Dispatcher dispatcher = current(busy, Where.ALL, Duration.ZERO);
        dispatcher.setReading(false);
        cluster.runSeconds(30);
        int before = dispatcher.updates.size();
        dispatcher.setReading(true);

        assertThat(dispatcher.isCurrent()).isTrue();
        assertThat(dispatcher.updates.size() - before).isLessThan(70);
    }

    @Test
    void aReaderTooFarBehindToHoldResumesFromHistoryOrIsTold() {
        Dispatcher dispatcher = current(bulky, Where.ALL, SECOND);
        dispatcher.setReading(false);
        cluster.runSeconds(12);
        dispatcher.setReading(true);
        cluster.sim.runUntil(dispatcher::isCurrent, SECOND);

        dispatcher.setReading(false);
        cluster.runSeconds(30);
        dispatcher.setReading(true);
        cluster.runSeconds(1);
        assertThat(dispatcher.failure()).isEqualTo(SqlState.SNAPSHOT_TOO_OLD);
    }

    @Test
    void aGatewayThatMissedMoreThanIsKeptGivesItsSubscribersTheDifference() {
        Dispatcher dispatcher = current(busy, Where.key(3), Duration.ZERO);
        cluster.sim.network().isolate("gateway-1");
        cluster.runSeconds(25);
        cluster.sim.network().heal();

        cluster.sim.runUntil(dispatcher::isCurrent, Duration.ofSeconds(5));
    }

    @Test
    void historyForASubscriberThatWasLongAwayComesOnePieceAtATime() {
        Dispatcher dispatcher = current(bulky, Where.ALL, Duration.ZERO);
        dispatcher.disconnect();
        cluster.runSeconds(15);
        cluster.setWriting(false);
        cluster.runSeconds(1);
        cluster.read(2, bulky, Where.ALL);
        Duration oneWay = Duration.ofMillis(5);
        cluster.sim.network().setDelay(oneWay, oneWay);
        List<Duration> sent = new ArrayList<>();
        cluster.sim.network().omit((protocol, message) -> {
            if (protocol.startsWith(Feed.PROTOCOL.name()) && message.length >= Batches.PIECE_BYTES) {
                sent.add(cluster.sim.elapsed());
            }
            return false;
        });

        dispatcher.connect(2);
        cluster.sim.runUntil(dispatcher::isCurrent, Duration.ofSeconds(5));

        // The first goes before the store knows that there are many.
        assertThat(sent).hasSizeGreaterThan(10);
        for (int i = 2; i < sent.size(); i++) {
            assertThat(sent.get(i).minus(sent.get(i - 1))).isGreaterThanOrEqualTo(oneWay.multipliedBy(4));
        }
    }

    private Dispatcher current(ViewDef view, Where where, Duration interval) {
        Dispatcher dispatcher = new Dispatcher(cluster, view, where, interval).connect(1);
        cluster.sim.runUntil(dispatcher::isCurrent);
        return dispatcher;
    }
}
