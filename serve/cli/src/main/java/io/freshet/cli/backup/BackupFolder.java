package io.freshet.cli.backup;

import io.freshet.catalog.Catalog;
import io.freshet.cli.CommandException;
import io.freshet.core.Frontier;
import io.freshet.migrate.EarlierManifest;
import io.freshet.plan.TableDef;
import io.freshet.runtime.real.Durably;
import io.freshet.runtime.real.FileTrees;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** A backup in a local folder. Only such a one has copies of shards. */
public final class BackupFolder extends BackupFiles {
    /** The names that a backup writes. */
    private static final Pattern OWN =
            Pattern.compile("store-\\d+|.+\\.rows(\\.gz|-\\d+)|manifest\\.gz|cluster-at-backup\\.json|SHA256SUMS");

    private final Path root;

    /** The catalog, and the moment at which the tables were read. */
    record Manifest(Catalog.Snapshot catalog, Frontier frontier, long timeMicros) {
        List<TableDef> tablesOf(String source) {
            return Catalog.of(catalog).tablesOf(source);
        }
    }

    public BackupFolder(Path root) {
        this.root = root;
    }

    Path root() {
        return root;
    }

    /** Reads a manifest of any release, and gives its file's version. */
    static int readManifest(byte[] file, String name, Consumer<Manifest> reader) throws IOException {
        return RecordFile.versionOf(new ByteArrayInputStream(file), name) > 3
                ? RecordFile.read(new ByteArrayInputStream(file), name, Manifest.class, reader)
                : RecordFile.read(
                        new ByteArrayInputStream(file),
                        name,
                        EarlierManifest.class,
                        old -> reader.accept(new Manifest(old.converted(), old.frontier(), old.timeMicros())));
    }

    /** Refuses a folder that is there, unless an interrupted backup has left it, and all that is in it. */
    void checkFree() throws IOException {
        if (Files.exists(root)
                && (!Files.exists(markFile())
                        || Files.exists(root.resolve(Checksums.FILE_NAME))
                        || !entries().stream().allMatch(BackupFolder::isOwn))) {
            throw taken();
        }
    }

    /** All but the mark. Opening that would give up its lock. */
    private List<Path> entries() throws IOException {
        return UnfinishedMark.beside(markFile());
    }

    private static boolean isOwn(Path entry) {
        return OWN.matcher(entry.getFileName().toString()).matches();
    }

    /** Makes the folder, or empties what an interrupted backup has left. Only one backup at a time has it. */
    UnfinishedMark claim() throws IOException {
        checkFree();
        Durably.createFolder(root.toAbsolutePath().resolveSibling(""));
        Durably.createFolder(root, Durably.PRIVATE_FOLDER);
        UnfinishedMark mark = UnfinishedMark.claim(
                markFile(),
                OWN::asMatchPredicate,
                root + " exists already, and another backup is writing to it",
                this::taken);
        try {
            checkFree();
            mark.clear();
            return mark;
        } catch (IOException | RuntimeException e) {
            mark.close();
            throw e;
        }
    }

    private CommandException taken() {
        return new CommandException(root + " exists already");
    }

    private Path markFile() {
        return root.resolve("unfinished-backup");
    }

    Path shardFolder(int shard) {
        return root.resolve("store-" + shard);
    }

    @Override
    OutputStream create(String name) throws IOException {
        return Files.newOutputStream(root.resolve(name));
    }

    @Override
    InputStream open(String name) throws IOException {
        return Files.newInputStream(root.resolve(name));
    }

    @Override
    boolean has(String name) {
        return Files.exists(root.resolve(name));
    }

    @Override
    SequencedMap<String, String> settle() throws IOException {
        SequencedMap<String, String> hashes = new LinkedHashMap<>();
        for (Path entry : entries()) {
            FileTrees.sync(entry);
            for (Path file : FileTrees.files(entry)) {
                hashes.put(nameOf(file), Checksums.hashOf(file));
            }
        }
        return hashes;
    }

    @Override
    void publish(byte[] checksums) throws IOException {
        Durably.writePrivately(root.resolve(Checksums.FILE_NAME), checksums);
    }

    @Override
    public String toString() {
        return root.toString();
    }

    String nameOf(Path file) {
        return root.relativize(file).toString();
    }
}
