package io.freshet.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.cli.cluster.ClusterFolder;
import io.freshet.cli.cluster.Layout;
import io.freshet.runtime.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnfinishedMarkTest {
    @TempDir
    private Path dir;

    @Test
    void aFolderIsClaimedAgainOnlyUntilItsRestoreHasFinished() throws IOException {
        try (UnfinishedMark _ = UnfinishedMark.claim(dir)) {
            Files.createFile(dir.resolve("rows"));
        }
        try (UnfinishedMark again = UnfinishedMark.claim(dir)) {
            again.finish();
        }

        assertThatThrownBy(() -> UnfinishedMark.claim(dir)).hasMessageContaining("exists already");
    }

    @Test
    void aRestoreThatHadOnlyItsGatewaysLeftToStartSaysSo() throws IOException {
        try (UnfinishedMark mark = UnfinishedMark.claim(dir)) {
            Files.createFile(new ClusterFolder(dir).configFile());
            mark.finish();
        }

        assertThatThrownBy(() -> UnfinishedMark.claim(dir)).hasMessageContaining("run freshet up");
    }

    /** As when the folder is filled between a restore's look at it and its making the mark. */
    @Test
    void aMarkThatCameAfterTheRestGivesNoRight() throws IOException {
        Files.createFile(dir.resolve("rows"));
        Path mark = Files.createFile(new ClusterFolder(dir).unfinishedMark());

        assertThatThrownBy(() -> UnfinishedMark.claim(dir)).hasMessageContaining("exists already");
        assertThat(mark).doesNotExist();
    }

    @Test
    void aRestoreDeletesNothingThatItDidNotWrite() throws IOException {
        try (UnfinishedMark _ = UnfinishedMark.claim(dir)) {
            new ClusterFolder(dir).found(ClusterConfig.of(new Layout(List.of("a"), 2, 2, 2, 6543).nodes()));
            for (String name : List.of("a-1", "logs", "backup-2")) {
                Files.createDirectory(dir.resolve(name));
            }
        }
        try (UnfinishedMark again = UnfinishedMark.claim(dir)) {
            again.discard();
        }

        assertThat(dir.toFile().list()).containsExactly("backup-2");
    }

    @Test
    void otherProcessesSeeTheLock() throws IOException {
        try (UnfinishedMark _ = UnfinishedMark.claim(dir)) {
            Object inode = Files.getAttribute(new ClusterFolder(dir).unfinishedMark(), "unix:ino");

            assertThat(Files.readString(Path.of("/proc/locks"))).contains(":" + inode + " ");
        }
    }
}
