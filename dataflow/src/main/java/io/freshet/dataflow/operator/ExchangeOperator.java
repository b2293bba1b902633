package io.freshet.dataflow.operator;

import io.freshet.core.KeyRange;
import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Sieve;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Sends each change to the range of its key, or to all. What stays in this range goes the same way, so that it comes back in one chunk with what the others sent. */
public final class ExchangeOperator extends Operator {
    /** Takes rows that are bound for the same operator in a range. */
    @FunctionalInterface
    public interface Post {
        void send(int range, RowBatch rows);
    }

    /** About the most that one exchange holds before it hands rows to the post. */
    private static final int BUFFER_BYTES = 1 << 18;

    private final int ranges;
    private final boolean broadcast;
    private final Post post;
    private final Sieve sieve;
    private final PackedRows packed;
    private final Layout layout;
    private final RowBatch.Builder[] outgoing;

    private int buffered;

    /** An exchange by these keys or, with none and {@code broadcast}, to every range. */
    public ExchangeOperator(List<Integer> keys, boolean broadcast, Columns columns, int ranges, Post post) {
        int[] sent = IntStream.concat(
                        keys.stream().mapToInt(Integer::intValue),
                        columns.live().stream().filter(column -> !keys.contains(column)))
                .toArray();
        this.ranges = ranges;
        this.broadcast = broadcast;
        this.post = post;
        this.sieve = new Sieve(columns.input());
        this.packed = new PackedRows(sent, keys.size());
        this.layout = new Layout(columns.width(), sent);
        this.outgoing = new RowBatch.Builder[broadcast ? 1 : ranges];
        Arrays.setAll(outgoing, _ -> RowBatch.builder());
    }

    @Override
    public void accept(Chunk changes) {
        Chunk chunk = sieve.apply(changes);
        packed.pack(chunk);
        for (int row = 0; row < chunk.size(); row++) {
            outgoing[KeyRange.indexOf(packed.hashes()[row], outgoing.length)].add(
                    chunk.diffs()[row], packed.data(), packed.start(row), packed.length(row));
            buffered += packed.length(row) + 1;
        }
        if (buffered > BUFFER_BYTES) {
            dispatch();
        }
    }

    /** Hands every buffered row to the post. */
    public void dispatch() {
        if (buffered == 0) {
            return;
        }
        buffered = 0;
        RowBatch forAll = broadcast ? outgoing[0].build() : RowBatch.EMPTY;
        for (int range = 0; range < ranges; range++) {
            RowBatch rows = broadcast ? forAll : outgoing[range].build();
            if (!rows.isEmpty()) {
                post.send(range, rows);
            }
        }
    }

    /** Takes what the same operator sent, in this range and others. */
    public void receive(RowBatch rows) {
        layout.decode(rows, this::emit);
    }
}
