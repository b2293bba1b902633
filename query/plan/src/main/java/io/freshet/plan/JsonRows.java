package io.freshet.plan;

import io.freshet.core.row.RowReader;
import io.freshet.expr.Datum;
import io.freshet.expr.value.JsonText;
import io.freshet.expr.value.ValueType;
import java.util.List;

/** Writes rows as JSON objects. It keeps no state between rows. */
public final class JsonRows {
    private final String[] labels;
    private final ValueType[] types;

    public JsonRows(List<ColumnDef> columns) {
        labels = new String[columns.size()];
        types = new ValueType[columns.size()];
        for (int i = 0; i < labels.length; i++) {
            StringBuilder label = new StringBuilder(i == 0 ? "" : ",");
            JsonText.appendString(columns.get(i).name(), label);
            labels[i] = label.append(':').toString();
            types[i] = ValueType.of(columns.get(i).type());
        }
    }

    /** As PostgreSQL's {@code to_json} writes the row. */
    public StringBuilder append(RowReader row, StringBuilder out) {
        return append(row, false, out);
    }

    /** With each value as a string that holds its text form. */
    public StringBuilder appendTextForms(RowReader row, StringBuilder out) {
        return append(row, true, out);
    }

    private StringBuilder append(RowReader row, boolean textForms, StringBuilder out) {
        out.append('{');
        for (int i = 0; i < labels.length; i++) {
            out.append(labels[i]);
            if (row.isNull(i)) {
                out.append("null");
            } else if (textForms) {
                JsonText.appendString(types[i].format(Datum.of(row, i)), out);
            } else {
                types[i].appendJson(Datum.of(row, i), out);
            }
        }
        return out.append('}');
    }
}
