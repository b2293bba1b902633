package io.freshet.bench.measure;

import static io.freshet.bench.measure.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.freshet.core.Frontier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Commit n of one source is acknowledged n milliseconds into the window. */
class MetersTest {
    private final Meters meters = new Meters(at(0), 4000);
    private final ViewFreshness view = meters.watch("v");

    @BeforeEach
    void acknowledge() {
        meters.window().open();
        view.probeStartedAt(at(0));
        for (int position = 1; position <= 1000; position++) {
            assertThat(meters.acks("s").record(position, millis(position))).isTrue();
        }
    }

    @Test
    void aProbeIsTimedOnEveryCommitThatAFrontierHolds() {
        view.probeReceived(at(1000), millis(1100));

        Percentiles probes = meters.freshness().probes();
        assertThat(probes.p50()).isCloseTo(600, withinPercentage(1));
        assertThat(probes.p99()).isCloseTo(1090, withinPercentage(1));
        assertThat(probes.max()).isCloseTo(1099, withinPercentage(1));
    }

    @Test
    void aStepThatViewsShareIsTimedByWhenEachProbeReceivedIt() {
        ViewFreshness later = meters.watch("w");
        later.probeStartedAt(at(0));
        view.probeReceived(at(1000), millis(1100));
        later.probeReceived(at(1000), millis(3100));

        assertThat(Percentiles.of(view.probe()).p50()).isCloseTo(600, withinPercentage(1));
        assertThat(Percentiles.of(later.probe()).p50()).isCloseTo(2600, withinPercentage(1));
    }

    @Test
    void aLongLeapIsTimedByWhenEachProbeReceivedIt() {
        ViewFreshness later = meters.watch("w");
        later.probeStartedAt(at(0));
        for (int position = 1001; position <= 30_000; position++) {
            meters.acks("s").record(position, millis(position));
        }
        view.probeReceived(at(30_000), millis(31_000));
        later.probeReceived(at(30_000), millis(41_000));

        Percentiles probes = meters.freshness().probes();
        assertThat(probes.p50()).isCloseTo(21_000, withinPercentage(1));
        assertThat(probes.max()).isCloseTo(41_000, withinPercentage(1));
    }

    @Test
    void anotherSubscriberIsTimedOnTheStepThatBroughtItRows() {
        for (int position = 100; position <= 1000; position += 100) {
            view.probeReceived(at(position), millis(position + 10));
        }
        view.rowsReceived(at(100), at(900), millis(1200));

        Freshness freshness = meters.freshness();
        assertThat(freshness.probes().max()).isCloseTo(109, withinPercentage(1));
        assertThat(freshness.others().max()).isCloseTo(399, withinPercentage(1));
        assertThat(freshness.worse()).isEqualTo(freshness.others());
    }

    @Test
    void aCommitWhoseAcknowledgementComesAfterItsFrontierWaitedNotAtAll() {
        view.probeStartedAt(at(1000));
        view.probeReceived(at(1010), millis(5000));

        assertThat(meters.freshness().probes().max()).isZero();
    }

    @Test
    void aWaitThatHasNotEndedCounts() {
        view.probeReceived(at(500), millis(510));

        assertThat(view.takeRecentWorst(millis(3501))).isEqualTo(3000 * MILLISECOND);
        assertThat(meters.viewsBehind(meters.heads())).containsExactly("v");
    }

    @Test
    void aPositionIsAcknowledgedOnceAndGapsAreCounted() {
        Acks acks = meters.acks("s");
        assertThat(acks.record(7, millis(2000))).isFalse();
        assertThat(acks.gaps()).isZero();
        acks.record(1004, millis(2000));
        assertThat(acks.gaps()).isEqualTo(3);
    }

    @Test
    void aTickHasTheLongestSilenceOfASourceThatEndedInIt() {
        meters.tick();
        meters.acks("s").record(1001, millis(2200));
        meters.acks("s").record(1002, millis(2201));

        assertThat(meters.tick().writeSilenceMs()).isEqualTo(1200);
        assertThat(meters.tick().writeSilenceMs()).isZero();
    }

    @Test
    void latencyRunsFromTheDueTimeAndLeavesOutTheWarmUp() {
        meters.commits().finished(millis(-1), millis(9000));
        meters.commits().finished(millis(10), millis(510));

        assertThat(meters.commits().takeTotal().max()).isCloseTo(500, withinPercentage(1));
    }

    @Test
    void aCommitWhoseConnectionBrokeCountsAmongAllButNotAmongTheUndoubted() {
        meters.committed(millis(10), millis(310), false);
        meters.committed(millis(10), millis(2510), true);

        Tick tick = meters.tick();
        assertThat(tick.commitUndoubtedMaxMs()).isEqualTo(300);
        assertThat(tick.commitDoubtedMaxMs()).isEqualTo(2500);
        assertThat(meters.undoubtedMaxMillis()).isEqualTo(300);
        assertThat(meters.commits().takeTotal().max()).isCloseTo(2500, withinPercentage(1));
    }

    private long millis(long sinceWindowOpened) {
        return meters.window().start() + sinceWindowOpened * MILLISECOND;
    }

    private static Frontier at(long position) {
        return Frontier.of("s", position);
    }
}
