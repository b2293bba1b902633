package io.freshet.cli.machines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.cli.command.RootCommand;
import io.freshet.runtime.config.Blueprint;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The layout that {@code init} writes, and what {@code apply} makes of it once the cluster has changed. */
class LayoutDriftTest {
    private final ClusterConfig first =
            ClusterConfig.of(Placer.found(layout("m[1-3]", 2, 3), List.of())).withLayout(layout("m[1-3]", 2, 3));

    @TempDir
    private Path dir;

    @Test
    void anotherCopyOfTheFileAsksForNoChange() {
        Membership grown = first.membership().apply(Placer.change(layout("m[1-4]", 3, 6), first));

        ClusterConfig copy = LayoutDrift.follow(first, grown);

        assertThat(copy.nodes()).anyMatch(node -> node.host().equals("m4"));
        assertThat(Placer.change(copy.layout(), copy)).isEqualTo(Membership.Change.joining(List.of()));
    }

    @Test
    void anEditThatHasNotBeenAppliedStays() {
        Membership grown = first.membership().apply(Placer.change(layout("m[1-3]", 3, 3), first));

        assertThat(LayoutDrift.follow(first.withLayout(layout("m[1-3]", 2, 9)), grown)
                        .layout())
                .isEqualTo(layout("m[1-3]", 3, 9));
    }

