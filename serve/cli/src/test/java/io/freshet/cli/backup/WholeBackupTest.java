package io.freshet.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.Catalog;
import io.freshet.cli.CommandException;
import io.freshet.cli.backup.BackupFolder.Manifest;
import io.freshet.cli.cluster.Layout;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.core.Frontier;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.real.FileTrees;
import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a restore makes of a backup that is not as it was written. */
class WholeBackupTest {
    private final ClusterConfig config = ClusterConfig.of(new Layout(List.of("a"), 2, 2, 2, 6543).nodes());

    @TempDir
    private Path scratch;

    private BackupFolder backup;
    private LocalCluster cluster;

    @BeforeEach
    void write() throws IOException {
        backup = backup("monday", 1);
        Path dir = Files.createDirectory(scratch.resolve("cluster"));
        config.save(dir.resolve(ClusterConfig.FILE_NAME));
        for (String voter : config.names(Role.STORE)) {
            Files.writeString(Files.createDirectory(dir.resolve(voter)).resolve("log"), "live");
        }
        cluster = LocalCluster.open(dir);
    }

    @Test
    void twoBackupsNeverShareAFolder() throws IOException {
        BackupFolder to = new BackupFolder(scratch.resolve("nightly/tuesday"));
        try (UnfinishedMark first = to.claim()) {
            config.save(to.root().resolve(BackupFiles.CONFIG));
            to.finish(manifest(1), _ -> {});
            Object inode = Files.getAttribute(to.root().resolve("unfinished-backup"), "unix:ino");
            assertThat(Files.readString(Path.of("/proc/locks"))).contains(":" + inode + " ");

            assertThatThrownBy(to::claim).isInstanceOf(CommandException.class).hasMessageEndingWith("exists already");
            first.finish();
        }

        assertThatThrownBy(to::claim).isInstanceOf(CommandException.class).hasMessageEndingWith("exists already");
        assertThat(to.root().resolve(BackupFiles.CONFIG)).exists();
    }

    /** Within one JVM, that exception is how the lock refuses. */
    @Test
    void aBackupThatIsBeingWrittenKeepsItsFolder() throws IOException {
        BackupFolder to = new BackupFolder(scratch.resolve("tuesday"));
        try (UnfinishedMark _ = to.claim()) {
            config.save(to.root().resolve(BackupFiles.CONFIG));

            assertThatThrownBy(to::claim).isInstanceOf(OverlappingFileLockException.class);
            assertThat(to.root().resolve(BackupFiles.CONFIG)).exists();
        }
    }

    @Test
    void aCopyOfARestoresFileTakesNoBackupUntilAGatewayRuns() throws IOException {
        LocalCluster copy = LocalCluster.create(
                scratch.resolve("copy"), config.withSetting(ClusterSetting.HISTORY_BASE.name(), 1000));

        assertThatThrownBy(() -> Backup.requireRestored(copy, Set.of("a-1"))).hasMessageContaining("not finished");
        Backup.requireRestored(copy, Set.of("a-1", "gateway-2"));
    }

    @Test
    void aBackupDeletesNothingThatItDidNotWrite() throws IOException {
        BackupFolder to = new BackupFolder(scratch.resolve("all"));
        Path other = to.root().resolve("tuesday");
        try (UnfinishedMark mark = to.claim()) {
            config.save(to.root().resolve(BackupFiles.CONFIG));
            Files.createDirectory(other);
            assertThatThrownBy(to::checkFree).hasMessageEndingWith("exists already");

            mark.discard();
        }

        assertThat(to.root().toFile().list()).containsExactly("tuesday");
    }

    @Test
    void anInterruptedBackupIsBegunAfresh() throws IOException {
        BackupFolder to = new BackupFolder(scratch.resolve("tuesday"));
        try (UnfinishedMark _ = to.claim()) {
            config.save(to.root().resolve(BackupFiles.CONFIG));
        }

        try (UnfinishedMark again = to.claim()) {
            again.finish();
        }

        assertThat(to.root()).isEmptyDirectory();
    }

    @Test
    void aWholeBackupReplacesEveryVoter() throws IOException {
        Files.writeString(backup.root().resolve("notes.txt"), "not ours");

        StoreRestore.run(cluster, backup, _ -> {});

        assertThat(logs()).hasSize(6).containsOnly("monday");
    }

    @Test
    void anyFileThatIsChangedCutShortOrMissingIsRefusedBeforeAnythingIsReplaced() throws IOException {
        for (Path file : FileTrees.files(backup.root())) {
            byte[] whole = Files.readAllBytes(file);
            byte[] flipped = whole.clone();
            flipped[whole.length / 2] ^= 1;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, whole.length / 2))) {
                Files.write(file, damaged);
                assertRefused(file);
            }
            Files.delete(file);
            assertRefused(file);
            Files.write(file, whole);
        }
    }

    @Test
    void soundFilesOfAnotherBackupAreRefused() throws IOException {
        BackupFolder other = backup("tuesday", 2);
        for (String name : List.of("manifest.gz", "store-2/log", Checksums.FILE_NAME)) {
            Path file = backup.root().resolve(name);
            byte[] own = Files.readAllBytes(file);
            Files.copy(other.root().resolve(name), file, StandardCopyOption.REPLACE_EXISTING);
            assertRefused(file);
            Files.write(file, own);
        }
        assertRefused(Files.writeString(backup.shardFolder(2).resolve("later-log"), "tuesday"));
    }

    @Test
    void aShardThatTheBackupWasMadeWithoutStartsEmpty() throws IOException {
        Files.delete(backup.root().resolve(Checksums.FILE_NAME));
        FileTrees.delete(backup.shardFolder(2));
        backup.finish(manifest(1), _ -> {});

        StoreRestore.run(cluster, backup, _ -> {});

        assertThat(cluster.folder().nodeFolder("store-1-3").resolve("log")).hasContent("monday");
        assertThat(cluster.folder().nodeFolder("store-2-3").toFile().list()).containsExactly("restored");
    }

    private void assertRefused(Path damaged) throws IOException {
        assertThatThrownBy(
                        () -> {
                            WholeBackup.open(backup).verifyRows();
                            StoreRestore.run(cluster, backup, _ -> {});
                        },
                        "with a bad %s",
                        damaged)
                .isInstanceOfAny(CommandException.class, IOException.class);
        assertThat(logs()).containsOnly("live");
    }

    private List<String> logs() throws IOException {
        List<String> logs = new ArrayList<>();
        for (String voter : config.names(Role.STORE)) {
            logs.add(Files.readString(cluster.folder().nodeFolder(voter).resolve("log")));
        }
        return logs;
    }

    private BackupFolder backup(String name, long position) throws IOException {
        BackupFolder made = new BackupFolder(Files.createDirectory(scratch.resolve(name)));
        config.save(made.root().resolve(BackupFiles.CONFIG));
        new RecordFile<>(made.create(BackupFiles.rowsOf("a")), SavedRows.class).close();
        for (int shard : List.of(1, 2)) {
            Files.writeString(Files.createDirectory(made.shardFolder(shard)).resolve("log"), name);
        }
        made.finish(manifest(position), _ -> {});
        return made;
    }

    private static Manifest manifest(long position) {
        return new Manifest(Catalog.empty(List.of("a")).snapshot(), Frontier.parse("a:" + position), position);
    }
}
