package io.freshet.dataflow.operator;

import io.freshet.core.Hashing;
import io.freshet.core.KeyRange;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Packing;
import io.freshet.dataflow.batch.Repeats;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.batch.Sieve;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Datum;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends each change to the range of its key, or to all. What stays in this range goes the same way, so that it comes back in one chunk with what the others sent. */
public final class ExchangeOperator extends Operator {
    /** Takes rows that are bound for the same operator in some ranges. */
    @FunctionalInterface
    public interface Post {
        /**
         * Sends those whose count isn't 0.
         *
         * @param targets each row's range, or the number of ranges if it goes to all
         */
        void send(PackedRows rows, long[] diffs, int[] targets, int size);
    }

    private final int ranges;
    private final int self;
    private final boolean broadcast;
    /** Another key with the same hash is treated as hot on both sides of its join, which is just as right. */
    private final LongSet hotHashes = new LongOpenHashSet();

    private final boolean copiesHot;
    private final Post post;
    private final Sieve sieve;
    private final Packing packing;
    private final Layout layout;

    /** Present if rows are sent with nothing but their key, as for a count or DISTINCT, and so often repeat. */
    private final @Nullable Repeats repeats;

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
        this.packing = new Packing(sent, keys.size());
        this.repeats = sent.length == keys.size() ? new Repeats() : null;
        this.layout = new Layout(columns.width(), sent);
    }

    @Override
    public void accept(Chunk changes) {
        try (Scratch scratch = Scratch.take()) {
            Chunk chunk = sieve.apply(changes, scratch);
            PackedRows packed = packing.pack(chunk, scratch);
            long[] diffs = repeats == null ? chunk.diffs() : repeats.merge(packed, chunk);
            for (int row = 0; row < chunk.size(); row++) {
                scratch.rows[row] = rangeOf(packed.hashes()[row]);
            }
            post.send(packed, diffs, scratch.rows, chunk.size());
        }
    }

    private int rangeOf(long hash) {
        if (broadcast) {
            return ranges;
        }
        if (hotHashes.isEmpty() || !hotHashes.contains(hash)) {
            return KeyRange.indexOf(hash, ranges);
        }
        return copiesHot ? ranges : self;
    }

    /** Takes what the same operator sent, in this range and others, as {@link Layout#decode} does. */
    public void receive(byte[] data, int[] starts, long[] diffs, int size) {
        emit(layout.decode(data, starts, diffs, size));
    }
}
