package io.freshet.controller.healing;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NewHomesTest {
    private static final NodeSpec VOTER = NodeSpec.sourceVoter("s", 1, "m1", 10).on("m1", "a");
    private static final NodeSpec REPLICA = NodeSpec.replica("s", 1, "m1", 11).on("m1", "a");
    private static final List<NodeSpec> NODES = List.of(
            VOTER,
            REPLICA,
            NodeSpec.sourceVoter("s", 2, "m2", 10).on("m2", "b"),
            NodeSpec.sourceVoter("s", 3, "m3", 10).on("m3", "c"),
            NodeSpec.replica("s", 2, "m2", 11).on("m2", "b"));
    private static final Offer FELLOWS =
            new Offer("m2", "m2", "b", List.of(), 10, 9999, Map.of("s-2", 100L, "s-r2", 100L));

    @Test
    void aVoterWaitsRatherThanShareAMachineOrAZoneOrTakeAWorkersMachine() {
        Offer forWorkers = new Offer("m5", "m5", "a", List.of(Role.WORKER), 10, 9999, Map.of());
        assertThat(new NewHomes(List.of(FELLOWS, spare("b", 9999), forWorkers), NODES).place(VOTER))
                .isEmpty();
    }

    @Test
    void nodesThatGoToOneMachineGetPortsOfTheirOwn() {
        NewHomes homes = new NewHomes(List.of(FELLOWS, spare("a", 600)), NODES);
        assertThat(homes.place(VOTER)).contains(VOTER.at("m4", 10));
        assertThat(homes.place(REPLICA)).contains(REPLICA.at("m4", 11));
    }

    @Test
    void aDiskIsNotPromisedTwice() {
        NewHomes homes = new NewHomes(List.of(FELLOWS, spare("a", 599)), NODES);
        assertThat(homes.place(VOTER)).isPresent();
        assertThat(homes.place(REPLICA)).isEmpty();
    }

    private static Offer spare(String zone, long freeBytes) {
        return new Offer("m4", "m4", zone, List.of(), 10, freeBytes, Map.of());
    }
}
