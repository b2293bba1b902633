package io.freshet.dataflow.operator.band;

import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.ChunkWriter;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Packing;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.batch.Sieve;
import io.freshet.dataflow.graph.Band;
import io.freshet.dataflow.graph.JoinKey;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.operator.Columns;
import io.freshet.dataflow.operator.Operator;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.operator.Workspace;
import io.freshet.dataflow.state.Counts;
import io.freshet.expr.value.ValueOrder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** d(P ⋈ I) = dP ⋈ I + P ⋈ dI, where a point of P matches the intervals of I that have its key and contain it. */
public final class BandJoinOperator extends Operator {
    private final Band band;
    private final List<JoinKey> keys;

    private final Side pointSide;
    private final Side intervalSide;
    private final Points points;
    private final Intervals intervals;
    private final ChunkWriter output;

    private final ByteArrayList group = new ByteArrayList();
    private final ByteArrayList low = new ByteArrayList();
    private final ByteArrayList high = new ByteArrayList();

    public BandJoinOperator(Node join, List<JoinKey> keys, Band band, Columns columns, Workspace workspace) {
        this.band = band;
        this.keys = keys;
        ValueOrder order = ValueOrder.of(
                join.inputs().get(band.pointSide()).types().get(band.point()).withoutModifier());
        this.pointSide = new Side(join, band.pointSide(), columns);
        this.intervalSide = new Side(join, 1 - band.pointSide(), columns);
        this.points = new Points(keys.size(), order, workspace.store());
        this.intervals = new Intervals(keys.size(), workspace.store());
        int[] places = IntStream.concat(IntStream.of(pointSide.places), IntStream.of(intervalSide.places))
                .toArray();
        this.output = workspace.writer(new Layout(columns.width(), places), this::emit);
    }

    /** Takes changes to one side: 0 for the left and 1 for the right. */
    public Operator input(int side) {
        return side == band.pointSide() ? pointSide : intervalSide;
    }

    @Override
    public void stop() {
        super.stop();
        pointSide.stop();
        intervalSide.stop();
    }

    @Override
    public void accept(Chunk changes) {
        throw new IllegalStateException("a join takes its changes from its two inputs");
    }

    private void pointChanged(Chunk chunk, PackedRows packed, int row) {
        Vector values = chunk.vector(band.point());
        long diff = chunk.diffs()[row];
        if (values.isNull(row) || points.addUnsorted(packed, row, diff)) {
            return;
        }
        int offset = RowFormat.skip(packed.data(), readGroup(packed, row));
        int length = packed.ends()[row] - offset;
        points.sortKey(values, row, Points.ANYWHERE, low);
        points.addSorted(group, low, packed.data(), offset, length, diff);
        intervals.containing(
                group,
                low,
                (entry, count) -> output.addRow(Counts.multiply(diff, count))
                        .addEncoded(packed.data(), offset, length)
                        .addEncoded(entry.elements(), TreeKeys.rowOffset(entry), TreeKeys.rowLength(entry)));
        releaseGroup(packed.hash(row), diff);
    }

    private void intervalChanged(Chunk chunk, PackedRows packed, int row) {
        if (!bound(chunk, band.low(), row, Points.LEAST, low)
                || !bound(chunk, band.high(), row, Points.GREATEST, high)
                || TreeKeys.compareStarts(low, 0, high) > 0) {
            return;
        }
        long diff = chunk.diffs()[row];
        int offset = readGroup(packed, row);
        int length = packed.ends()[row] - offset;
        intervals.add(group, low, high, packed.data(), offset, length, diff);
        points.between(
                group,
                packed.hash(row),
                low,
                high,
                (entry, count) -> output.addRow(Counts.multiply(diff, count))
                        .addEncoded(entry.elements(), TreeKeys.rowOffset(entry), TreeKeys.rowLength(entry))
                        .addEncoded(packed.data(), offset, length));
        releaseGroup(packed.hash(row), diff);
    }

    /** Copies a row's key to {@link #group}, and returns where the rest of the row starts. */
    private int readGroup(PackedRows packed, int row) {
        group.clear();
        group.addElements(0, packed.data(), packed.start(row), packed.keyLength(row));
        return packed.start(row) + packed.keyLength(row);
    }

    private void releaseGroup(int hash, long diff) {
        if (diff < 0 && !intervals.has(group)) {
            points.release(group, hash);
        }
    }

    private boolean bound(Chunk chunk, int column, int row, byte open, ByteArrayList out) {
        if (column != Band.OPEN) {
            return points.sortKey(chunk.vector(column), row, open, out);
        }
        out.clear();
        return out.add(open);
    }

    /** One input. Its rows are packed as the key, the point if it has one, and then the columns that the join's readers need. */
    private final class Side extends Operator {
        private final boolean hasPoints;
        private final int[] keyColumns;
        private final int[] places;
        private final Sieve sieve;
        private final Packing packing;

        Side(Node join, int side, Columns columns) {
            int first = side == 0 ? 0 : join.input().width();
            int[] live = columns
                    .live()
                    .get(first, first + join.inputs().get(side).width())
                    .stream()
                    .toArray();
            this.hasPoints = side == band.pointSide();
            this.keyColumns = keys.stream()
                    .mapToInt(key -> side == 0 ? key.left() : key.right())
                    .toArray();
            this.places = IntStream.of(live).map(column -> first + column).toArray();
            this.sieve = new Sieve(columns.read().get(side).stream().toArray());
            this.packing = new Packing(
                    Stream.of(keyColumns, hasPoints ? new int[] {band.point()} : new int[0], live)
                            .flatMapToInt(IntStream::of)
                            .toArray(),
                    keyColumns.length);
        }

        @Override
        public void accept(Chunk changes) {
            try (Scratch scratch = Scratch.take()) {
                Chunk chunk = sieve.apply(changes, scratch);
                PackedRows packed = packing.pack(chunk, scratch);
                if (hasPoints) {
                    points.prefetch(packed, chunk.size());
                }
                for (int row = 0; row < chunk.size(); row++) {
                    if (!keyCanMatch(chunk, row)) {
                        continue;
                    }
                    if (hasPoints) {
                        pointChanged(chunk, packed, row);
                    } else {
                        intervalChanged(chunk, packed, row);
                    }
                }
                output.flush();
            }
        }

        private boolean keyCanMatch(Chunk chunk, int row) {
            for (int i = 0; i < keyColumns.length; i++) {
                if (!keys.get(i).nullsMatch() && chunk.vector(keyColumns[i]).isNull(row)) {
                    return false;
                }
            }
            return true;
        }
    }
}
