package io.freshet.consensus.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Env;
import io.freshet.runtime.net.Protocol;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderSessionsTest {
    private static final Protocol<String, String> PROTOCOL = Protocol.of("test", 1, String.class, String.class);

    private final Simulation sim = new Simulation(1, SimClusters.of(List.of("s"), 0, 0, 0));
    private final Env client = sim.tool("client");
    private final List<String> received = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nothingFromAWritersEarlierSessionArrivesAfterALaterOneHasBegun(boolean olderGreetsFirst) {
        LeaderSessions leader = sim.node("s-1").start(LeaderSessions::new);
        leader.serve(PROTOCOL, _ -> received::add);
        leader.open(1);
        LeaderLink<String, String> older = openSession();
        LeaderLink<String, String> newer = openSession();
        if (olderGreetsFirst) {
            older.sendFrame(new SessionFrame.Identify(7, 1));
            sim.runFor(Duration.ofMillis(5));
        }
        newer.sendFrame(new SessionFrame.Identify(7, 2));
        sim.runFor(Duration.ofMillis(5));
        if (!olderGreetsFirst) {
            older.sendFrame(new SessionFrame.Identify(7, 1));
        }
        older.send("older");
        newer.send("newer");
        sim.runFor(Duration.ofSeconds(1));
        assertThat(received).containsExactly("newer");
    }

    private LeaderLink<String, String> openSession() {
        LeaderLink<String, String> link =
                new LeaderLink<>(client, List.of("s-1"), PROTOCOL, new LeaderLink.Listener<>() {
                    @Override
                    public void onConnected(String leader) {}

                    @Override
                    public void onMessage(String message) {}
                });
        sim.runUntil(link::isResponsive);
        return link;
    }
}
