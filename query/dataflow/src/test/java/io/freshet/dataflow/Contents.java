package io.freshet.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Sums a group's output, as a view store would. */
final class Contents implements Consumer<ViewDelta> {
    private final Map<Long, Map<List<Datum>, Long>> rows = new HashMap<>();
    private final Map<Long, Map<List<Datum>, Long>> errors = new HashMap<>();

    @Override
    public void accept(ViewDelta delta) {
        add(delta.rows(), of(rows, delta.viewId()));
        add(delta.errors(), of(errors, delta.viewId()));
    }

    Map<List<Datum>, Long> counts(ViewDef view) {
        return of(rows, view.id());
    }

    Map<List<Datum>, Long> errorCounts(ViewDef view) {
        return of(errors, view.id());
    }

    /** The rows as sorted lines of text, or the SQLSTATEs of the view's errors if it has any. */
    List<String> lines(ViewDef view) {
        assertThat(errorCounts(view).values()).allMatch(count -> count > 0, "counts of errors are positive");
        assertThat(counts(view).values()).allMatch(count -> count > 0, "counts of rows are positive");
        if (!errorCounts(view).isEmpty()) {
            return errorCounts(view).keySet().stream()
                    .map(error ->
                            ((Datum.Failure) error.getFirst()).error().state().code())
                    .distinct()
                    .toList();
        }
        List<String> lines = new ArrayList<>();
        counts(view)
                .forEach((row, count) -> lines.addAll(Collections.nCopies(count.intValue(), line(row, view.types()))));
        Collections.sort(lines);
        return lines;
    }

    static String line(List<Datum> row, List<SqlType> types) {
        return IntStream.range(0, row.size())
                .mapToObj(i -> row.get(i).isNull()
                        ? "null"
                        : ValueType.of(types.get(i)).format(row.get(i)))
                .collect(Collectors.joining("|"));
    }

    private static Map<List<Datum>, Long> of(Map<Long, Map<List<Datum>, Long>> all, long view) {
        return all.computeIfAbsent(view, _ -> new HashMap<>());
    }

    static void add(RowBatch changes, Map<List<Datum>, Long> counts) {
        for (RowBatch.Cursor cursor = changes.cursor(); cursor.next(); ) {
            counts.merge(Datum.fromRow(cursor.copyRow()), cursor.diff(), (a, b) -> a + b == 0 ? null : a + b);
        }
    }
}