    @Test
    void nodesThatStandInForThoseOfADroppedMachineRaiseNoNumber() {
        ClusterConfig grown =
                LayoutDrift.follow(first, first.membership().apply(Placer.change(layout("m[1-4]", 2, 6), first)));
        ClusterConfig edited = grown.withLayout(layout("m[1-3]", 2, 6));
        List<NodeSpec> standIns = Placer.change(edited.layout(), edited).join();

        assertThat(standIns).isNotEmpty();
        assertThat(LayoutDrift.follow(edited, edited.membership().apply(Membership.Change.joining(standIns)))
                        .layout())
                .isEqualTo(edited.layout());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMachineThatAnotherCopyTookOutGetsNoNode(boolean knowsWhatWasApplied) {
        ClusterConfig wide = ClusterConfig.of(first.membership()
                        .apply(Placer.change(layout("m[1-4]", 2, 6), first))
                        .nodes())
                .withLayout(layout("m[1-4]", 2, 6));
        ClusterConfig file = knowsWhatWasApplied ? wide.withLayoutApplied() : wide;
        Blueprint wanted = layout("m[1-3]", 2, 8);
        Membership.Change change = Placer.change(wanted, file);
        Membership joined = file.membership().apply(Membership.Change.applying(wanted.machines(), change.join()));
        Membership drained = joined.apply(Membership.Change.removing(change.drain()));

        assertThat(LayoutDrift.follow(file, drained).layout()).isEqualTo(wanted);
        assertThat(LayoutDrift.follow(LayoutDrift.follow(file, joined), drained).layout())
                .isEqualTo(wanted);
        assertThat(LayoutDrift.follow(file.withLayout(wanted), drained).layout())
                .isEqualTo(wanted);
        assertThat(Host.of(LayoutDrift.follow(file.withLayout(layout("m[1-5]", 2, 6)), drained)
                        .layout()
                        .machines()))
                .map(Host::name)
                .containsExactly("m1", "m2", "m3", "m5");
    }

    @Test
    void aShardThatStandsInForAnotherRaisesNoNumber() {
        Blueprint.Pool kept = new Blueprint.Pool("m1", List.of(), List.of());
        Blueprint wide = new Blueprint(
                List.of(kept, new Blueprint.Pool("m2", List.of(), List.of(Role.STORE))),
                List.of("a"),
                2,
                1,
                2,
                2,
                6543);
        Blueprint wanted = new Blueprint(List.of(kept), List.of("a"), 2, 1, 2, 2, 6543);
        ClusterConfig edited = ClusterConfig.of(Placer.found(wide, List.of())).withLayout(wanted);
        Membership joined = edited.membership()
                .apply(Membership.Change.joining(Placer.change(wanted, edited).join()));

        assertThat(LayoutDrift.follow(edited, joined).layout()).isEqualTo(wanted);
    }

    @Test
    void aVoterThatIsReplacedOntoAMachineForWorkersLowersNoNumber() {
        List<Blueprint.Pool> machines = List.of(
                new Blueprint.Pool("m1", List.of(), List.of()),
                new Blueprint.Pool("m2", List.of(), List.of(Role.WORKER)));
        Blueprint wanted = new Blueprint(machines, List.of("a"), 2, 2, 2, 2, 6543);
        ClusterConfig file = ClusterConfig.of(Placer.found(wanted, List.of())).withLayout(wanted);
        Membership moved = file.membership()
                .apply(Membership.Change.joining(List.of(file.node("store-1-1").at("m2", 7000))));

        assertThat(LayoutDrift.follow(file, moved).layout()).isEqualTo(wanted);
    }

    @Test
    void anAgentsCopyLosesAnEmptyMachineAtTheFirstLayoutThatIsLogged() {
        Membership applied = first.membership()
                .apply(Membership.Change.applying(first.layout().machines(), List.of()));

        assertThat(LayoutDrift.followAsAgent("m1", first.withLayout(layout("m[1-4]", 2, 3)), applied)
                        .layout())
                .isEqualTo(first.layout());
    }

    @Test
    void aSpareMachineStaysInItsOwnCopyAtTheFirstLayoutThatIsLogged() {
        Membership applied = first.membership()
                .apply(Membership.Change.applying(first.layout().machines(), List.of()));
        Blueprint withSpare = layout("m[1-4]", 2, 3);

        assertThat(LayoutDrift.followAsAgent("m4", first.withLayout(withSpare), applied)
                        .layout())
                .isEqualTo(withSpare);
    }

    @Test
    void drainingOneSourcesReplicaCostsTheOthersNone() {
        ClusterConfig drained =
                LayoutDrift.follow(first, first.membership().apply(Membership.Change.removing(List.of("a-r2"))));

        assertThat(Placer.change(drained.layout(), drained).drain()).isEmpty();
        assertThat(Placer.change(Placer.layoutOf(drained), drained).drain()).isEmpty();
    }

    @Test
    void aFileWithALaterVersionsFieldIsRefusedForItsVersion() throws IOException {
        int later = first.spokenVersion() + 1;
        Path file = dir.resolve(ClusterConfig.FILE_NAME);
        first.atVersion(later).save(file);
        Files.writeString(file, Files.readString(file).replaceFirst("\\{", "{\"novelty\": 1,"));

        assertThatThrownBy(() -> ClusterConfig.load(file)).hasMessageContaining("is at version " + later);
    }

    @Test
    void initSpreadsWorkersOverMachines() throws IOException {
        assertThat(init("--machines", "m[1-3]").active(Role.WORKER))
                .map(NodeSpec::host)
                .containsExactlyInAnyOrder("m1", "m2", "m3");
    }

    @Test
    void initDealsZonesAcrossItsOptions() throws IOException {
        ClusterConfig config = init("--machines", "m1", "--machines", "m2", "--machines", "m3", "--zones", "a,b,c");

        assertThat(config.active(Role.CONTROLLER)).map(NodeSpec::zone).containsExactlyInAnyOrder("a", "b", "c");
    }

    private ClusterConfig init(String... options) throws IOException {
        String[] arguments = Stream.concat(Stream.of("init", "--dir", dir.toString()), Stream.of(options))
                .toArray(String[]::new);
        assertThat(RootCommand.commandLine()
                        .setOut(new PrintWriter(new StringWriter()))
                        .execute(arguments))
                .isZero();
        return ClusterConfig.load(dir.resolve(ClusterConfig.FILE_NAME));
    }

    private static Blueprint layout(String hosts, int replicas, int workers) {
        return new Blueprint(
                List.of(new Blueprint.Pool(hosts, List.of(), List.of())),
                List.of("a", "b"),
                replicas,
                1,
                workers,
                2,
                6543);
    }
}
