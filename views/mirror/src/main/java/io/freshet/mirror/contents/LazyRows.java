package io.freshet.mirror.contents;

import io.freshet.core.row.RowBatch;
import io.freshet.store.rows.Batches;
import java.util.AbstractList;
import java.util.List;

/** Batches that are computed whenever they are asked for, and so take no memory. Any may be empty, and asking may fail. */
public abstract class LazyRows extends AbstractList<RowBatch> {
    /** How much of the heap an answer takes. */
    public static long heapBytes(List<RowBatch> rows) {
        return rows instanceof LazyRows ? 0 : Batches.byteSize(rows);
    }

    /** Of shared rows, those that pass. */
    public static LazyRows filtered(List<RowBatch> rows, Filter filter) {
        return new LazyRows() {
            @Override
            public RowBatch get(int index) {
                return filter.apply(rows.get(index));
            }

            @Override
            public int size() {
                return rows.size();
            }
        };
    }
}
