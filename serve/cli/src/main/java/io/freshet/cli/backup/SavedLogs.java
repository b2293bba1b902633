package io.freshet.cli.backup;

import io.freshet.capture.log.ImageClient;
import io.freshet.capture.log.SavedLog;
import io.freshet.catalog.Catalog;
import io.freshet.catalog.DeclaredTables;
import io.freshet.catalog.SourceDef;
import io.freshet.cli.CommandException;
import io.freshet.cli.backup.BackupFolder.Manifest;
import io.freshet.core.SqlException;
import io.freshet.runtime.Env;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/**
 * The rows of the sources with declared tables, which their topics may have lost. Each comes with the offsets that it goes on from, so it
 * need not be of the backup's moment.
 */
final class SavedLogs {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private SavedLogs() {}

    static List<SourceDef> sourcesIn(Manifest manifest) {
        Catalog catalog = Catalog.of(manifest.catalog());
        return catalog.followed().stream()
                .filter(source -> DeclaredTables.areAmong(catalog, List.of(source.name())))
                .toList();
    }

    /** Gives the number of rows. */
    static long save(Env env, SourceDef source, BackupFiles backup) throws IOException {
        long rows = 0;
        try (ImageClient client = connect(env, source);
                RecordFile<SavedLog> file =
                        new RecordFile<>(backup.create(BackupFiles.rowsOf(source.name())), SavedLog.class)) {
            SavedLog piece;
            do {
                piece = await(client.save(), "the backup of " + source.name());
                file.append(piece);
                rows += rowsIn(piece);
            } while (!(piece instanceof SavedLog.End));
        }
        return rows;
    }

    static void load(Env env, SourceDef source, WholeBackup backup) throws IOException {
        try (ImageClient client = connect(env, source)) {
            backup.readLog(source.name(), piece -> await(client.load(piece), "loading " + source.name()));
        }
    }

    static long rowsIn(SavedLog piece) {
        return piece instanceof SavedLog.Stored stored ? stored.rows() : 0;
    }

    private static ImageClient connect(Env env, SourceDef source) {
        return CompletableFuture.supplyAsync(() -> new ImageClient(env, source), env)
                .join();
    }

    private static <T> T await(CompletableFuture<T> answer, String what) {
        try {
            return answer.orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS).join();
        } catch (CompletionException e) {
            throw new CommandException(what + " failed: "
                    + (e.getCause() instanceof SqlException refusal
                            ? refusal.getMessage()
                            : "its capture nodes don't answer"));
        }
    }
}
