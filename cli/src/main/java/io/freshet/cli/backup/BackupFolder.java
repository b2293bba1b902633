package io.freshet.cli.backup;

import static io.freshet.cli.CommandException.require;

import io.freshet.core.Frontier;
import io.freshet.plan.Catalog;
import io.freshet.plan.TableDef;
import io.freshet.runtime.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Where things are in a backup. The manifest is written last, so a backup that has one is whole. */
record BackupFolder(Path root) {
    /** The catalog, and the moment at which the tables were read. */
    record Manifest(Catalog.Snapshot catalog, Frontier frontier, long timeMicros) {
        List<TableDef> tablesOf(String source) {
            return catalog.tables().stream()
                    .filter(table -> table.source().equals(source))
                    .toList();
        }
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

    ClusterConfig config() throws IOException {
        require(Files.exists(manifestFile()), root + " holds no finished backup");
        return ClusterConfig.load(configFile());
    }

    Manifest manifest() throws IOException {
        List<Manifest> only = new ArrayList<>();
        RecordFile.read(manifestFile(), Manifest.class, only::add);
        return only.getFirst();
    }
}
