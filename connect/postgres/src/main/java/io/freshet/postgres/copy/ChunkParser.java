package io.freshet.postgres.copy;

import io.freshet.connect.api.Chunk;
import io.freshet.connect.api.ChunkRows;
import io.freshet.postgres.decode.EditEncoder;
import io.freshet.source.log.RowBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Parses one chunk's lines in batches, on other threads, so that its session reads as fast as the server sends. */
final class ChunkParser {
    private static final int MOST_BATCH_BYTES = 512 << 10;
    private static final int LEAST_BATCHES = 16;
    private static final int MOST_PENDING = 2;

    private final Chunk chunk;
    private final Executor executor;
    private final int batchBytes;
    private final List<RowBlock> blocks = new ArrayList<>();
    private final Deque<CompletableFuture<List<RowBlock>>> pending = new ArrayDeque<>();
    private List<byte[]> lines = new ArrayList<>();
    private int lineBytes;
    private long parsedBytes;
    private boolean tooBig;

    ChunkParser(Chunk chunk, Executor executor) {
        this.chunk = chunk;
        this.executor = executor;
        this.batchBytes = Math.min(MOST_BATCH_BYTES, chunk.mostBytes() / LEAST_BATCHES);
    }

    /** Takes a line, unless the chunk is too big, and says whether it did. */
    boolean add(byte[] line, Supplier<EditEncoder> encoders) {
        tooBig = parsedBytes > chunk.mostBytes();
        if (!tooBig) {
            lines.add(line);
            lineBytes += line.length;
            if (lineBytes >= batchBytes) {
                // Several huge rows at once could fill the heap.
                parse(encoders, executor, line.length > batchBytes ? 0 : MOST_PENDING);
            }
        }
        return !tooBig;
    }

    /** Parses all the lines so far. Later ones may have other encoders. */
    void flush(Supplier<EditEncoder> encoders) {
        parse(encoders, Runnable::run, 0);
    }

    /** Whether it has had to leave a line out. */
    boolean isTooBig() {
        return tooBig;
    }

    List<RowBlock> blocks() {
        return blocks;
    }

    private void parse(Supplier<EditEncoder> encoders, Executor where, int mostPending) {
        List<byte[]> batch = lines;
        int bytes = Math.min(lineBytes, batchBytes);
        lines = new ArrayList<>(batch.size());
        lineBytes = 0;
        pending.add(CompletableFuture.supplyAsync(
                () -> {
                    EditEncoder encoder = encoders.get();
                    ChunkRows rows = new ChunkRows(chunk.part(), bytes);
                    batch.forEach(line -> encoder.addLine(line, rows));
                    return rows.finish();
                },
                where));
        while (pending.size() > mostPending) {
            List<RowBlock> parsed = pending.remove().join();
            blocks.addAll(parsed);
            parsedBytes += RowBlock.plainBytesOf(parsed);
        }
    }
}
