package io.freshet.cli.backup;

import io.freshet.capture.log.ImageClient;
import io.freshet.capture.log.SavedLog;
import io.freshet.catalog.Catalog;
import io.freshet.catalog.DeclaredTables;
import io.freshet.catalog.SourceDef;
import io.freshet.cli.CommandException;
import io.freshet.cli.backup.BackupFolder.Manifest;
import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.runtime.Env;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/**
 * The rows of the sources with declared tables, which their topics may have lost. Each comes with the offsets that it goes on from, so it
 * need not be of the backup's moment. But it must be of the backup's catalog, whose rules and rollups say where rows have gone.
 */
final class SavedLogs implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final Env env;
    private final Map<String, Image> images = new LinkedHashMap<>();

    /** The leader keeps it until the client has read it all. */
    private record Image(ImageClient client, CompletableFuture<SavedLog> first) {}

    SavedLogs(Env env) {
        this.env = env;
    }

    static List<SourceDef> sourcesIn(Manifest manifest) {
        return sourcesIn(Catalog.of(manifest.catalog()));
    }

    private static List<SourceDef> sourcesIn(Catalog catalog) {
        return catalog.followed().stream()
                .filter(source -> DeclaredTables.areAmong(catalog, List.of(source.name())))
                .toList();
    }

    /** Has each source take its image. They are of this catalog only if it still stands afterwards. */
    void take(Catalog catalog) {
        close();
        for (SourceDef source : sourcesIn(catalog)) {
            ImageClient client = connect(env, source);
            images.put(source.name(), new Image(client, client.save()));
        }
        images.forEach((source, image) -> await(image.first(), "the backup of " + source));
    }

    List<String> sources() {
        return List.copyOf(images.keySet());
    }

    /** Writes the source's image, and gives its number of rows. */
    long save(String source, BackupFiles backup) throws IOException {
        Image image = Check.notNull(images.get(source), "the image");
        long rows = 0;
        try (ImageClient client = image.client();
                RecordFile<SavedLog> file =
                        new RecordFile<>(backup.create(BackupFiles.rowsOf(source)), SavedLog.class)) {
            for (SavedLog piece = image.first().join(); ; piece = await(client.save(), "the backup of " + source)) {
                file.append(piece);
                rows += rowsIn(piece);
                if (piece instanceof SavedLog.End) {
                    return rows;
                }
            }
        }
    }

    @Override
    public void close() {
        images.values().forEach(image -> image.client().close());
        images.clear();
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
