package io.freshet.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CheckpointFilesTest {
    private final Simulation sim = new Simulation(1, SimClusters.of(List.of("s"), 0, 0, 0));
    private final CheckpointFiles files = new CheckpointFiles(sim.tool("member"), "maps");

    @Test
    void aMissingFileIsSentOnlyIfItWasEmpty() {
        assertThat(read(0)).hasValueSatisfying(bytes -> assertThat(bytes).isEmpty());
        assertThat(read(1)).isEmpty();
    }

    private Optional<byte[]> read(int length) {
        return sim.await(done ->
                files.read(1, new FilePart(0, "gone", 0, 0, length), bytes -> done.accept(Optional.ofNullable(bytes))));
    }
}
