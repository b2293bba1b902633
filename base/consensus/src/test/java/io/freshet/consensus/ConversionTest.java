package io.freshet.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.consensus.storage.Origin;
import io.freshet.core.Versions;
import io.freshet.runtime.disk.Conversion;
import io.freshet.runtime.disk.FolderStamp;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimDisk;
import io.freshet.sim.SimNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters on folders of the releases that each read the log in their own way. Those of format 3 had no history. */
class ConversionTest {
    private static final Versions OWN = Versions.OF_THIS_BUILD;

    private final SimulatedGroup group = filled(3);
    private final List<SimNode> voters =
            group.names.stream().map(group.sim::node).toList();
    private final SimNode one = voters.getFirst();

    private static SimulatedGroup filled(long seed) {
        SimulatedGroup group =
                new SimulatedGroup(seed, SimClusters.of(List.of(), 0, 0, 0).atVersion(OWN.oldest()));
        group.commit(20);
        group.settle();
        return group;
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void oneThatIsPutBackAmongLaterFoldersIsEmptiedAndRaisesNoVersion(int format) {
        one.kill();
        convert(one, format);
        one.restart();
        goOn();

        assertStamps(OWN.oldest());
        assertThat(Conversion.confirmed(one.disk())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void thoseThatAreConvertedTogetherKeepTheirLogsThroughLossesOfPower(int format) {
        voters.forEach(SimNode::kill);
        voters.forEach(voter -> convert(voter, format));
        for (int tenths = 1; tenths < 200; tenths++) {
            voters.forEach(SimNode::restart);
            group.sim.runFor(ofMillis(tenths).dividedBy(10));
            voters.forEach(SimNode::losePower);
        }
        voters.forEach(SimNode::restart);
        goOn();

        assertStamps(OWN.newest());
        assertThat(voters)
                .allSatisfy(
                        voter -> assertThat(Conversion.confirmed(voter.disk())).hasValue(format));
    }

    @Test
    void anOlderOneAmongThemDoesNotKeepItsOwnReading() {
        voters.forEach(SimNode::kill);
        voters.forEach(voter -> convert(voter, voter.equals(one) ? 3 : 4));
        voters.forEach(SimNode::restart);
        goOn();

        assertStamps(OWN.newest());
        assertThat(Conversion.confirmed(one.disk())).isEmpty();
    }

    @Test
    void anotherClustersIsLeftAlone() {
        SimDisk.Copy strangers = filled(4).sim.node(one.name()).disk().copy();
        one.kill();
        one.disk().restore(strangers);
        convert(one, 4);
        long bytes = one.disk().usedBytes();
        one.restart();
        group.sim.runFor(ofSeconds(3));

        assertThat(one.isRunning()).isFalse();
        assertThat(one.disk().usedBytes()).isEqualTo(bytes);
    }

    private static void convert(SimNode voter, int format) {
        if (format < 4) {
            Origin.erase(voter.disk());
        }
        FolderStamp.change(voter.disk(), _ -> new FolderStamp(OWN.oldest(), format));
    }

    private void goOn() {
        group.sim.runFor(ofSeconds(3));
        group.commit(1);
        group.settle();
        assertThat(voters).allMatch(SimNode::isRunning);
        assertThat(group.history).hasSize(21);
    }

    /** A simulated folder has no stamp until its first change. */
    private void assertStamps(int version) {
        assertThat(voters)
                .extracting(voter -> FolderStamp.of(voter.disk()).orElse(new FolderStamp(Versions.FIRST, null)))
                .containsOnly(new FolderStamp(version, null));
    }
}
