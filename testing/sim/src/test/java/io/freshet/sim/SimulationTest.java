package io.freshet.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.runtime.Env;
import io.freshet.runtime.Pool;
import io.freshet.runtime.net.CallClient;
import io.freshet.runtime.net.Calls;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Outcome;
import io.freshet.runtime.net.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
    record Note(int number) {}

    private static final Protocol<Note, Note> ECHO = Protocol.of("echo", 1, Note.class, Note.class);

    /** A client's link to a node that echoes. */
    private static final class Echo implements Link.Listener<Note> {
        final Simulation sim;
        final SimNode server;
        final Env client;
        final Link<Note> link;
        final List<Integer> heard = new ArrayList<>();
        int writableEvents;

        Echo(long seed) {
            sim = new Simulation(seed, SimClusters.of(List.of(), 0, 1, 0));
            server = sim.node("worker-1");
            server.start(env -> env.network().serve(ECHO, back -> back::send));
            client = sim.tool("client");
            link = client.network().connect("worker-1", ECHO, this);
        }

        void send(int count) {
            IntStream.range(0, count).forEach(i -> link.send(new Note(i)));
            sim.runFor(ofSeconds(1));
        }

        @Override
        public void onMessage(Note note) {
            heard.add(note.number());
        }

        @Override
        public void onWritable() {
            writableEvents++;
        }
    }

    private final Echo echo = new Echo(1);

    @Test
    void theSeedOrdersThePoolsTasksButNotTheirResults() {
        assertThat(orderOfTasks(1)).isEqualTo(orderOfTasks(1)).isNotEqualTo(orderOfTasks(2));
    }

    private static List<Integer> orderOfTasks(long seed) {
        Echo some = new Echo(seed);
        List<Integer> numbers = IntStream.range(0, 20).boxed().toList();
        List<Integer> ran = new ArrayList<>();
        List<Supplier<Integer>> tasks = numbers.stream()
                .<Supplier<Integer>>map(number -> () -> {
                    ran.add(number);
                    return number;
                })
                .toList();
        List<Integer> results = some.sim.await(done -> some.client.compute(Pool.Priority.BULK, tasks, done));
        assertThat(results).isEqualTo(numbers);
        return ran;
    }

    @Test
    void aSeedRepeatsExactly() {
        List<Echo> runs = List.of(echo, new Echo(1), new Echo(2));
        runs.forEach(run -> run.send(50));
        assertThat(echo.sim.fingerprint())
                .isEqualTo(runs.get(1).sim.fingerprint())
                .isNotEqualTo(runs.get(2).sim.fingerprint());
    }

    @Test
    void aCutStallsALinkAndLosesNothing() {
        echo.sim.network().setWindow(20);
        echo.sim.network().isolate("worker-1");
        echo.send(100);
        assertThat(echo.heard).isEmpty();
        assertThat(echo.link.isWritable()).isFalse();

        echo.sim.network().heal();
        echo.sim.runFor(ofSeconds(1));
        assertThat(echo.heard).isEqualTo(IntStream.range(0, 100).boxed().toList());
        assertThat(echo.writableEvents).isOne();
    }

    @Test
    void aPausedNodeIsSilentAndAKilledOneCloses() {
        echo.server.pause();
        echo.send(3);
        assertThat(echo.heard).isEmpty();
        echo.server.resume();
        echo.sim.runFor(ofMillis(10));
        assertThat(echo.heard).containsExactly(0, 1, 2);

        echo.server.kill();
        echo.sim.runFor(ofMillis(10));
        assertThat(echo.link.isOpen()).isFalse();
    }

    @Test
    void aLinkOutlivesItsPeersPowerUntilTheMachineIsBack() {
        echo.send(1);
        echo.server.losePower();
        echo.send(1);
        assertThat(echo.link.isOpen()).isTrue();
        echo.server.restart();
        echo.sim.runFor(ofMillis(10));
        assertThat(echo.link.isOpen()).isFalse();
    }

    @Test
    void callsAreAnsweredRefusedOrTimedOut() {
        Calls.serve(echo.sim.tool("server").network(), ECHO, (note, responder) -> {
            switch (note.number()) {
                case 0 -> responder.accept(note);
                case 1 -> responder.refuse("odd");
                default -> {}
            }
        });
        CallClient<Note, Note> calls = new CallClient<>(echo.client, "server", ECHO);
        List<Outcome<Note>> outcomes = IntStream.range(0, 3)
                .mapToObj(i -> echo.sim.<Outcome<Note>>await(done -> calls.call(new Note(i), ofSeconds(1), done)))
                .toList();
        assertThat(outcomes)
                .containsExactly(
                        new Outcome.Done<>(new Note(0)),
                        new Outcome.NotExecuted<>("odd"),
                        new Outcome.Unknown<>("server is silent"));
    }

    @Test
    void usingAnotherLoopDirectlyFailsAndNamesTheSeed() {
        Env other = echo.client.fork("other");
        echo.client.execute(() -> other.schedule(ofMillis(1), () -> {}));
        assertThatThrownBy(() -> echo.sim.runFor(ofMillis(5)))
                .hasMessageContaining("seed 1")
                .hasMessageContaining("without execute()");
    }
}
