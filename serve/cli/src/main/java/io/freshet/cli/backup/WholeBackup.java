package io.freshet.cli.backup;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.backup.BackupFolder.Manifest;
import io.freshet.connect.capture.log.SavedLog;
import io.freshet.core.Versions;
import io.freshet.plan.SourceDef;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.real.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a finished backup. Each part is verified before it is used, so damage to one doesn't cost the others. */
final class WholeBackup {
    /** The first version of a backup's files that comes with {@link Checksums}. */
    private static final int FIRST_WITH_CHECKSUMS = 3;

    private final BackupFolder folder;
    private final Manifest manifest;
    private final int version;
    private final @Nullable Checksums checksums;
    private final ClusterConfig config;

    private WholeBackup(BackupFolder folder) throws IOException {
        this.folder = folder;
        String unfinished = folder.root() + " holds no finished backup";
        require(Files.exists(folder.manifestFile()), unfinished);

        boolean hasChecksums = Files.exists(folder.root().resolve(Checksums.FILE_NAME));

        checksums = hasChecksums ? Checksums.read(folder.root()) : null;

        verify(folder.configFile());
        config = ClusterConfig.load(folder.configFile());
        require(
                config.spokenVersion() <= Versions.OF_THIS_BUILD.newest(),
                folder.root() + " was taken at cluster version " + config.spokenVersion()
                        + ", and this build speaks only " + Versions.OF_THIS_BUILD
                        + ": restore it with a later release");
        List<Manifest> only = new ArrayList<>();
        version = folder.readManifest(only::add);
        manifest = only.getFirst();
        require(hasChecksums || version < FIRST_WITH_CHECKSUMS, unfinished + ": it lacks " + Checksums.FILE_NAME);
        verify(folder.manifestFile());
    }

    static WholeBackup open(Path root) throws IOException {
        return new WholeBackup(new BackupFolder(root));
    }

    Manifest manifest() {
        return manifest;
    }

    ClusterConfig config() {
        return config;
    }

    /** Reads every source's rows to the end, and counts them. */
    long verifyRows() throws IOException {
        AtomicLong rows = new AtomicLong();
        for (String source : config.sources()) {
            verify(folder.rowsFile(source));
            readRows(source, chunk -> rows.addAndGet(chunk.rows().size()));
        }
        for (SourceDef source : SavedLogs.sourcesIn(manifest)) {
            verify(folder.rowsFile(source.name()));
            readLog(source.name(), piece -> rows.addAndGet(SavedLogs.rowsIn(piece)));
        }
        return rows.get();
    }

    void readLog(String source, Consumer<SavedLog> consumer) throws IOException {
        Path file = folder.rowsFile(source);
        require(RecordFile.read(file, SavedLog.class, consumer) == version, file + " belongs to another backup");
    }

    void readRows(String source, Consumer<SavedRows> consumer) throws IOException {
        Path file = folder.rowsFile(source);
        require(RecordFile.read(file, SavedRows.class, consumer) == version, file + " belongs to another backup");
    }

    /**
     * Makes a verified copy of a shard's folder. It makes none if the backup has none, or has no checksums
     * to tell whether its own is sound.
     */
    void copyShard(int shard, Path to) throws IOException {
        Path saved = folder.shardFolder(shard);
        String name = folder.nameOf(saved);
        if (checksums != null && checksums.lists(name)) {
            require(Files.exists(saved), folder.root() + " lacks " + name);
            FileTrees.copy(saved, to);
            checksums.verify(name, to);
        }
    }

    private void verify(Path file) throws IOException {
        if (checksums != null) {
            checksums.verify(folder.nameOf(file), file);
        }
    }
}
