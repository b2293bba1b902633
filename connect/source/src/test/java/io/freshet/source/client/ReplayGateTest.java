package io.freshet.source.client;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.KeyRange;
import io.freshet.runtime.Env;
import io.freshet.runtime.health.Health;
import io.freshet.runtime.net.Link;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import io.freshet.source.Selection;
import io.freshet.source.log.LogPoint;
import io.freshet.source.wire.ReadProtocol;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Both replicas have replayed everything, and say so at once. But each says nothing while it makes an answer. */
class ReplayGateTest implements ReplayGate.Purpose, ReplayGate.Receiver {
    private static final LogPoint HEAD = new LogPoint(1, 1, 0);

    private final Simulation sim = new Simulation(1, SimClusters.of(List.of("s"), 0, 0, 0));
    private final ReplayGate gate = new ReplayGate(sim.tool("reader"), "s", ReadProtocol.PROTOCOL, this);
    private Duration answerTime = Duration.ZERO;
    private String lastAsked = "";
    private int answers;

    ReplayGateTest() {
        for (String replica : sim.config().replicas("s")) {
            sim.node(replica)
                    .start(env ->
                            env.network().serve(ReadProtocol.PROTOCOL, link -> request -> serve(env, link, request)));
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 300", "true, 300", "false, 1000", "false, 5000", "true, 5000", "false, 30000"})
    void anAnswerThatSilencesEachReplicaArrives(boolean isPushed, int millis) {
        answerTime = ofMillis(millis);

        read(isPushed, answerTime.multipliedBy(3));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterItASilentReplicaIsLeftAsSoonAsEver(boolean isPushed) {
        answerTime = Duration.ofSeconds(1);
        read(isPushed, answerTime.multipliedBy(3));
        answerTime = Duration.ZERO;
        sim.node(lastAsked).pause();

        read(isPushed, ofMillis(250));
    }

    private void read(boolean isPushed, Duration within) {
        int before = answers;
        gate.ask(
                isPushed ? new ReadProtocol.Await(HEAD.head(), 0) : new ReadProtocol.ReadSnapshot(HEAD.head(), 0, 0),
                this);
        sim.runFor(within);
        assertThat(answers).as("answers within %s", within).isEqualTo(before + 1);
    }

    private void serve(Env env, Link<ReadProtocol.Reply> link, ReadProtocol.Request request) {
        if (request instanceof ReadProtocol.Watch) {
            link.send(new ReadProtocol.Progress(HEAD.head(), Health.WELL));
        } else if (request instanceof ReadProtocol.Need) {
            ReadProtocol.Reply answer = request instanceof ReadProtocol.Await
                    ? new ReadProtocol.Pushed(HEAD, List.of(), 0, new long[0])
                    : new ReadProtocol.RowChunk(List.of(), null);
            lastAsked = env.self().name();
            env.schedule(answerTime, () -> link.send(answer));
        }
    }

    @Override
    public ReadProtocol.Request opening() {
        return new ReadProtocol.Select(new Selection(List.of(), KeyRange.ALL));
    }

    @Override
    public void onChunk(ReadProtocol.Chunk chunk) {
        answers++;
    }

    @Override
    public void onPushed(ReadProtocol.Pushed pushed, String replica) {
        answers++;
    }
}
