package io.freshet.cli.backup;

import io.freshet.cli.CommandException;
import io.freshet.cli.backup.BackupFolder.Manifest;
import io.freshet.core.KeyRange;
import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import io.freshet.source.Narrowing;
import io.freshet.source.Selection;
import io.freshet.source.SourceReader;
import io.freshet.source.SourceReader.TableRows;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads one key range of a source's tables at a position. It blocks its loop to write, so it needs one of its own. */
final class SourceDump implements SourceReader.Sink<TableRows> {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final Env env;
    private final String source;
    private final PieceWriter writer;
    private final SourceReader.RowStream stream;
    private final CompletableFuture<Long> done = new CompletableFuture<>();
    private long rows;

    private SourceDump(Env env, String source, List<TableDef> tables, KeyRange range, PieceWriter writer) {
        List<Selection.TableColumns> everything = tables.stream()
                .map(table -> Selection.TableColumns.of(
                        table, IntStream.range(0, table.columns().size()).toArray()))
                .toList();
        this.env = env;
        this.source = source;
        this.writer = writer;
        this.stream = SourceReader.connect(env, source).open(new Selection(everything, range), Narrowing.ALL_IN_BULK);
    }

    /** Reads all the source's ranges side by side, and gives the number of rows. The first that fails ends the others. */
    static long run(Env env, String source, Manifest manifest, PieceWriter writer) {
        List<TableDef> tables = manifest.tablesOf(source);
        long position = manifest.frontier().position(source);
        int count = tables.isEmpty() ? 1 : SideBySide.WIDTH;
        List<Env> loops = Stream.generate(() -> env.fork(source)).limit(count).toList();
        try {
            CompletableFuture<Void> failed = new CompletableFuture<>();
            List<CompletableFuture<Long>> ranges = new ArrayList<>();
            for (Env loop : loops) {
                KeyRange range = new KeyRange(ranges.size(), count);
                ranges.add(
                        CompletableFuture.supplyAsync(() -> new SourceDump(loop, source, tables, range, writer), loop)
                                .thenComposeAsync(dump -> dump.read(position), loop));
                var _ = ranges.getLast().whenComplete((_, failure) -> {
                    if (failure != null) {
                        failed.completeExceptionally(failure);
                    }
                });
            }
            CompletableFuture.anyOf(failed, CompletableFuture.allOf(ranges.toArray(CompletableFuture<?>[]::new)))
                    .join();
            return ranges.stream().mapToLong(CompletableFuture::join).sum();
        } finally {
            loops.forEach(Env::close);
        }
    }

    @Override
    public void onChunk(TableRows chunk) {
        try {
            writer.append(new SavedRows(chunk.table(), chunk.rows()));
            rows += chunk.rows().size();
        } catch (IOException | RuntimeException e) {
            fail(Objects.requireNonNullElse(e.getMessage(), e.toString()));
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
