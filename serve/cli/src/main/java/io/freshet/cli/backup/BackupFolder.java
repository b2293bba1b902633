package io.freshet.cli.backup;

import io.freshet.cli.CommandException;
import io.freshet.core.Frontier;
import io.freshet.plan.Catalog;
import io.freshet.plan.EarlierCatalog;
import io.freshet.plan.TableDef;
import io.freshet.runtime.real.Durably;
import io.freshet.runtime.real.FileTrees;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Where things are in a backup. */
record BackupFolder(Path root) {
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

    /** Of two backups to one folder only one may have it, since the other would delete it when it fails. */
    static BackupFolder create(Path path) throws IOException {
        Durably.createFolder(path.toAbsolutePath().resolveSibling(""));
        try {
            Durably.syncWithName(Files.createDirectory(path, Durably.PRIVATE_FOLDER));
        } catch (FileAlreadyExistsException e) {
            throw new CommandException(path + " exists already");
        }
        return new BackupFolder(path.toRealPath());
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
        FileTrees.sync(root);
        Checksums.write(root, nameOf(manifestFile()));
    }

    String nameOf(Path file) {
        return root.relativize(file).toString();
    }
}
