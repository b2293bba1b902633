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

/** Sends each change to the range of its key, or to all. What stays in this range is passed on at once. */
public final class ExchangeOperator extends Operator {
    /** Takes rows that are bound for the same operator in another range. */
    @FunctionalInterface
    public interface Post {
        void send(int range, RowBatch rows);
    }

    /** About the most that one exchange holds before it hands rows to the post. */
    private static final int BUFFER_BYTES = 1 << 18;

    private final KeyRange here;
    private final boolean broadcast;
    private final Post post;
    private final Sieve sieve;
    private final PackedRows packed;
    private final Layout layout;
    private final RowBatch.Builder[] outgoing;
    private final int[] staying = new int[Chunk.CAPACITY];
    private int buffered;

    /** @param broadcast whether rows go to every range; if so there are no keys */
    public ExchangeOperator(List<Integer> keys, boolean broadcast, Columns columns, KeyRange here, Post post) {
        int[] sent = IntStream.concat(
                        keys.stream().mapToInt(Integer::intValue),
                        columns.live().stream().filter(column -> !keys.contains(column)))
                .toArray();
        this.here = here;
        this.broadcast = broadcast;
        this.post = post;
        this.sieve = new Sieve(columns.input());
        this.packed = new PackedRows(sent, keys.size());
        this.layout = new Layout(columns.width(), sent);
        this.outgoing = new RowBatch.Builder[here.count()];
        Arrays.setAll(outgoing, _ -> RowBatch.builder());
    }

    @Override
    public void accept(Chunk changes) {
        Chunk chunk = sieve.apply(changes);
        packed.pack(chunk);
        int count = 0;
        for (int row = 0; row < chunk.size(); row++) {
            int range = broadcast ? here.index() : KeyRange.indexOf(packed.hashes()[row], here.count());
            if (broadcast || range != here.index()) {
                outgoing[range].add(chunk.diffs()[row], packed.data(), packed.start(row), packed.length(row));
                buffered += packed.length(row) + 1;
            }
            staying[count] = row;
            count += range == here.index() ? 1 : 0;
        }
        if (buffered > BUFFER_BYTES) {
            dispatch();
        }
        emit(chunk.select(staying, count));
    }

    /** Hands every buffered row to the post. A broadcast's rows are buffered once, in this range's place. */
    public void dispatch() {
        if (buffered == 0) {
            return;
        }
        buffered = 0;
        RowBatch forAll = outgoing[here.index()].build();
        for (int range = 0; range < outgoing.length; range++) {
            RowBatch rows = broadcast ? forAll : outgoing[range].build();
            if (range != here.index() && !rows.isEmpty()) {
                post.send(range, rows);
            }
        }
    }

    /** Takes what the same operator in another range sent. */
    public void receive(RowBatch rows) {
        layout.decode(rows, this::emit);
    }
}
