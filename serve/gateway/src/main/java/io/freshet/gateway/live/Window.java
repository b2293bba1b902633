package io.freshet.gateway.live;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.Effort;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.value.ValueOrder;
import io.freshet.plan.read.Wanted;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first rows of a query in its order, with some to spare. Changes beyond them are forgotten, so it takes no more room however big the
 * view is. It never changes, and any thread may use it.
 */
final class Window {
    private static final long MOST_BYTES = 32 << 20;

    /** The compiled query. */
    private record Form(
            ClosedQuery query,
            int width,
            List<Evaluator> outputs,
            List<ValueOrder> orders,
            boolean canFail,
            int capacity) {}

    private record Counted(SortedRow row, long count) {}

    private final Form form;

    /** Each once, in order. A change touches only the few that a search meets, since each costs a miss of the cache. */
    private final SortedRow[] rows;

    private final long[] counts;

    /** It has every row up to this one, and none after. Null if it has all. */
    private final @Nullable SortedRow bound;

    private final long count;
    private final long bytes;

    private Window(Form form, SortedRow[] rows, long[] counts, @Nullable SortedRow bound, long count, long bytes) {
        this.form = form;
        this.rows = rows;
        this.counts = counts;
        this.bound = bound;
        this.count = count;
        this.bytes = bytes;
    }

    /** @param capacity how many rows it keeps, which is at least the query's depth and 1 */
    static Window empty(ClosedQuery query, int capacity) {
        List<ValueOrder> orders = query.order().stream()
                .map(key -> ValueOrder.of(query.outputs().get(key.column()).type(), key.descending(), key.nullsFirst()))
                .toList();
        Form form = new Form(
                query,
                query.outputs().stream()
                        .mapToInt(output -> Exprs.columns(output).length())
                        .max()
                        .orElse(0),
                query.outputs().stream().map(Evaluator::compile).toList(),
                orders,
                query.outputs().stream().anyMatch(Exprs::canFail),
                capacity);
        return new Window(form, new SortedRow[0], new long[0], null, 0, 0);
    }

    /** The window of what a read has given that was asked for {@link ClosedQuery#first} so many rows. */
    static Window ofFirst(ClosedQuery query, int capacity, List<RowBatch> read) {
        Window window = empty(query, capacity).plus(read);
        return window.count < capacity || query.first(capacity) instanceof Wanted.All
                ? window
                : new Window(
                        window.form,
                        window.rows,
                        window.counts,
                        window.rows[window.rows.length - 1],
                        window.count,
                        window.bytes);
    }

    long heapBytes() {
        return bytes;
    }

    /** Whether so many of its rows have gone that the answer needs some that it has forgotten. */
    boolean isShort() {
        return bound != null && count < form.query.depth();
    }

    /** After these changes of rows that pass the filter. It is this same one if they all lie beyond it. */
    Window plus(List<RowBatch> changes) {
        Window window = this;
        for (RowBatch batch : changes) {
            Effort.spend(batch.byteSize());
            List<Counted> within = window.within(batch);
            window = within.isEmpty() ? window : window.merged(within);
            Allowance.renew();
        }
        return window;
    }

    private List<Counted> within(RowBatch batch) {
        Vector[] columns = batch.toColumns(form.width);
        Vector[] values = new Vector[form.outputs.size()];
        Arrays.setAll(values, i -> form.outputs.get(i).evaluate(columns, batch.size()));
        List<Counted> found = new ArrayList<>();
        ByteArrayList key = new ByteArrayList();
        RowBuilder shown = new RowBuilder();
        RowBatch.Cursor change = batch.cursor();
        for (int i = 0; change.next(); i++) {
            sortKey(values, i, key);
            if (bound != null && bound.isBefore(key)) {
                continue;
            }
            shown.clear();
            for (int column = 0; column < form.query.shown(); column++) {
                shown.add(values[column], i);
            }
            int start = key.size();
            key.addElements(start, shown.data(), 0, shown.length());
            SortedRow row = new SortedRow(key.toByteArray(), start);
            if (bound == null || row.compareTo(bound) <= 0) {
                found.add(new Counted(row, change.diff()));
            }
        }
        found.sort(Comparator.comparing(Counted::row));
        return found;
    }

