package io.freshet.cli.backup;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.CommandException;
import io.freshet.cli.backup.BackupFolder.Manifest;
import io.freshet.cli.cluster.Layout;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.status.Admin;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.TableDef;
import io.freshet.postgres.server.Urls;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.real.FileTrees;
import io.freshet.source.Operation;
import io.freshet.source.SourceReader.TableRows;
import io.freshet.source.SourceWriter;
import io.freshet.source.TransactionResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Starts a new cluster with the tables and views of a backup. Whatever was committed after the backup is not in it. */
public final class NewHistory {

    private final BackupFolder backup;
    private final ClusterConfig original;
    private final Manifest manifest;

    public NewHistory(Path from) throws IOException {
        backup = new BackupFolder(from);
        original = backup.config();
        manifest = backup.manifest();
    }

    /** The layout of the cluster that the backup was taken from. */
    public Layout layout() {
        return Layout.of(original);
    }

    /** Makes the cluster in a folder that doesn't exist yet, and leaves it running. If that fails, no folder is left. */
    public LocalCluster start(Path dir, Layout layout) throws IOException {
        require(!Files.exists(dir), dir + " exists already, and a new history needs a new folder");
        for (String source : original.sources()) {
            RecordFile.read(backup.rowsFile(source), TableRows.class, _ -> {});
        }
        ClusterConfig fresh = ClusterConfig.of(layout.nodes());
        ClusterConfig config =
                new ClusterConfig(fresh.version(), fresh.secret(), false, original.settings(), fresh.nodes());
        LocalCluster cluster =
                LocalCluster.create(dir, config.withSetting(ClusterSetting.HISTORY_BASE.name(), freshBase()));
        try (Admin admin = new Admin(cluster.config())) {
            cluster.up();
            for (String source : original.sources()) {
                load(admin.env(), source);
            }
            // The catalog comes last, so that no client sees a table that is half loaded.
            admin.controller().changeCatalog(definitions(cluster.config())).join();
            return cluster;
        } catch (IOException | RuntimeException e) {
            cluster.down();
            FileTrees.delete(dir);
            throw e;
        }
    }

    /**
     * The microseconds since 1970. They count faster than a source commits, so this is beyond every position of the old history, and of any earlier restore.
     */
    private long freshBase() {
        long last = Arrays.stream(manifest.frontier().positions()).max().orElse(0);
        long micros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        require(micros > last && micros > manifest.timeMicros(), "this machine's clock is behind the backup's time");
        return micros;
    }

    private void load(Env env, String source) throws IOException {
        List<TableDef> tables = manifest.tablesOf(source);
        SourceWriter writer = CompletableFuture.supplyAsync(() -> SourceWriter.connect(env, source), env)
                .join();
        RecordFile.read(backup.rowsFile(source), TableRows.class, chunk -> {
            Operation rows = new Operation.Load(tables.get(chunk.table()), chunk.rows());
            CompletableFuture<TransactionResult> result = new CompletableFuture<>();
            env.execute(() -> writer.begin().commit(List.of(rows), result::complete));
            if (result.join() instanceof TransactionResult.Failed failed) {
                throw new CommandException(
                        "loading " + source + " failed: " + failed.error().message());
            }
        });
    }

    private List<CatalogChange> definitions(ClusterConfig config) {
        Catalog catalog = Catalog.of(manifest.catalog());
        List<CatalogChange> changes = new ArrayList<>();
        // A PostgreSQL source has no rows in the backup, and starts with a new snapshot.
        catalog.followed()
                .forEach(
                        source -> changes.add(new CatalogChange.CreateSource(Urls.resealed(source, original, config))));
        catalog.tables().forEach(table -> changes.add(new CatalogChange.CreateTable(table)));
        catalog.withDependencies(catalog.views())
                .forEach(view -> changes.add(new CatalogChange.CreateView(view.afresh())));
        catalog.views()
                .forEach(view ->
                        catalog.indexesOf(view).forEach(index -> changes.add(new CatalogChange.CreateIndex(index))));
        catalog.roles().recreation().forEach(change -> changes.add(new CatalogChange.ChangeRole(change)));
        return changes;
    }
}
