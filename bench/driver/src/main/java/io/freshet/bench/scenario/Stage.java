package io.freshet.bench.scenario;

import io.freshet.bench.drive.Dispatchers;
import io.freshet.bench.drive.Gateways;
import io.freshet.bench.drive.Supervisor;
import io.freshet.bench.drive.Writers;
import io.freshet.bench.traffic.Commits;
import io.freshet.bench.traffic.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/**
 * What a scenario plays with.
 *
 * @param replayLag the lag that every replica has when there is no fault
 */
public record Stage(
        Cluster cluster,
        Gateways gateways,
        Commits commits,
        Writers writers,
        Dispatchers dispatchers,
        Supervisor supervisor,
        double scale,
        Duration replayLag,
        Notes timeline) {
    /** Takes a few words about each event. */
    public interface Notes {
        void note(String event);

        /** Says what was seen. Unlike an event, that is nothing to recover from. */
        default void remark(String seen) {
            note(seen);
        }

        /** Says that the scenario has not shown what it was meant to. */
        default void doubt(String why) {
            remark(why);
        }
    }

    /** Only for the scenarios that {@link Scenario#needsLumen}. */
    Traffic traffic() {
        return (Traffic) commits;
    }

    void note(String event) {
        timeline.note(event);
    }

    void waitSeconds(int seconds) {
        supervisor.sleep(Duration.ofSeconds(seconds));
    }

    List<String> nodes(Predicate<Cluster.Member> test) {
        return cluster.members().stream().filter(test).map(Cluster.Member::name).toList();
    }
}
