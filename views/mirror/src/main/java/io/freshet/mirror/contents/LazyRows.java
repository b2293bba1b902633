package io.freshet.mirror.contents;

import io.freshet.core.row.RowBatch;
import io.freshet.store.rows.Batches;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Batches that are computed whenever they are asked for, and so take no memory. Any may be empty, and asking may fail. */
public abstract class LazyRows extends AbstractList<RowBatch> {
    /** How much of the heap an answer takes. */
    public static long heapBytes(List<RowBatch> rows) {
        return rows instanceof LazyRows ? 0 : Batches.byteSize(rows);
    }

    /** Of shared rows, those that pass. */
    public static LazyRows filtered(List<RowBatch> rows, Filter filter) {
        return of(rows.size(), index -> filter.apply(rows.get(index)));
    }

    /** The batches of each part in turn. They are lazy if those of any part are. */
    public static List<RowBatch> joined(List<List<RowBatch>> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        if (parts.stream().noneMatch(LazyRows.class::isInstance)) {
            return parts.stream().flatMap(List::stream).toList();
        }
        List<Supplier<RowBatch>> batches = new ArrayList<>();
        parts.forEach(part -> IntStream.range(0, part.size()).forEach(index -> batches.add(() -> part.get(index))));
        return of(batches.size(), index -> batches.get(index).get());
    }

    /** The batches from one on, which are lazy if these are. */
    public static List<RowBatch> from(List<RowBatch> rows, int first) {
        return rows instanceof LazyRows
                ? of(rows.size() - first, index -> rows.get(first + index))
                : rows.subList(first, rows.size());
    }

    private static LazyRows of(int size, IntFunction<RowBatch> batch) {
        return new LazyRows() {
            @Override
            public RowBatch get(int index) {
                return batch.apply(index);
            }

            @Override
            public int size() {
                return size;
            }
        };
    }
}
