package io.freshet.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.cli.command.RootCommand;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.real.FileTrees;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster's folder after commands that were interrupted. */
class ClusterFolderTest {
    private static final List<String> VOTERS = List.of("store-1-1", "store-1-2", "store-1-3");

    private final ClusterConfig config = ClusterConfig.of(new Layout(List.of("a"), 1, 2, 2, 6543).nodes());

    @TempDir
    private Path scratch;

    private ClusterFolder folder;

    @BeforeEach
    void found() throws IOException {
        folder = ClusterFolder.create(scratch.resolve("cluster"));
        folder.found(config);
        folder.saveUrl(config);
        for (NodeSpec node : config.nodes()) {
            Files.writeString(
                    Files.createDirectory(folder.nodeFolder(node.name())).resolve("log"), "old");
        }
    }

    @Test
    void aSwitchThatWasNotDecidedIsForgotten() throws IOException {
        prepare();

        LocalCluster.open(folder.root()).settleFolders();

        assertVotersHave("old");
    }

    /** Each voter takes two renames. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
    void aSwitchThatWasDecidedIsFinishedFromAnyPoint(int renamesDone) throws IOException {
        prepare().decide();
        Path work = folder.root().resolve("restoring");
        for (int rename = 0; rename < renamesDone; rename++) {
            String voter = VOTERS.get(rename / 2);
            if (rename % 2 == 0) {
                Files.move(folder.nodeFolder(voter), work.resolve(voter));
            } else {
                Files.move(work.resolve("decided").resolve(voter), folder.nodeFolder(voter));
            }
        }

        LocalCluster.open(folder.root()).settleFolders();

        assertVotersHave("new");
    }

    @Test
    void aFolderOnADiskOfItsOwnStaysThere() throws IOException {
        Path link = folder.nodeFolder("store-1-2");
        Path disk = Files.move(link, scratch.resolve("disk"));
        Files.createSymbolicLink(link, disk);
        Files.writeString(disk.resolve("later-log"), "old");

        prepare().decide();
        LocalCluster.open(folder.root()).settleFolders();

        assertVotersHave("new");
        assertThat(FileTrees.files(link)).containsExactly(link.resolve("log"));
        assertThat(folder.setAside("store-1-2").orElseThrow().resolve("log")).hasContent("new");
        assertThat(link).isSymbolicLink();
        assertThat(disk).isEmptyDirectory();
    }

    @Test
    void aNodeThatLeftUnseenIsSetAsideEvenIfItsNameIsBack() throws IOException {
        Membership later = config.membership()
                .apply(Membership.Change.removing(List.of("gateway-1", "worker-2")))
                .apply(Membership.Change.joining(List.of(config.node("worker-2"))));

        folder.saveMembership(later);

        assertThat(folder.nodeFolder("gateway-1")).doesNotExist();
        assertThat(folder.nodeFolder("worker-2")).doesNotExist();
        assertThat(folder.root()).isDirectoryContaining("glob:**/worker-2.left-*");
        assertThat(folder.nodeFolder("worker-1")).exists();
        assertThat(folder.urlFile()).content().contains(":6545/");
    }

    @Test
    void nodesFoldersWithNoClusterFileAreNotTakenForANewCluster() throws IOException {
        Files.delete(folder.configFile());

        assertThatThrownBy(() -> folder.found(config)).hasMessageContaining("cluster.json is missing");
    }

    @Test
    void whatInitAndCertificateMakeIsSynced() throws IOException {
        Path made = scratch.resolve("made");
        Path events = scratch.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            run("init", "--machines", "127.0.0.[1-3]", "--dir", made + "/cluster");
            run("certificate", "127.0.0.1", "--out", made + "/tls");
            recording.dump(events);
        }

        try (Stream<Path> paths = Files.walk(made)) {
            assertThat(RecordingFile.readAllEvents(events))
                    .map(event -> Path.of(event.getString("path")))
                    .contains(scratch, made.resolve("tls/ca.key"), made.resolve("cluster/url"))
                    .containsAll(paths.toList());
        }
    }

    private static void run(String... arguments) {
        assertThat(RootCommand.commandLine()
                        .setOut(new PrintWriter(new StringWriter()))
                        .execute(arguments))
                .isZero();
    }

    private FolderSwitch prepare() throws IOException {
        FolderSwitch change = new FolderSwitch(folder);
        change.prepare(
                VOTERS,
                (_, draft) -> Files.writeString(Files.createDirectory(draft).resolve("log"), "new"));
        return change;
    }

    private void assertVotersHave(String text) {
        VOTERS.forEach(
                voter -> assertThat(folder.nodeFolder(voter).resolve("log")).hasContent(text));
        assertThat(folder.root().resolve("restoring")).doesNotExist();
    }
}
