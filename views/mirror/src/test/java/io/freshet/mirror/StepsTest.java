package io.freshet.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.mirror.Oracle.Kind;
import io.freshet.mirror.Oracle.Where;
import io.freshet.mirror.SubscriptionRequest.Steps;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which steps subscribers get: every one on request, and merged ones if their filters overspend. */
class StepsTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final ViewDef busy = Oracle.view("busy", 1, Kind.BUSY);
    private final ViewDef many = Oracle.view("many", 1, Kind.MANY);
    private final StoreCluster cluster = new StoreCluster(1, 1, Map.of());

    @Test
    void aSubscriberThatAsksForEveryStepMissesNoneWhileItIsAwayOrSlow() {
        start(busy);
        Dispatcher witness = new Dispatcher(cluster, busy, Where.id(3), SECOND).connect(1);
        Dispatcher every = new Dispatcher(cluster, busy, Where.id(3), SECOND)
                .needing(Steps.EVERY)
                .connect(1);
        cluster.sim.runUntil(() -> every.isCurrent() && witness.isCurrent());
        long from = Math.max(every.moment().seq(), witness.moment().seq());
        every.disconnect();
        cluster.runSeconds(20);
        every.connect(2);
        cluster.runSeconds(3);
        every.setReading(false);
        cluster.runSeconds(20);
        every.setReading(true);
        cluster.runSeconds(3);
        cluster.setWriting(false);
        cluster.runSeconds(1);

        assertThat(every.failure()).isNull();
        assertThat(changesAfter(every, from)).hasSizeGreaterThan(300).isEqualTo(changesAfter(witness, from));
    }

    @Test
    void filtersThatNoIndexServesAreSlowedAloneAndComeBack() {
        start(many);
        List<Dispatcher> indexed = IntStream.range(0, 200)
                .mapToObj(id -> new Dispatcher(cluster, many, Where.idBetween(id, id + 1), SECOND).connect(1))
                .toList();
        List<Dispatcher> wasteful = IntStream.range(0, 400)
                .mapToObj(id -> new Dispatcher(cluster, many, hiddenId(id), SECOND).connect(1))
                .toList();
        cluster.sim.runUntil(
                () -> wasteful.stream().filter(Dispatcher::isSlowed).count() > 100);
        for (int i = 0; i < 20; i++) {
            cluster.runSeconds(0.1);
            assertThat(indexed).allMatch(Dispatcher::isCurrent).noneMatch(Dispatcher::isSlowed);
        }
        assertThat(wasteful).allMatch(Dispatcher::isCurrent);

        List<Dispatcher> staying =
                wasteful.stream().filter(Dispatcher::isSlowed).limit(10).toList();
        wasteful.stream().filter(each -> !staying.contains(each)).forEach(Dispatcher::disconnect);
        cluster.sim.runUntil(() -> staying.stream().noneMatch(Dispatcher::isSlowed), Duration.ofSeconds(5));
        cluster.runSeconds(1);
        assertThat(staying).hasSize(10).allMatch(Dispatcher::isCurrent).noneMatch(Dispatcher::isSlowed);
    }

    @Test
    void aGatewayThatIsShortOfTimeMergesStepsAndRecovers() {
        start(many);
        List<Dispatcher> crowd = IntStream.range(0, 100)
                .mapToObj(id -> new Dispatcher(cluster, many, Where.id(id % 50), id % 3 == 0 ? Duration.ZERO : SECOND)
                        .connect(1))
                .toList();
        Dispatcher witness = new Dispatcher(cluster, many, Where.id(70), SECOND)
                .needing(Steps.EVERY)
                .connect(2);
        Dispatcher every = new Dispatcher(cluster, many, Where.id(70), SECOND)
                .needing(Steps.EVERY)
                .connect(1);
        cluster.runSeconds(3);
        long from = cluster.latest().seq();
        long usual = updatesInSeconds(crowd, 5);

        cluster.setWakeCost(Duration.ofMillis(1));
        cluster.runSeconds(3);
        crowd.forEach(Dispatcher::takeWorstLag);
        assertThat(updatesInSeconds(crowd, 5)).isBetween(usual / 40, usual / 4);
        assertThat(crowd).allMatch(each -> each.takeWorstLag().compareTo(SECOND) < 0);

        cluster.setWakeCost(Duration.ZERO);
        cluster.runSeconds(2);
        assertThat(updatesInSeconds(crowd, 5)).isGreaterThan(usual * 9 / 10);
        cluster.setWriting(false);
        cluster.runSeconds(1);
        assertThat(changesAfter(every, from)).hasSizeGreaterThan(300).isEqualTo(changesAfter(witness, from));
    }

    /** Each checks its sum at every frontier. */
    @Test
    void aCrowdResumesTogetherFromDifferentFrontiers() {
        start(many);
        List<Dispatcher> crowd = IntStream.range(0, 120)
                .mapToObj(id -> List.of(
                                Where.id(id), Where.idBetween(id, id + 9), Where.key(id % Oracle.KEYS), hiddenId(id))
                        .get(id % 4))
                .map(where -> new Dispatcher(cluster, many, where, SECOND).connect(1))
                .toList();
        cluster.sim.runUntil(() -> crowd.stream().allMatch(Dispatcher::isCurrent));
        for (Dispatcher each : crowd) {
            each.disconnect();
            cluster.runSeconds(0.05);
        }
        for (Dispatcher each : crowd) {
            each.connect(2);
            cluster.runSeconds(cluster.sim.random().nextInt(8) == 0 ? 0.001 : 0);
        }
        cluster.runSeconds(2);

        assertThat(crowd).allMatch(Dispatcher::isCurrent);
    }

    private long updatesInSeconds(List<Dispatcher> crowd, int seconds) {
        crowd.forEach(each -> each.updates.clear());
        cluster.runSeconds(seconds);
        return crowd.stream().mapToLong(each -> each.updates.size()).sum();
    }

    private void start(ViewDef view) {
        cluster.declare(List.of(view));
        cluster.startWorker(1, List.of(view), 1);
    }

    private static Where hiddenId(long id) {
        Expr value = new Expr.Coalesce(List.of(new Expr.Column(1, SqlType.INT8), Exprs.int8(-1)), SqlType.INT8);
        return new Where(new Expr.Compare(Comparison.EQUAL, value, Exprs.int8(id)), row -> row.id() == id);
    }

    private static List<String> changesAfter(Dispatcher dispatcher, long seq) {
        return dispatcher.updates.stream()
                .filter(update ->
                        update.moment().seq() > seq && !update.changes().isEmpty())
                .map(update -> update.moment().frontier() + " " + new HashMap<>(Oracle.decode(update.changes())))
                .toList();
    }
}
