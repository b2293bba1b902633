package io.freshet.dataflow.operator.window;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.graph.WindowFunction;
import io.freshet.dataflow.operator.aggregate.Running;
import io.freshet.plan.WindowCall.Edge;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What consecutive rows of a partition add to the ranks and the running aggregates of all the rows after them. */
final class Summary {
    private final Shape shape;

    /** For each of the window's functions, its aggregate if its frame starts with the partition. */
    private final @Nullable Running[] folds;

    private final List<Running> allFolds = new ArrayList<>();
    private long rows;

    // These three are kept only for dense_rank.
    private long peerGroups;
    private byte[] firstPeers = ByteArrays.EMPTY_ARRAY;
    private byte[] lastPeers = ByteArrays.EMPTY_ARRAY;

    Summary(Shape shape) {
        this.shape = shape;
        this.folds = new Running[shape.functions().size()];
        for (int i = 0; i < folds.length; i++) {
            if (shape.functions().get(i) instanceof WindowFunction.Folded folded
                    && folded.frame().start() instanceof Edge.Unbounded) {
                allFolds.add(new Running(folded.fold(), shape.types()));
                folds[i] = allFolds.getLast();
            }
        }
    }

    long rows() {
        return rows;
    }

    /** How many groups of peers lie wholly before this row, which is the next. */
    long peerGroupsBefore(Chunk chunk, int row) {
        return peerGroups > 0 && Arrays.equals(lastPeers, shape.peersOf(chunk, row)) ? peerGroups - 1 : peerGroups;
    }

    @Nullable
    Running fold(int function) {
        return folds[function];
    }

    /** Adds the rows that come next. */
    void add(RowBatch next) {
        for (RowBatch.Cursor cursor = next.cursor(); cursor.next(); ) {
            rows += cursor.diff();
        }
        if (shape.countsPeerGroups() || !allFolds.isEmpty()) {
            shape.layout().decode(next, this::addValues);
        }
    }

    /** Likewise, from what {@link #toBytes} gave for them. */
    void add(byte[] summary) {
        rows += RowFormat.word(summary, 0);
        int at = RowFormat.skip(summary, 0);
        if (shape.countsPeerGroups()) {
            int first = RowFormat.skip(summary, at);
            int last = RowFormat.skip(summary, first);
            addPeerGroups(RowFormat.word(summary, at), payload(summary, first), payload(summary, last));
            at = RowFormat.skip(summary, last);
        }
        for (Running fold : allFolds) {
            at = fold.merge(summary, at);
        }
    }

    byte[] toBytes() {
        RowBuilder out = new RowBuilder().addWord(rows);
        if (shape.countsPeerGroups()) {
            out.addWord(peerGroups).addBytes(firstPeers).addBytes(lastPeers);
        }
        return withFolds(out);
    }

    /** The state that its aggregates would have with a segment's rows, up to the end of the core. */
    byte[] foldsThroughCore(Segment segment) {
        Summary longer = copy();
        for (Running fold : longer.allFolds) {
            for (int row = 0; row < segment.coreEnd(); row++) {
                fold.add(segment.rows(), row, 1);
            }
        }
        return longer.withFolds(new RowBuilder());
    }

    Summary copy() {
        Summary copy = new Summary(shape);
        copy.add(toBytes());
        return copy;
    }

    private byte[] withFolds(RowBuilder out) {
        allFolds.forEach(fold -> fold.write(out));
        return Arrays.copyOf(out.data(), out.length());
    }

    private void addValues(Chunk chunk) {
        for (Running fold : allFolds) {
            for (int row = 0; row < chunk.size(); row++) {
                fold.add(chunk, row, chunk.diffs()[row]);
            }
        }
        if (shape.countsPeerGroups()) {
            long groups = 1
                    + IntStream.range(1, chunk.size())
                            .filter(row -> !shape.arePeers(chunk, row - 1, row))
                            .count();
            addPeerGroups(groups, shape.peersOf(chunk, 0), shape.peersOf(chunk, chunk.size() - 1));
        }
    }

    private void addPeerGroups(long groups, byte[] first, byte[] last) {
        if (groups > 0) {
            firstPeers = peerGroups == 0 ? first : firstPeers;
            peerGroups += peerGroups > 0 && Arrays.equals(lastPeers, first) ? groups - 1 : groups;
            lastPeers = last;
        }
    }

    private static byte[] payload(byte[] data, int at) {
        int start = RowFormat.payloadOffset(data, at);
        return Arrays.copyOfRange(data, start, start + RowFormat.payloadLength(data, at));
    }
}
