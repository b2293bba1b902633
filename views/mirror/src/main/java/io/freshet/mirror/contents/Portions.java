package io.freshet.mirror.contents;

import io.freshet.core.row.Effort;
import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.RowMapView;
import io.freshet.mirror.runs.IndexKey;
import io.freshet.mirror.runs.IndexReader;
import io.freshet.mirror.runs.Run;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.RowSum;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The rows of some runs that pass a filter, in batches that are each read, added up and filtered whenever they are asked for. The
 * filter comes after the sum, so that it can't fail on a row that has come and gone.
 */
final class Portions extends LazyRows {
    /** What it costs to find a row from its entry, in {@link Effort}'s steps. A byte of a row costs two. */
    private static final int STEPS_PER_ENTRY = 60;

    private final int count;
    private final IntFunction<RowBatch> portion;
    private final long steps;

    /** The empty ones at the start, which are left out. */
    private int skipped;

    private Portions(int count, IntFunction<RowBatch> portion, long steps) {
        this.count = count;
        this.portion = portion;
        this.steps = steps;
    }

    static Portions ofScan(List<Run> runs, Filter filter) {
        long bytes = bytesOf(runs);
        int count = Math.toIntExact(Math.ceilDiv(bytes, Batches.PIECE_BYTES));
        return new Portions(
                count,
                number -> {
                    RowBatch.Builder rows = RowBatch.builder();
                    Run.scan(
                            runs,
                            number * RowMapView.END / count,
                            (number + 1L) * RowMapView.END / count,
                            filter.keepingKey(rows::add));
                    return filter.applyResidual(rows.build());
                },
                2 * bytes);
    }

    static Portions ofSpans(List<Run> runs, IndexKey key, List<IndexReader.Span> spans, Filter filter) {
        long rows = 1;
        for (Run run : runs) {
            rows += run.size();
        }
        long bytesPerRow = 1 + bytesOf(runs) / rows;
        long most = 1 + Batches.PIECE_BYTES / bytesPerRow;
        List<List<IndexReader.Span>> groups = new ArrayList<>(1);
        long entries = 0;
        long inGroup = most;
        for (IndexReader.Span span : spans) {
            for (IndexReader.Span part : partsOf(span, runs, key, most)) {
                if (inGroup >= most) {
                    groups.add(new ArrayList<>(1));
                    inGroup = 0;
                }
                groups.getLast().add(part);
                inGroup += part.size();
                entries += part.size();
            }
        }
        return new Portions(
                groups.size(),
                number -> read(new IndexReader(runs, key), groups.get(number), filter),
                entries * (STEPS_PER_ENTRY + 2 * bytesPerRow));
    }

    @Override
    public int size() {
        return count - skipped;
    }

    @Override
    public RowBatch get(int index) {
        return portion.apply(skipped + index);
    }

    /** The same rows on the heap, with no empty batch, if they take no more than this. Otherwise the first batch is not empty. */
    List<RowBatch> collectedIfWithin(long maxBytes) {
        Effort.spend(steps);
        List<RowBatch> rows = new ArrayList<>(1);
        long bytes = 0;
        for (int number = 0; number < count; number++) {
            Effort.spend(1);
            RowBatch batch = portion.apply(number);
            bytes += batch.byteSize();
            skipped += bytes == 0 ? 1 : 0;
            // The rows are mostly spread evenly, so the first few portions tell.
            if (count > 1
                    && bytes > Math.min(maxBytes, 2L * Batches.PIECE_BYTES + 2 * maxBytes * (number + 1) / count)) {
                return this;
            }
            if (!batch.isEmpty()) {
                Batches.append(rows, batch);
            }
        }
        return rows;
    }

    private static long bytesOf(List<Run> runs) {
        long bytes = 0;
        for (Run run : runs) {
            bytes += run.rowBytes();
        }
        return bytes;
    }

    private static List<IndexReader.Span> partsOf(IndexReader.Span span, List<Run> runs, IndexKey key, long most) {
        if (span.size() <= most) {
            return span.size() == 0 ? List.of() : List.of(span);
        }
        IndexReader reader = new IndexReader(runs, key);
        List<IndexReader.Span> parts = new ArrayList<>();
        for (IndexReader.Span rest = span; rest.size() > 0; ) {
            Effort.spend(Effort.GATHERED_STEPS);
            IndexReader.Split split = reader.split(rest, most);
            parts.add(split.taken());
            rest = split.rest();
        }
        return parts;
    }

    private static RowBatch read(IndexReader reader, List<IndexReader.Span> spans, Filter filter) {
        RowBatch.Builder rows = RowBatch.builder();
        boolean mayRepeat = false;
        for (IndexReader.Span span : spans) {
            mayRepeat |= reader.read(span, filter.keepingKey(rows::add)) > 1;
        }
        if (mayRepeat) {
            RowSum.of(List.of(rows.build())).forEach(rows::addAll);
        }
        return filter.applyResidual(rows.build());
    }
}
