package io.freshet.sinks.run;

import static java.util.stream.Collectors.joining;

import io.freshet.catalog.SinkDef;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowReader;
import io.freshet.expr.Datum;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.ColumnDef;
import java.util.List;

/** A view's columns, and the places of those that are a sink's key. */
public record SinkColumns(List<ColumnDef> all, List<Integer> key) {
    static SinkColumns of(SinkDef sink, ViewDef view) {
        List<Integer> key = sink.key().stream()
                .map(name -> ColumnDef.indexOf(view.columns(), name))
                .toList();
        if (key.contains(-1)) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "the view no longer has the key's column " + sink.key().get(key.indexOf(-1)));
        }
        return new SinkColumns(view.columns(), key);
    }

    public List<ColumnDef> ofKey() {
        return key.stream().map(all::get).toList();
    }

    /** A row's key as PostgreSQL's messages give one: {@code (a, b)=(1, x)}. */
    String describeKey(RowReader row) {
        return ofKey().stream().map(ColumnDef::name).collect(joining(", ", "(", ")="))
                + key.stream()
                        .map(place -> row.isNull(place)
                                ? "null"
                                : ValueType.of(all.get(place).type()).format(Datum.of(row, place)))
                        .collect(joining(", ", "(", ")"));
    }
}
