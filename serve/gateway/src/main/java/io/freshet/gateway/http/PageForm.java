package io.freshet.gateway.http;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.Slice;
import io.freshet.gateway.live.Answer;
import io.freshet.gateway.live.Edit;
import io.freshet.gateway.live.SortedRow;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.JsonRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** How one live query's edits are written as JSON. It has no state. */
final class PageForm {
    /** Of rows, as they are held. */
    private static final long STRETCH_BYTES = 128 << 10;

    private static final long PLACE_BYTES = 16;

    private final List<ColumnDef> columns;
    private final int[] key;
    private final JsonRows rows;
    private final JsonRows keys;

    /** @throws SqlException if a column of the key is not there, or two columns have one name */
    PageForm(List<ColumnDef> columns, List<String> keyNames) {
        Set<String> names = new HashSet<>();
        for (ColumnDef column : columns) {
            if (!names.add(column.name())) {
                throw new SqlException(SqlState.DUPLICATE_COLUMN, "column \"" + column.name() + "\" is given twice");
            }
        }
        for (String name : keyNames) {
            if (!names.remove(name)) {
                throw new SqlException(
                        SqlState.UNDEFINED_COLUMN,
                        "column \"" + name + "\" of the key is not one of the query's, or is named twice");
            }
        }
        this.columns = columns;
        this.key = keyNames.stream()
                .mapToInt(name -> ColumnDef.indexOf(columns, name))
                .toArray();
        this.rows = new JsonRows(columns);
        this.keys = new JsonRows(Arrays.stream(key).mapToObj(columns::get).toList());
    }

    /** What writes an edit, in stretches of bounded size. One thread at a time may run them, and any of them again. */
    List<Consumer<StringBuilder>> stretches(String name, Edit edit, Answer answer) {
        RowReader reader = new RowReader();
        List<Consumer<StringBuilder>> all = new ArrayList<>();
        if (key.length == 0) {
            places("{\"remove\":[", edit.removed(), all);
        } else {
            Set<Slice> put = keysOfAdded(name, edit, answer);
            List<Edit.Placed> deleted = edit.removed().stream()
                    .filter(gone -> !put.contains(keyOf(gone.row(), reader)))
                    .toList();
            list(
                    "{\"delete\":[",
                    deleted,
                    gone -> gone.row().heapBytes(),
                    (gone, text) ->
                            keys.append(reader.wrap(keyOf(gone.row(), reader).data()), text),
                    all);
        }
        list(
                "],\"put\":[",
                edit.added(),
                added -> added.row().heapBytes(),
                (added, text) -> rows.append(added.row().readWith(reader), text),
                all);
        places("],\"at\":[", edit.added(), all);
        all.add(text -> text.append("]}"));
        return all;
    }

    private Set<Slice> keysOfAdded(String name, Edit edit, Answer answer) {
        RowReader reader = new RowReader();
        Set<Slice> put = new HashSet<>();
        edit.added().forEach(added -> put.add(keyOf(added.row(), reader)));
        if (!put.isEmpty()
                && answer.rows().stream()
                                .filter(row -> put.contains(keyOf(row, reader)))
                                .count()
                        > put.size()) {
            throw new SqlException(
                    SqlState.CARDINALITY_VIOLATION, "two rows of query \"" + name + "\" have the same key");
        }
        return put;
    }

    private Slice keyOf(SortedRow row, RowReader reader) {
        return Slice.of(row.readWith(reader).project(key, new RowBuilder()).toBytes());
    }

    private static void places(String opening, List<Edit.Placed> rows, List<Consumer<StringBuilder>> stretches) {
        list(opening, rows, _ -> PLACE_BYTES, (row, text) -> text.append(row.place()), stretches);
    }

    private static void list(
            String opening,
            List<Edit.Placed> rows,
            ToLongFunction<Edit.Placed> weight,
            BiConsumer<Edit.Placed, StringBuilder> element,
            List<Consumer<StringBuilder>> stretches) {
        stretches.add(text -> text.append(opening));
        for (int next = 0; next < rows.size(); ) {
            int from = next;
            for (long bytes = 0; next < rows.size() && bytes < STRETCH_BYTES; next++) {
                bytes += weight.applyAsLong(rows.get(next));
            }
            int to = next;
            stretches.add(text -> {
                for (int i = from; i < to; i++) {
                    element.accept(rows.get(i), text.append(i == 0 ? "" : ","));
                }
            });
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof PageForm that && Arrays.equals(key, that.key) && columns.equals(that.columns);
    }

    @Override
    public int hashCode() {
        return columns.hashCode();
    }
}
