package io.freshet.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.net.Delivery;
import io.freshet.runtime.Env;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client with a long pipeline, at any distance. */
class PresenceTest {
    private final Simulation sim = new Simulation(1, SimClusters.of(List.of("s"), 0, 0, 0));
    private final Env env = sim.tool("gateway");
    private final Job job = new Job(env);
    private boolean closed;
    private boolean hasBacklog = true;
    private boolean isRunning;
    private boolean isCut;
    private long inputNanos = env.nanoTime();
    private int commits;

    @ParameterizedTest
    @ValueSource(ints = {2, 70, 149, 300, 2500})
    void onlyTheFirstCommitWaits(int roundTripMillis) {
        Duration roundTrip = Duration.ofMillis(roundTripMillis);
        Presence presence = presenceOf(new Distant(roundTrip));
        commit(presence);
        sim.runUntil(() -> commits == 1, roundTrip.multipliedBy(2).plusMillis(100));
        commit(presence);
        assertThat(commits).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 70, 300, 2500})
    void aClientThatHasGoneCommitsNothing(int roundTripMillis) {
        closed = true;
        commit(presenceOf(new Distant(Duration.ofMillis(roundTripMillis))));
        sim.runFor(Duration.ofSeconds(20));
        assertThat(commits).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 2500})
    void norDoesOneThatGoesJustAfterItHasAcknowledgedAProbe(int roundTripMillis) {
        commit(presenceOf(new Distant(Duration.ofMillis(roundTripMillis))));
        env.schedule(Duration.ofMillis(roundTripMillis / 2 + 10), () -> closed = true);
        sim.runFor(Duration.ofSeconds(20));
        assertThat(commits).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 70, 250})
    void norDoesOneThatHasGoneFromBehindAProxy(int roundTripMillis) {
        commit(presenceOf(new Proxy(Duration.ofMillis(roundTripMillis))));
        sim.runFor(Duration.ofSeconds(20));
        assertThat(commits).isZero();
    }

    @Test
    void norDoesOneWhoseTransactionWasSlow() {
        hasBacklog = false;
        closed = true;
        sim.runFor(Duration.ofSeconds(2));
        commit(presenceOf(new Distant(Duration.ofMillis(2))));
        sim.runFor(Duration.ofSeconds(20));

        assertThat(commits).isZero();
    }

    @Test
    void aSlowCommitIsCancelledWithinTwoSecondsOfItsClientsLastInput() {
        hasBacklog = false;
        var commit = presenceOf(new Proxy(Duration.ofMillis(70))).pass(job, job::newWait);
        sim.runFor(Duration.ofSeconds(2));

        assertThat(commit).isCompletedExceptionally();
    }

    @ParameterizedTest
    @CsvSource({"300, 1800", "1000, 1800", "1300, 1800", "1300, 2100", "1000, 6000", "4000, 6000"})
    void aSlowTransactionOfAClientThatHasGoneFarBehindAProxyCommitsNothing(int roundTripMillis, int runMillis) {
        hasBacklog = false;
        commitAfter(runMillis, new Proxy(Duration.ofMillis(roundTripMillis)));

        assertThat(commits).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 300, 2500})
    void thatOfOneWhoIsThereCommits(int roundTripMillis) {
        hasBacklog = false;
        commitAfter(6000, new Distant(Duration.ofMillis(roundTripMillis)));

        assertThat(commits).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterACutEvenASmallRequestCommitsOnlyIfItsClientIsStillThere(boolean hasGone) {
        Presence presence = afterAnAnswer(new Distant(Duration.ofMillis(2)), 4000);
        closed = hasGone;
        commit(presence);
        sim.runFor(Duration.ofMillis(100));
        assertThat(commits).isEqualTo(hasGone ? 0 : 1);
        assertThat(presence.isEvident()).isEqualTo(!hasGone);
    }

    @ParameterizedTest
    @CsvSource({"2, 5", "2, 900", "300, 1200"})
    void aClientThatHasAcknowledgedARecentAnswerIsNotProbed(int roundTripMillis, int restMillis) {
        Distant client = new Distant(Duration.ofMillis(roundTripMillis));
        commit(afterAnAnswer(client, restMillis));

        assertThat(commits).isOne();
        assertThat(client.sent).isOne();
    }

    @Test
    void anAnswerThatWasLostProvesNothing() {
        isCut = true;
        commit(afterAnAnswer(new Distant(Duration.ofMillis(2)), 5));
        sim.runFor(Duration.ofSeconds(20));

        assertThat(commits).isZero();
    }

    @ParameterizedTest
    @CsvSource({"5, true", "900, true", "900, false"})
    void aCommitThatWaitsIsTakenBackWithinTwoSecondsOfTheLastAcknowledgement(int restMillis, boolean isCutOff) {
        List<SqlError> reasons = new ArrayList<>();
        var _ = afterAnAnswer(new Distant(Duration.ofMillis(2)), restMillis).pass(job, () -> {
            job.onCancel(reasons::add);
            return job.newWait();
        });
        isCut = isCutOff;
        sim.runFor(Duration.ofMillis(isCutOff ? 1900 - restMillis : 20_000));

        assertThat(reasons).hasSize(isCutOff ? 1 : 0);
        assertThat(job.cancellation()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatFollowsALongWaitNeedsTheClientOnlyThen(boolean isHealed) {
        List<SqlError> reasons = new ArrayList<>();
        var _ = afterAnAnswer(new Distant(Duration.ofMillis(2)), 5).pass(job, job::newWait);
        isCut = true;
        sim.runFor(Duration.ofSeconds(5));
        isCut = !isHealed;
        sim.runFor(Duration.ofSeconds(1));
        job.onCancel(reasons::add);

        assertThat(reasons).hasSize(isHealed ? 0 : 1);
    }

    /** The client is answered, and its next small request arrives so much later. */
    private Presence afterAnAnswer(Distant client, int restMillis) {
        hasBacklog = false;
        Acknowledgements acknowledgements = new Acknowledgements(client::delivery, env.nanoTime());
        acknowledgements.beforeAnswer(env.nanoTime());
        client.probe();
        sim.runFor(Duration.ofMillis(restMillis));
        inputNanos = env.nanoTime();
        return new Presence(env, client, acknowledgements);
    }

    private Presence presenceOf(Distant client) {
        return new Presence(env, client, new Acknowledgements(client::delivery, env.nanoTime()));
    }

    private void commitAfter(int runMillis, Distant line) {
        Presence presence = presenceOf(line);
        isRunning = true;
        presence.watch();
        sim.runFor(Duration.ofMillis(runMillis));
        commit(presence);
        sim.runFor(Duration.ofSeconds(20));
    }

    private void commit(Presence presence) {
        var _ = presence.pass(job, () -> {
            commits++;
            return Futures.done();
        });
    }

    /** It is near, and has megabytes of a client that has gone. One probe draws that one's reset, the next closes the proxy's socket, and the third finds that closed. */
    private final class Proxy extends Distant {
        private final Duration toClientAndBack;
        private final long start = env.nanoTime();
        private boolean isReset;

        Proxy(Duration toClientAndBack) {
            super(Duration.ofMillis(1));
            this.toClientAndBack = toClientAndBack;
        }

        @Override
        public long backlogBytes() {
            return super.backlogBytes() + (env.nanoTime() - start) / 100;
        }

        @Override
        public void probe() {
            super.probe();
            closed = isReset;
            env.schedule(toClientAndBack, () -> isReset = true);
        }
    }

    private class Distant implements Presence.Line {
        private final Duration oneWay;
        private int sent;
        private int acknowledged;

        Distant(Duration roundTrip) {
            oneWay = roundTrip.dividedBy(2);
        }

        Delivery delivery() {
            return new Delivery(sent, acknowledged, false, 2 * oneWay.toNanos());
        }

        @Override
        public boolean mayHideAClose() {
            return hasBacklog;
        }

        @Override
        public boolean isCommitAhead() {
            return isRunning;
        }

        @Override
        public long seenNanos() {
            return hasBacklog ? env.nanoTime() : inputNanos;
        }

        @Override
        public long backlogBytes() {
            return 8192;
        }

        @Override
        public void probe() {
            int number = ++sent;
            if (isCut) {
                return;
            }
            Runnable reset = () -> job.cancel(new SqlError(SqlState.QUERY_CANCELED, "the client has gone"));
            env.schedule(oneWay, () -> env.schedule(oneWay, closed ? reset : () -> acknowledged = number));
        }

        @Override
        public boolean hasAcknowledgedAll() {
            return acknowledged == sent;
        }

        @Override
        public long roundTripNanos() {
            return 3 * oneWay.toNanos();
        }
    }
}
