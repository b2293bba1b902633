package io.freshet.sinks.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.expr.Datum;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.JsonText;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.JsonRows;
import io.freshet.sinks.run.SinkColumns;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.utils.Utils;

/**
 * Writes the keys of a topic's records. {@code to_json} writes SQL's null and JSON's alike, so a key with JSON's gets one more member,
 * which has that column's text. Any thread may use it.
 */
final class RecordKeys {
    private static final String TEXTS_MEMBER = "freshet.text";

    private final List<ColumnDef> columns;
    private final int[] places;
    private final int[] ofJsonb;
    private final JsonRows json;
    /** Whether two keys have the same JSON exactly when they have the same encoding. */
    private final boolean isPlain;

    RecordKeys(SinkColumns view) {
        List<ColumnDef> key = view.ofKey();
        this.columns = key;
        this.places = view.key().stream().mapToInt(Integer::intValue).toArray();
        this.ofJsonb = IntStream.range(0, key.size())
                .filter(place -> key.get(place).type().scalar().kind() == TypeKind.JSONB)
                .toArray();
        this.json = new JsonRows(key);
        this.isPlain = key.stream()
                .map(ColumnDef::type)
                .allMatch(type -> type.hasUniqueEncoding() && !type.isArray() && type.kind() != TypeKind.JSONB);
    }

    /** As Kafka's own partitioner chooses among so many. */
    static int partitionOf(byte[] key, int partitions) {
        return Utils.toPositive(Utils.murmur2(key)) % partitions;
    }

    boolean marksJsonNulls() {
        return ofJsonb.length > 0;
    }

    byte[] of(RowReader row) {
        RowBuilder projected = row.project(places, new RowBuilder());
        RowReader key = new RowReader().wrap(projected.data(), 0, projected.length());
        StringBuilder out = json.append(key, new StringBuilder());
        if (marksJsonNulls()) {
            markJsonNulls(key, out);
        }
        return out.toString().getBytes(UTF_8);
    }

    RowBuilder addIdentity(RowReader row, RowBuilder out) {
        return isPlain ? row.project(places, out) : out.addBytes(of(row));
    }

    private void markJsonNulls(RowReader key, StringBuilder object) {
        StringBuilder texts = new StringBuilder();
        for (int place : ofJsonb) {
            ColumnDef column = columns.get(place);
            String text = key.isNull(place) ? "" : ValueType.of(column.type()).format(Datum.of(key, place));
            // An array quotes an element that is JSON's null, and escapes every quote inside one.
            if (column.type().isArray() ? text.contains("\"null\"") : text.equals("null")) {
                JsonText.appendString(column.name(), texts.append(texts.isEmpty() ? "" : ","));
                JsonText.appendString(text, texts.append(':'));
            }
        }
        if (!texts.isEmpty()) {
            object.insert(object.length() - 1, ",\"" + TEXTS_MEMBER + "\":{" + texts + "}");
        }
    }
}
