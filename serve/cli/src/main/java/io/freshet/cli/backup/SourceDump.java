package io.freshet.cli.backup;

import io.freshet.cli.CommandException;
import io.freshet.core.KeyRange;
import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import io.freshet.source.Selection;
import io.freshet.source.SourceReader;
import io.freshet.source.SourceReader.TableRows;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Reads one source's tables at a position into a file. It blocks its loop to write, so it needs one of its own. */
final class SourceDump implements SourceReader.Sink<TableRows> {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final Env env;
    private final String source;
    private final RecordFile<SavedRows> file;
    private final SourceReader.RowStream stream;
    private final CompletableFuture<Long> done = new CompletableFuture<>();
    private long rows;

    private SourceDump(Env env, String source, List<TableDef> tables, RecordFile<SavedRows> file) {
        List<Selection.TableColumns> everything = tables.stream()
                .map(table -> Selection.TableColumns.of(
                        table, IntStream.range(0, table.columns().size()).toArray()))
                .toList();
        this.env = env;
        this.source = source;
        this.file = file;
        this.stream = SourceReader.connect(env, source).open(new Selection(everything, new KeyRange(0, 1)));
    }

    /** Gives the number of rows. */
    static CompletableFuture<Long> start(
            Env env, String source, List<TableDef> tables, long position, RecordFile<SavedRows> file) {
        return CompletableFuture.supplyAsync(() -> new SourceDump(env, source, tables, file), env)
                .thenComposeAsync(dump -> dump.read(position), env);
    }

    @Override
    public void onChunk(TableRows chunk) {
        try {
            file.append(new SavedRows(chunk.table(), chunk.rows()));
            rows += chunk.rows().size();
        } catch (IOException e) {
            fail(e.toString());
        }
    }

    @Override
    public void onComplete() {
        done.complete(rows);
    }

    @Override
    public void onNotKept() {
        fail("its replicas no longer keep the moment that the backup began at");
    }

    private CompletableFuture<Long> read(long position) {
        stream.snapshot(position, this);
        requireProgress();
        return done;
    }

    private void requireProgress() {
        long before = rows;
        env.schedule(PATIENCE, () -> {
            if (rows == before) {
                fail("it has waited " + PATIENCE.toSeconds() + " s for " + stream.waitingFor());
            } else {
                requireProgress();
            }
        });
    }

    private void fail(String reason) {
        stream.close();
        done.completeExceptionally(new CommandException("the backup of " + source + " failed: " + reason));
    }
}
