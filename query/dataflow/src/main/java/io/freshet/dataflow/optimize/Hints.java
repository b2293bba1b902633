package io.freshet.dataflow.optimize;

import io.freshet.core.SqlException;
import io.freshet.dataflow.graph.Origin;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What is known of the data. It affects cost, never answers.
 *
 * @param tableRows rough row counts by table id, for any of the tables
 */
public record Hints(Map<Long, Long> tableRows, List<HotValue> hotValues) {
    /** A value, in its text form, that too many changes have for one range to take them all. */
    public record HotValue(String qualifiedTable, String column, String value) {}

    public static Hints ofRows(Map<Long, Long> tableRows) {
        return new Hints(tableRows, List.of());
    }

    public ScanSize sizeOf(Plan scan) {
        long rows = scan instanceof Plan.TableScan(TableDef table) ? tableRows.getOrDefault(table.id(), 0L) : 0;
        return new ScanSize(rows, rows, List.of());
    }

    List<Datum> hotValuesOf(Origin origin) {
        return hotValues.stream()
                .filter(hot -> hot.qualifiedTable().equals(origin.table().qualifiedName())
                        && hot.column().equals(origin.definition().name()))
                .flatMap(hot -> valueOf(hot, origin.definition().type()))
                .toList();
    }

    /** None if the column's type no longer has it, as after an enum's label is renamed. */
    private static Stream<Datum> valueOf(HotValue hot, SqlType type) {
        try {
            return Stream.of(ValueType.of(type).parse(hot.value()));
        } catch (SqlException _) {
            return Stream.empty();
        }
    }
}
