package io.freshet.mirror.contents;

import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.RowCounts;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.Pieces;
import io.freshet.store.rows.RowBag;
import java.util.List;

/**
 * The answer to a {@link Query} that is too big for the heap. Each batch is a stretch of the rows' places, added up and
 * filtered whenever it is asked for, so any but the first may be empty, and asking may fail as the query would.
 */
final class StreamedRows extends LazyRows {
    private final Filter filter;
    private final List<RowCounts> added;
    private final List<RowCounts> removed;
    private final int stretches;

    /** The empty stretches at the start, which are left out. */
    private int skipped;

    /** Fails with the view's error, if it has one. */
    StreamedRows(Query query) {
        RowBag loose = new RowBag();
        query.added().batches().forEach(loose::add);
        query.removed().batches().forEach(loose::subtract);
        this.filter = query.filter();
        this.added = query.added().plus(Changes.of(loose)).bags();
        this.removed = query.removed().bags();
        long bytes = query.added().byteSize() + query.removed().byteSize();
        this.stretches = Math.toIntExact(Math.ceilDiv(bytes, Batches.PIECE_BYTES));
        // A view keeps its errors apart from its rows, but its changes have both.
        query.added().bags().stream().filter(StreamedRows::startsWithError).forEach(this::raiseErrorsIn);
        query.removed().plus(Changes.of(loose)).bags().forEach(this::raiseErrorsIn);
    }

    @Override
    public int size() {
        return stretches - skipped;
    }

    @Override
    public RowBatch get(int index) {
        return stretch(skipped + index);
    }

    private RowBatch stretch(int index) {
        long from = index * RowMapView.END / stretches;
        long to = (index + 1) * RowMapView.END / stretches;
        RowBatch.Builder rows = RowBatch.builder();
        new Query(filter, stretchOf(added, from, to), stretchOf(removed, from, to))
                .addUp()
                .forEach(rows::addAll);
        return rows.build();
    }

    /** The same rows on the heap if they take no more than this, so that a reader needn't go through empty batches. */
    List<RowBatch> collectedIfWithin(long maxBytes) {
        Batches rows = new Batches();
        long bytes = 0;
        for (int index = 0; index < stretches; index++) {
            RowBatch batch = stretch(index);
            bytes += batch.byteSize();
            skipped += bytes == 0 ? 1 : 0;
            // The rows are spread evenly, so the first few stretches mostly tell.
            if (bytes > Math.min(maxBytes, Batches.PIECE_BYTES + 2 * maxBytes * (index + 1) / stretches)) {
                return this;
            }
            for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                rows.add(row);
            }
        }
        return rows.take();
    }

    private static boolean startsWithError(RowCounts bag) {
        RowBatch first = RowBag.piecesOf(bag).next();
        return first != null && ErrorRows.anyIn(first);
    }

    /** An error must be found before any row is sent, since a reader may stop early. */
    private void raiseErrorsIn(RowCounts bag) {
        Pieces<RowBatch> pieces = RowBag.piecesOf(bag);
        for (RowBatch batch = pieces.next(); batch != null; batch = pieces.next()) {
            for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                if (ErrorRows.isError(row) && countIn(added, Slice.of(row)) > countIn(removed, Slice.of(row))) {
                    throw ErrorRows.errorOf(row).toException();
                }
            }
        }
    }

    private static long countIn(List<RowCounts> bags, Slice row) {
        return bags.stream().mapToLong(bag -> bag.count(row)).sum();
    }

    private static Changes stretchOf(List<RowCounts> bags, long from, long to) {
        Batches rows = new Batches();
        bags.forEach(
                bag -> bag.scan(from, to, (row, count) -> rows.add(count, row.data(), row.offset(), row.length())));
        return Changes.of(rows.take());
    }
}
