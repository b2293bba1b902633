package io.freshet.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterConfigTest {
    @TempDir
    Path folder;

    private final ClusterConfig config = ClusterConfig.of(List.of(
                    NodeSpec.sourceVoter("orders", 1, "a", 1),
                    NodeSpec.sourceVoter("orders", 2, "b", 1),
                    NodeSpec.sourceVoter("carriers", 1, "a", 2),
                    NodeSpec.replica("orders", 1, "c", 1),
                    NodeSpec.store(2, 1, "a", 3),
                    NodeSpec.gateway(1, "a", 4, 5, 6)))
            .withSetting("depth", 3);

    @Test
    void survivesSavingAndIsPrivate() throws IOException {
        Path file = folder.resolve(ClusterConfig.FILE_NAME);
        config.save(file);
        assertThat(ClusterConfig.load(file)).isEqualTo(config);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
        assertThat(config.toString()).doesNotContain(config.secret());
    }

    @Test
    void knowsItsGroups() {
        assertThat(config.sources()).containsExactly("carriers", "orders");
        assertThat(config.groupOf(config.node("orders-2"))).containsExactly("orders-1", "orders-2");
        assertThat(config.replicas("orders")).containsExactly("orders-r1");
        assertThat(config.storeVoters(2)).containsExactly("store-2-1");
    }

    @Test
    void saysWhatIsWrongWithAFile() throws IOException {
        Path file = Files.writeString(folder.resolve("bad.json"), """
                \uFEFF{"version": 1, "secret": "s", "nodes": [{"name": "w", "role": "worker", "host": "a"}]}""");
        assertThatThrownBy(() -> ClusterConfig.load(file)).hasMessageEndingWith("node w needs a port from 1 to 65535");
    }

    @Test
    void nodesJoinDrainAndLeaveOnceHoweverOftenTheyAreAsked() {
        Membership.Change join = Membership.Change.joining(List.of(NodeSpec.replica("orders", 2, "d", 1)));
        Membership joined = config.membership().apply(join);
        assertThat(joined.epoch()).isEqualTo(1);
        assertThat(joined.apply(join)).isEqualTo(joined);

        ClusterConfig draining = config.with(joined.apply(Membership.Change.draining(List.of("orders-r1"))));
        assertThat(draining.active(Role.REPLICA)).extracting(NodeSpec::name).containsExactly("orders-r2");
        assertThat(draining.replicas("orders")).containsExactly("orders-r1", "orders-r2");
    }

    @Test
    void refusesAChangeThatTheClusterCouldNotWorkAfter() {
        Membership members = config.membership();
        assertThatThrownBy(() -> members.apply(Membership.Change.draining(List.of("orders-r1"))))
                .hasMessage("the cluster can't do without orders-r1");
        assertThatThrownBy(() -> members.apply(Membership.Change.removing(List.of("orders-2"))))
                .hasMessage("the voters of source orders join and leave only all together");
        assertThatThrownBy(() -> members.apply(Membership.Change.joining(List.of(NodeSpec.worker(1, "a", 5)))))
                .hasMessage("gateway-1 and worker-1 would both use port 5 of a");
    }
}
