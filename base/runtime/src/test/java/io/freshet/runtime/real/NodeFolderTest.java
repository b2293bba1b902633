package io.freshet.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.Versions;
import io.freshet.core.storage.DiskMap;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.CurrentConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.config.SpokenVersion;
import io.freshet.runtime.disk.Inheritance;
import io.freshet.servers.ReservedPorts;
import io.freshet.testkit.BuildFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeFolderTest {
    private final Path scratch = BuildFolders.next();

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void eachPartOfAnEarlierReleasesFolderIsPendingUntilItIsSettled(int format) throws IOException {
        Files.createFile(scratch.resolve("format-" + format));
        FolderDisk disk = new FolderDisk(scratch);
        FolderFormat.check(scratch, Role.SOURCE);
        Inheritance.settle(disk, "first");
        FolderFormat.check(scratch, Role.SOURCE);

        assertThat(disk.list(""))
                .contains("format-" + Versions.OF_THIS_BUILD.oldest())
                .doesNotContain("format-" + format);
        assertThat(Inheritance.isPending(disk, "first")).isFalse();
        assertThat(Inheritance.isPending(disk, "second")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "SOURCE, format-4, format-7",
        "CONTROLLER, format-4, format-7-from-4",
        "CONTROLLER, format-5, format-7",
        "CONTROLLER, format-5-from-3, format-7-from-3"
    })
    void aFolderOfFormat4Or5IsConvertedWithNothingToRebuildAndRaisesNoVersion(Role role, String found, String stamp)
            throws IOException {
        Files.createFile(scratch.resolve(found));
        FolderDisk disk = new FolderDisk(scratch);
        FolderFormat.check(scratch, role);
        FolderFormat.check(scratch, role);

        assertThat(disk.list("")).containsExactly(stamp);
        assertThat(Inheritance.isPending(disk, "first")).isFalse();
    }

    @Test
    void aFolderIsStampedAtTheRaiseAndThenRefusedByTheEarlierBuild() throws IOException {
        int now = Versions.OF_THIS_BUILD.newest();
        ClusterConfig file = ClusterConfig.of(List.of(NodeSpec.worker(1, "127.0.0.1", 1)));
        SpokenVersion later = new CurrentConfig(file, new Versions(now, now + 1), _ -> {}).version();
        FolderDisk disk = new FolderDisk(scratch);
        FolderFormat.check(scratch, Role.SOURCE);
        FolderFormat.follow(disk, later);
        FolderFormat.check(scratch, Role.SOURCE);

        later.hear(now + 1);

        assertThatThrownBy(() -> FolderFormat.check(scratch, Role.SOURCE))
                .hasMessageContaining("holds data of format " + (now + 1));
        assertThat(disk.list("")).containsExactly("format-" + (now + 1));
    }

    @Test
    void aNewFolderInheritsNothing() throws IOException {
        FolderFormat.check(scratch, Role.SOURCE);
        FolderFormat.check(scratch, Role.SOURCE);
        assertThat(Inheritance.isPending(new FolderDisk(scratch), "first")).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"missing, rwx------", "rwxr-xr-x, rwx------", "rwxr-x---, rwxr-x---"})
    void otherUsersCannotEnterANodesFolder(String before, String after) throws IOException {
        Path folder = scratch.resolve("node");
        if (!before.equals("missing")) {
            Files.setPosixFilePermissions(Files.createDirectory(folder), PosixFilePermissions.fromString(before));
        }
        ClusterConfig config = ClusterConfig.of(List.of(NodeSpec.worker(1, "127.0.0.1", ReservedPorts.next())));
        NodeProcess.start(config, "worker-1", folder, _ -> () -> new NodeStatus(true, false, 0, ""), _ -> {})
                .close();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder)))
                .isEqualTo(after);
    }

    @Test
    void newFilesAndFoldersAreSyncedThemselvesEvenIfEmpty() throws IOException {
        Path root = Files.createDirectory(scratch.resolve("node"));
        FolderDisk disk = new FolderDisk(root);
        Path events = scratch.resolve("syncs.jfr");
        List<DiskMap.SavedFile> saved;
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            disk.open("outer/inner/empty").close();
            saved = disk.saveMap(disk.newMap(), "maps/1.");
            recording.dump(events);
        }
        List<String> synced = RecordingFile.readAllEvents(events).stream()
                .map(event -> root.relativize(Path.of(event.getString("path"))).toString())
                .toList();

        assertThat(saved).isNotEmpty();
        assertThat(synced)
                .contains("", "outer", "outer/inner", "outer/inner/empty", "maps")
                .containsAll(saved.stream().map(file -> "maps/1." + file.name()).toList());
    }
}
