package io.freshet.cli.backup;

import io.freshet.cli.CommandException;
import io.freshet.core.Frontier;
import io.freshet.plan.Catalog;
import io.freshet.plan.EarlierCatalog;
import io.freshet.plan.TableDef;
import io.freshet.runtime.real.Durably;
import io.freshet.runtime.real.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Where things are in a backup. */
record BackupFolder(Path root) {
    /** The names that a backup writes. */
    private static final Pattern OWN =
            Pattern.compile("store-\\d+|.+\\.rows\\.gz|manifest\\.gz|cluster-at-backup\\.json|SHA256SUMS");

    /** The catalog, and the moment at which the tables were read. */
    record Manifest(Catalog.Snapshot catalog, Frontier frontier, long timeMicros) {
        List<TableDef> tablesOf(String source) {
            return Catalog.of(catalog).tablesOf(source);
        }
    }

    /** A manifest of the files' versions 1 to 3. */
    private record EarlierManifest(EarlierCatalog catalog, Frontier frontier, long timeMicros) {}

    /** Reads the manifest, of any release, and gives its file's version. */
    int readManifest(Consumer<Manifest> reader) throws IOException {
        return RecordFile.versionOf(manifestFile()) > 3
                ? RecordFile.read(manifestFile(), Manifest.class, reader)
                : RecordFile.read(
                        manifestFile(),
                        EarlierManifest.class,
                        old -> reader.accept(
                                new Manifest(old.catalog.convert(List.of()).snapshot(), old.frontier, old.timeMicros)));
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

    Path configFile() {
        return root.resolve("cluster-at-backup.json");
    }

    Path rowsFile(String source) {
        return root.resolve(source + ".rows.gz");
    }

    Path shardFolder(int shard) {
        return root.resolve("store-" + shard);
    }

    Path manifestFile() {
        return root.resolve("manifest.gz");
    }

    /** Adds the manifest and then the checksums, without which nothing is restored. */
    void finish(Manifest manifest) throws IOException {
        try (RecordFile<Manifest> file = new RecordFile<>(manifestFile(), Manifest.class)) {
            file.append(manifest);
        }
        for (Path entry : entries()) {
            FileTrees.sync(entry);
        }
        Checksums.write(root, nameOf(manifestFile()), markFile());
    }

    String nameOf(Path file) {
        return root.relativize(file).toString();
    }
}
