package io.freshet.dataflow.operator;

import io.freshet.core.Hashing;
import io.freshet.core.KeyRange;
import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Repeats;
import io.freshet.dataflow.batch.Sieve;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Datum;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends each change to the range of its key, or to all. What stays in this range goes the same way, so that it comes back in one chunk with what the others sent. */
public final class ExchangeOperator extends Operator {
    /** Takes rows that are bound for the same operator in a range. */
    @FunctionalInterface
    public interface Post {
        void send(int range, RowBatch rows);
    }

    /** About the most that one exchange holds before it hands rows to the post. */
    private static final int BUFFER_BYTES = 1 << 18;

    /** Buffers that have held more than this are let go once the rows are few again. */
    private static final int KEPT_BYTES = 1 << 15;

    private final int ranges;
    private final int self;
    private final boolean broadcast;
    /** Another key with the same hash is treated as hot on both sides of its join, which is just as right. */
    private final LongSet hotHashes = new LongOpenHashSet();

    private final boolean copiesHot;
    private final Post post;
    private final Sieve sieve;
    private final PackedRows packed;
    private final Layout layout;
    private final RowBatch.Builder[] outgoing;

    /** Present if rows are sent with nothing but their key, as for a count or DISTINCT, and so often repeat. */
    private final @Nullable Repeats repeats;

    private int buffered;
    private boolean hasBigBuffers;

    /** An exchange by these keys or, with none and {@code broadcast}, to every range. */
    public ExchangeOperator(Op.Exchange by, boolean broadcast, Columns columns, KeyRange here, Post post) {
        List<Integer> keys = by.keys();
        int[] sent = IntStream.concat(
                        keys.stream().mapToInt(Integer::intValue),
                        columns.live().stream().filter(column -> !keys.contains(column)))
                .toArray();
        this.ranges = here.count();
        this.self = here.index();
        this.copiesHot = by.copiesHot();
        by.hot().forEach(value -> hotHashes.add(Hashing.hash(Datum.toRow(List.of(value)))));
        this.broadcast = broadcast;
        this.post = post;
        this.sieve = new Sieve(columns.input());
        this.packed = new PackedRows(sent, keys.size());
        this.repeats = sent.length == keys.size() ? new Repeats() : null;
        this.layout = new Layout(columns.width(), sent);
        this.outgoing = new RowBatch.Builder[broadcast ? 1 : ranges];
        Arrays.setAll(outgoing, _ -> RowBatch.builder());
    }

    @Override
    public void accept(Chunk changes) {
        Chunk chunk = sieve.apply(changes);
        packed.pack(chunk);
        long[] diffs = repeats == null ? chunk.diffs() : repeats.merge(packed, chunk);
        for (int row = 0; row < chunk.size(); row++) {
            if (diffs[row] == 0) {
                continue;
            }
            long hash = packed.hashes()[row];
            if (hotHashes.isEmpty() || !hotHashes.contains(hash)) {
                add(KeyRange.indexOf(hash, outgoing.length), diffs[row], row);
            } else if (copiesHot) {
                for (int range = 0; range < ranges; range++) {
                    add(range, diffs[row], row);
                }
            } else {
                add(self, diffs[row], row);
            }
        }
        if (buffered > BUFFER_BYTES) {
            dispatch();
        }
    }

    private void add(int range, long diff, int row) {
        outgoing[range].add(diff, packed.data(), packed.start(row), packed.length(row));
        buffered += packed.length(row) + 1;
    }

    /** Hands every buffered row to the post. */
    public void dispatch() {
        if (buffered == 0) {
            return;
        }
        RowBatch forAll = broadcast ? outgoing[0].build() : RowBatch.EMPTY;
        for (int range = 0; range < ranges; range++) {
            RowBatch rows = broadcast ? forAll : outgoing[range].build();
            if (!rows.isEmpty()) {
                post.send(range, rows);
            }
        }
        if (hasBigBuffers && buffered < KEPT_BYTES / 4) {
            Arrays.setAll(outgoing, _ -> RowBatch.builder());
            hasBigBuffers = false;
        }
        hasBigBuffers |= buffered > KEPT_BYTES;
        buffered = 0;
    }

    /** Takes what the same operator sent, in this range and others. */
    public void receive(RowBatch rows) {
        layout.decode(rows, this::emit);
    }
}
