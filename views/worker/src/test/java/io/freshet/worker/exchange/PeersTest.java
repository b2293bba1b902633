package io.freshet.worker.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class PeersTest {
    private static final List<String> PLAN = List.of("Scan a.t (k, v)", "Exchange by t.k", "Output");
    private static final Routing USUAL = Routing.of("one", PLAN);

    private final Simulation sim = new Simulation(1, SimClusters.of(List.of(), 0, 2, 0));
    private final List<String> heard = new ArrayList<>();
    private final List<Message> messages = new ArrayList<>();

    static Stream<Arguments> others() {
        return Stream.of(
                Arguments.of(Routing.of("one", PLAN), "rows"),
                Arguments.of(
                        Routing.of("one", List.of("Scan a.t (k, v)", "Exchange by t.v", "Output")), "another plan"),
                Arguments.of(Routing.of("two", PLAN), "worker-2 is of another build"));
    }

    @ParameterizedTest
    @MethodSource("others")
    void rowsPassOnlyBetweenRangesThatRouteAlike(Routing other, String expected) {
        Peers first = start(0, USUAL);
        start(1, other);
        sim.runUntil(() -> first.areAllLinked() || !heard.isEmpty());
        if (first.areAllLinked()) {
            first.send(1, new Message.Rows(List.of()));
        }
        sim.runUntil(() -> !heard.isEmpty());
        assertThat(heard.getFirst()).contains(expected);
    }

    @Test
    void manyRowsGoToAnotherMachineCompressed() {
        Peers first = start(0, USUAL);
        start(1, USUAL);
        sim.runUntil(first::areAllLinked);
        byte[] rows = "an old row, and a new row much like it".repeat(1000).getBytes(UTF_8);
        first.send(1, new Message.Rows(List.of(rows, new byte[0])));
        sim.runUntil(() -> !heard.isEmpty());
        assertThat(((Message.Rows) messages.getFirst()).bySlice()).containsExactly(rows, new byte[0]);
        assertThat(sim.node("worker-2").usage().counts().receivedBytes()).isLessThan(rows.length / 10);
    }

    private Peers start(int range, Routing routing) {
        List<String> workers = List.of("worker-1", "worker-2");
        return new Peers(
                sim.tool(workers.get(range)), 1, workers, range, routing, List.of(1 - range), new Peers.Listener() {
                    @Override
                    public void onMessage(int from, Message message) {
                        heard.add("rows");
                        messages.add(message);
                    }

                    @Override
                    public void onProgress() {}

                    @Override
                    public void onFailed(String reason) {
                        heard.add(reason);
                    }
                });
    }
}
