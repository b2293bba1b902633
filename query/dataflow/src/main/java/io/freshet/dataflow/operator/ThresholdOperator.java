package io.freshet.dataflow.operator;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.ChunkWriter;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Packing;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.batch.Sieve;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueOrder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds to each row the result of comparing its value with the bound b of its key. A change dA is compared with b as it
 * stands. When b moves, the key's rows are kept in order of their values, so only those between the old and the new b are
 * updated. Rows that the time has passed for good are {@linkplain PassedRows let go}.
 */
public final class ThresholdOperator extends DeferringOperator {
    private static final long SECOND_MICROS = 1_000_000;

    /** A search for surges gives up after about 30 ms. */
    private static final int MOST_SURVEYED = 1_000_000;

    /** A surge's rows are counted up to this multiple of the least that make one. */
    private static final int COUNTED_MULTIPLE = 32;

    private final int column;
    private final Comparison comparison;
    private final ValueOrder order;
    private final Sieve sieve;
    private final Packing packing;
    private final ChunkWriter output;
    private final Bounds bounds;

    /** Each entry is a key, a value's sort key, and the row. */
    private final SortedBag rows;

    private final SortedBag.Cursor cursor;
    private final ByteArrayList entry = new ByteArrayList();
    private final @Nullable RisingBound rising;
    private final PassedRows passed;
    private long nowMicros;

    public ThresholdOperator(
            Op.Threshold threshold, SqlType type, @Nullable RisingBound rising, Columns columns, Workspace workspace) {
        int verdict = columns.width() - 1;
        int[] kept = columns.live().stream().filter(c -> c != verdict).toArray();
        this.column = threshold.column();
        this.comparison = threshold.comparison();
        this.order = ValueOrder.of(type.withoutModifier());
        this.sieve = new Sieve(columns.input());
        this.packing = new Packing(
                IntStream.concat(IntStream.of(Columns.toArray(threshold.keys())), IntStream.of(kept))
                        .toArray(),
                threshold.keys().size());
        int[] places =
                IntStream.concat(IntStream.of(kept), IntStream.of(verdict)).toArray();
        this.output = workspace.writer(new Layout(columns.width(), places), this::emit);
        this.bounds = new Bounds(threshold, order, workspace.store(), this::move);
        this.rows = workspace.store().sortedBag();
        this.cursor = rows.cursor();
        this.rising = rising;
        this.passed = new PassedRows(rows, workspace.store());
    }

    /** Says what time the bounds that come next are of. */
    public void setTime(long microsSince1970) {
        nowMicros = microsSince1970;
    }

    /** The seconds from one time to another in which at least so many rows change their verdicts. It looks only under a rising bound. */
    public List<Surge> surges(long fromMicros, long toMicros, long leastRows) {
        List<Surge> surges = new ArrayList<>();
        long surveyed = 0;
        for (long start = fromMicros;
                rising != null && start < toMicros && surveyed < MOST_SURVEYED;
                start += SECOND_MICROS) {
            Bounds.Bound before = bounds.bound(rising.at(start));
            Bounds.Bound after = bounds.bound(rising.at(start + SECOND_MICROS));
            boolean more =
                    TreeKeys.compareStarts(before.sortKey(), 0, after.sortKey()) < 0 && cursor.seek(before.sortKey());
            long flipped = 0;
            long atMicros = start;
            for (long seen = 0; more && seen < COUNTED_MULTIPLE * leastRows; seen++, more = cursor.next()) {
                cursor.copyKey(entry);
                if (TreeKeys.compareStarts(entry, 0, after.sortKey()) > 0) {
                    break;
                }
                long rows = verdict(before, 0).equals(verdict(after, 0)) ? 0 : cursor.count();
                atMicros = flipped < leastRows && flipped + rows >= leastRows ? timeOfFlip(rising, start) : atMicros;
                flipped += rows;
                surveyed++;
            }
            if (flipped >= leastRows) {
                surges.add(new Surge(atMicros, flipped));
            }
        }
        return surges;
    }

    /** When the verdict on {@link #entry} changes, in the second after this time. */
    private long timeOfFlip(RisingBound bound, long start) {
        Datum was = verdict(bounds.bound(bound.at(start)), 0);
        long low = start;
        long high = start + SECOND_MICROS;
        while (high - low > 1) {
            long middle = low + (high - low) / 2;
            if (was.equals(verdict(bounds.bound(bound.at(middle)), 0))) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return high;
    }

    /** Takes changes to the bounds. */
    public Operator boundInput() {
        return bounds;
    }

    @Override
    public void accept(Chunk changes) {
        try (Scratch scratch = Scratch.take()) {
            Chunk chunk = sieve.apply(changes, scratch);
            PackedRows packed = packing.pack(chunk, scratch);
            Vector values = chunk.vector(column);
            for (int row = 0; row < chunk.size(); row++) {
                int keyLength = packed.keyLength(row);
                int offset = packed.start(row) + keyLength;
                int length = packed.length(row) - keyLength;
                RowBuilder out = output.addRow(chunk.diffs()[row]).addEncoded(packed.data(), offset, length);
                if (values.isNull(row) || values.isError(row)) {
                    out.add(values, row);
                    continue;
                }
                entry.clear();
                entry.addElements(0, packed.data(), packed.start(row), keyLength);
                order.appendSortKey(values, row, entry);
                verdict(bounds.of(packed, row), keyLength).addTo(out);
                TreeKeys.appendRow(entry, packed.data(), offset, length);
                if (passed.keeps(entry)) {
                    rows.add(entry, chunk.diffs()[row]);
                }
            }
            output.flush();
        }
    }

    @Override
    public void flush() {
        bounds.flush();
        passed.removeSome();
    }

    private void move(ByteArrayList key, Bounds.Bound before, Bounds.Bound after) {
        passed.requireRowsFrom(after.sortKey());
        boolean everyRow = before.sortKey().isEmpty() || after.sortKey().isEmpty();
        boolean isUp = TreeKeys.compareStarts(before.sortKey(), 0, after.sortKey()) < 0;
        ByteArrayList last = (isUp ? after : before).sortKey();
        entry.clear();
        entry.addAll(key);
        if (!everyRow) {
            entry.addAll((isUp ? before : after).sortKey());
        }
        for (boolean more = cursor.seek(entry); more; more = cursor.next()) {
            cursor.copyKey(entry);
            if (TreeKeys.compareStarts(entry, 0, key) != 0
                    || (!everyRow && TreeKeys.compareStarts(entry, key.size(), last) > 0)) {
                break;
            }
            Datum was = verdict(before, key.size());
            Datum is = verdict(after, key.size());
            if (!was.equals(is)) {
                write(-cursor.count(), was);
                write(cursor.count(), is);
            }
        }
        if (rising != null) {
            ByteArrayList floor = bounds.bound(rising.floorAfter(nowMicros)).sortKey();
            passed.setLimit(TreeKeys.compareStarts(floor, 0, after.sortKey()) < 0 ? floor : after.sortKey());
            passed.removeSome();
        }
        output.flush();
    }

    private void write(long diff, Datum verdict) {
        verdict.addTo(
                output.addRow(diff).addEncoded(entry.elements(), TreeKeys.rowOffset(entry), TreeKeys.rowLength(entry)));
    }

    /** The verdict on the value whose sort key starts here in {@link #entry}. */
    private Datum verdict(Bounds.Bound against, int valueAt) {
        return against.sortKey().isEmpty()
                ? against.value()
                : Datum.of(comparison.holds(TreeKeys.compareStarts(entry, valueAt, against.sortKey())));
    }
}