    private void sortKey(Vector[] values, int row, ByteArrayList key) {
        key.clear();
        for (int part = 0; part < form.orders.size(); part++) {
            Vector value = values[form.query.order().get(part).column()];
            if (value.isError(row)) {
                throw value.error(row).toException();
            }
            form.orders.get(part).appendSortKey(value, row, key);
        }
    }

    private Window merged(List<Counted> changes) {
        Effort.spend(rows.length / 4);
        SortedRow[] next = new SortedRow[rows.length + changes.size()];
        long[] nextCounts = new long[next.length];
        long size = bytes;
        int length = 0;
        int old = 0;
        for (int changed = 0; changed < changes.size(); ) {
            SortedRow row = changes.get(changed).row;
            long sum = 0;
            for (; changed < changes.size() && changes.get(changed).row.equals(row); changed++) {
                sum += changes.get(changed).count;
            }
            int found = Arrays.binarySearch(rows, old, rows.length, row);
            int before = found < 0 ? -found - 1 : found;
            length = copy(old, before, next, nextCounts, length);
            old = found < 0 ? before : before + 1;
            sum += found < 0 ? 0 : counts[found];
            size += (sum == 0 ? 0 : row.heapBytes()) - (found < 0 ? 0 : row.heapBytes());
            if (sum != 0) {
                next[length] = row;
                nextCounts[length++] = sum;
            }
        }
        return cut(next, nextCounts, copy(old, rows.length, next, nextCounts, length), size);
    }

    /** Returns where the copies end. */
    private int copy(int from, int to, SortedRow[] next, long[] nextCounts, int at) {
        System.arraycopy(rows, from, next, at, to - from);
        System.arraycopy(counts, from, nextCounts, at, to - from);
        return at + to - from;
    }

    private Window cut(SortedRow[] all, long[] allCounts, int length, long allBytes) {
        int kept = 0;
        long total = 0;
        for (; kept < length && total < form.capacity; kept++) {
            total += Math.min(allCounts[kept], form.capacity);
        }
        long size = allBytes;
        for (int i = kept; i < length; i++) {
            size -= all[i].heapBytes();
        }
        if (size > MOST_BYTES) {
            throw tooBig((MOST_BYTES >> 20) + " MB");
        }
        return new Window(
                form,
                Arrays.copyOf(all, kept),
                Arrays.copyOf(allCounts, kept),
                kept < length ? all[kept - 1] : bound,
                total,
                size);
    }

    /** The rows that the query gives. As in PostgreSQL, those that OFFSET skips can fail too. */
    Answer answer() {
        Effort.spend(rows.length);
        ClosedQuery query = form.query;
        int depth = (int) Math.min(count, query.limit() == 0 ? 0 : query.depth());
        if (depth > ClosedQuery.MOST_ROWS) {
            throw tooBig(ClosedQuery.MOST_ROWS + " rows");
        }
        int offset = (int) Math.min(query.offset(), depth);
        SortedRow[] given = new SortedRow[depth - offset];
        long size = bytes;
        for (int i = 0, place = 0; place < depth; i++) {
            if (form.canFail) {
                rows[i].checkValues();
            }
            for (long copy = 0; copy < counts[i] && place < depth; copy++, place++) {
                if (place >= offset) {
                    given[place - offset] = rows[i];
                    size += copy == 0 ? 0 : rows[i].heapBytes();
                }
            }
        }
        if (size > MOST_BYTES) {
            throw tooBig((MOST_BYTES >> 20) + " MB");
        }
        return new Answer(Collections.unmodifiableList(Arrays.asList(given)), size);
    }

    private static SqlException tooBig(String limit) {
        return new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "a live query may hold " + limit
                        + ", with the rows that OFFSET skips: give it a LIMIT or a narrower filter");
    }
}
