package io.freshet.cli.backup;

import static io.freshet.cli.CommandException.require;

import io.freshet.capture.log.SavedLog;
import io.freshet.catalog.SourceDef;
import io.freshet.cli.backup.BackupFolder.Manifest;
import io.freshet.core.Versions;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.real.FileTrees;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a finished backup. Each part is verified before it is used, so damage to one doesn't cost the others. */
final class WholeBackup {
    /** The first version of a backup's files that comes with {@link Checksums}. */
    private static final int FIRST_WITH_CHECKSUMS = 3;

    private final BackupFiles files;
    private final Manifest manifest;
    private final int version;
    private final @Nullable Checksums checksums;
    private final ClusterConfig config;

    /** With null, it is of a release that wrote no checksums. */
    WholeBackup(BackupFiles files, @Nullable Checksums checksums) throws IOException {
        this.files = files;
        this.checksums = checksums;
        config = ClusterConfig.parse(verified(BackupFiles.CONFIG), files.describe(BackupFiles.CONFIG));
        require(
                config.spokenVersion() <= Versions.OF_THIS_BUILD.newest(),
                files + " was taken at cluster version " + config.spokenVersion()
                        + ", and this build speaks only " + Versions.OF_THIS_BUILD
                        + ": restore it with a later release");
        List<Manifest> only = new ArrayList<>();
        version = BackupFolder.readManifest(
                verified(BackupFiles.MANIFEST), files.describe(BackupFiles.MANIFEST), only::add);
        manifest = only.getFirst();
    }

    static WholeBackup open(BackupFiles files) throws IOException {
        String unfinished = files + " holds no finished backup";
        require(files.has(BackupFiles.MANIFEST), unfinished);
        WholeBackup backup = new WholeBackup(files, files.has(Checksums.FILE_NAME) ? Checksums.read(files) : null);
        require(
                backup.checksums != null || backup.version < FIRST_WITH_CHECKSUMS,
                unfinished + ": it lacks " + Checksums.FILE_NAME);
        return backup;
    }

    Manifest manifest() {
        return manifest;
    }

    ClusterConfig config() {
        return config;
    }

    /** Reads every source's rows to the end, and counts them. */
    long verifyRows() throws IOException {
        return verifyRows(true);
    }

    /** The same without the pieces, which their writer has read back. Their lists are read. */
    long verifyAllButPieces() throws IOException {
        return verifyRows(false);
    }

    private long verifyRows(boolean withPieces) throws IOException {
        AtomicLong rows = new AtomicLong();
        Consumer<SavedRows> count = chunk -> rows.addAndGet(chunk.rows().size());
        List<SideBySide.Task> tasks = new ArrayList<>();
        for (String source : config.sources()) {
            tasks.add(() -> {
                List<Piece> pieces = readOwnFile(source, count);
                try (SideBySide reading = SideBySide.forPieces()) {
                    for (Piece piece : withPieces ? pieces : List.<Piece>of()) {
                        reading.start(() -> piece.read(files, count));
                    }
                    reading.await();
                }
            });
        }
        for (SourceDef source : SavedLogs.sourcesIn(manifest)) {
            tasks.add(() -> readLog(source.name(), piece -> rows.addAndGet(SavedLogs.rowsIn(piece))));
        }
        SideBySide.run(tasks);
        return rows.get();
    }

    void readLog(String source, Consumer<SavedLog> consumer) throws IOException {
        read(source, version, (in, name) -> RecordFile.read(in, name, SavedLog.class, consumer));
    }

    void readRows(String source, Consumer<SavedRows> consumer) throws IOException {
        for (Piece piece : readOwnFile(source, consumer)) {
            piece.read(files, consumer);
        }
    }

    /** Hands over the rows that the source's file has itself, and gives the pieces that it lists. */
    private List<Piece> readOwnFile(String source, Consumer<SavedRows> consumer) throws IOException {
        List<Piece> pieces = new ArrayList<>();
        if (checksums != null && checksums.hashes().containsKey(Piece.nameOf(source, 1))) {
            Consumer<String> listed = hash -> pieces.add(new Piece(Piece.nameOf(source, pieces.size() + 1), hash));
            read(source, Piece.LIST_VERSION, (in, name) -> RecordFile.read(in, name, String.class, listed));
            for (Piece piece : pieces) {
                checksums.verify(piece.name(), piece.hash());
            }
        } else {
            read(source, version, (in, name) -> RecordFile.read(in, name, SavedRows.class, consumer));
        }
        return pieces;
    }

    /**
     * Makes a verified copy of a shard's folder. It makes none if the backup has none, or has no checksums
     * to tell whether its own is sound.
     */
    void copyShard(int shard, Path to) throws IOException {
        if (!(files instanceof BackupFolder folder)) {
            return;
        }
        Path saved = folder.shardFolder(shard);
        String name = folder.nameOf(saved);
        if (checksums != null && checksums.lists(name)) {
            require(Files.exists(saved), folder.root() + " lacks " + name);
            FileTrees.copy(saved, to);
            checksums.verify(name, to);
        }
    }

    /** Reads a file of records to its end, and gives its version. */
    private interface Reading {
        int from(InputStream in, String name) throws IOException;
    }

    private void read(String source, int expected, Reading reading) throws IOException {
        String name = BackupFiles.rowsOf(source);
        try (DigestInputStream in = new DigestInputStream(files.open(name), Checksums.newDigest())) {
            int found = reading.from(in, files.describe(name));
            verify(name, in);
            require(found == expected, files.describe(name) + " belongs to another backup");
        }
    }

    private byte[] verified(String name) throws IOException {
        try (DigestInputStream in = new DigestInputStream(files.open(name), Checksums.newDigest())) {
            byte[] bytes = in.readAllBytes();
            verify(name, in);
            return bytes;
        }
    }

    private void verify(String name, DigestInputStream read) {
        if (checksums != null) {
            checksums.verify(name, Checksums.hex(read.getMessageDigest()));
        }
    }
}
