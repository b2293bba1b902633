package io.freshet.kafka.decode;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Declaration;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.source.log.Changes;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordDecoderTest {
    private static final long TABLE = 7;
    private static final long ERRORS = 8;

    private static RecordDecoder decoder(List<ColumnDef> columns, List<Integer> key, Map<String, String> more) {
        Map<String, String> options = new HashMap<>(more);
        options.put("topic", "t");
        return new RecordDecoder(
                TableSpec.of(new TableDef(TABLE, "s", "t", columns, key)
                        .with(Upstream.declared(
                                TABLE,
                                columns.size(),
                                new Declaration(options, Datum.NULL, ERRORS, Declaration.Kind.RECORDS, false)))),
                ERRORS,
                null);
    }

    /** The text of the last column, or the reason in the table of errors. */
    private static String outcome(RecordDecoder decoder, byte[] value, SqlType type, int column) {
        RowBuilder out = new RowBuilder();
        decoder.decode(new ConsumerRecord<>("t", 0, 0, "1".getBytes(UTF_8), value), 0, 0, out);
        String text = "no edit";
        for (Changes edits = Changes.of(out.toBytes()); edits.next(); ) {
            Slice stored = edits.newRow();
            List<Datum> row = stored == null ? List.of() : Datum.fromRow(stored.toBytes());
            if (edits.tableId() == ERRORS) {
                return "bad: " + row.getLast().text();
            }
            Datum found = row.isEmpty() ? Datum.NULL : row.get(column);
            text = found.isNull() || found instanceof Datum.Failure
                    ? "null"
                    : ValueType.of(type).format(found);
        }
        return text;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            int4        | {"v": 12.0}                          | 12
            int4        | {"v": 1e3}                           | 1000
            int4        | {"v": 12.5}                          | bad: column v: invalid input
            int4        | {"v": 2147483648}                    | bad: column v: value "2147483648" is out of range
            int2        | {"v": 40000}                         | bad: column v: value "40000" is out of range
            int8        | {"v": 1e999999999}                   | bad: column v: 1e999999999 is out of range
            int4        | {"v": 1, "v": 2}                     | 2
            int4        | {"V": 1, "v": 2, "V": 3}             | 2
            int4        | {"V": 1, "other": {"v": 5}}          | 1
            int4        | {"v": null}                          | null
            int4        | {"v": 1} {"v": 2}                    | bad: it is not JSON: more follows
            int4        | [1]                                  | bad: it is not a JSON object
            numeric     | {"v": 0.10000000000000000001}        | 0.10000000000000000001
            numeric     | {"v": 1.50}                          | 1.50
            float8      | {"v": 1e-400}                        | bad: column v: "1e-400" is out of range
            float8      | {"v": "NaN"}                         | NaN
            float4      | {"v": 0.1}                           | 0.1
            bool        | {"v": true}                          | t
            text        | {"v": 17}                            | 17
            text        | {"v": 0.0000001}                     | 0.0000001
            text        | {"v": -0.0}                          | -0.0
            text        | {"v": {"a": 1e2, "b": [-0.0, -0]}}   | {"a":1e2,"b":[-0.0,-0]}
            json        | {"v": [1.10, 0.0000001]}             | [1.10,0.0000001]
            jsonb       | {"v": [1e2, 1.10]}                   | [100, 1.10]
            text        | {"v": "é?"}                          | é?
            text        | {"v": "\\ud800"}                      | bad: column v:
            text        | {"v": "\\u0000"}                      | bad: column v:
            jsonb       | {"v": "a"}                           | "a"
            bytea       | {"v": "\\\\x01"}                       | \\x01
            date        | {"v": 20270104}                      | bad: column v: a number is no date
            timestamptz | {"v": "2027-01-04T12:30:00.5+01:00"} | 2027-01-04 11:30:00.5+00
            timestamptz | {"v": "now"}                         | bad: column v:
            timestamptz | {"v": 1700000000}                    | bad: column v: a number is no time
            """)
    void readsJson(String typeName, String json, String expected) {
        SqlType type = SqlType.named(typeName, List.of());
        String found =
                outcome(decoder(List.of(ColumnDef.of("v", type)), List.of(), Map.of()), json.getBytes(UTF_8), type, 0);
        assertThat(expected.startsWith("bad") ? found.substring(0, Math.min(found.length(), expected.length())) : found)
                .as(found)
                .isEqualTo(expected);
    }

    @Test
    void readsAByteOrderMarkAndTimesSince1970() {
        RecordDecoder decoder =
                decoder(List.of(ColumnDef.of("v", SqlType.TIMESTAMPTZ)), List.of(), Map.of("epoch_unit", "s"));
        assertThat(outcome(decoder, "\uFEFF{\"v\": 1700000000.25}\r\n".getBytes(UTF_8), SqlType.TIMESTAMPTZ, 0))
                .isEqualTo("2023-11-14 22:13:20.25+00");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            numeric   | "AeI=" | "type": "bytes", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "2"} | 4.82
            numeric   | "AeI=" |                                                          | bad: column v: "AeI=" may be a decimal in Base64
            text      | 1e3    |                                                          | 1e3
            float8    | -0.0   |                                                          | -0
            numeric   | "4.82" |                                                          | 4.82
            date      | 1      | "type": "int32", "name": "io.debezium.time.Date"           | 1970-01-02
            date      | 1      |                                                          | 1970-01-02
            timestamp | 1500   | "type": "int64", "name": "io.debezium.time.Timestamp"      | 1970-01-01 00:00:01.5
            timestamp | 1500   | "type": "int64", "name": "io.debezium.time.MicroTimestamp" | 1970-01-01 00:00:00.0015
            timestamp | 1500   |                                                          | bad: column v: a number is no time
            bytea     | "AeI=" |                                                          | \\x01e2
            timestamp | 9223372036825200000  | "name": "io.debezium.time.MicroTimestamp" | infinity
            timestamp | -9223372036832400000 | "name": "io.debezium.time.MicroTimestamp" | -infinity
            timestamp | 9223372036825200000  | "name": "io.debezium.time.Timestamp"      | infinity
            timestamp | 9223372036854775807  | "name": "io.debezium.time.NanoTimestamp"  | infinity
            timestamp | -9223372036832400000 |                                           | -infinity
            date      | 2146033979           | "name": "io.debezium.time.Date"           | infinity
            date      | -2147472691          |                                           | -infinity
            timestamp | 9223372036854775807  | "name": "io.debezium.time.MicroTimestamp" | infinity
            timestamp | -9223372036832400    | "name": "io.debezium.time.Timestamp"      | -infinity
            timestamp | 9223372036825200     | "name": "io.debezium.time.MicroTimestamp" | 2262-04-11 23:47:16.8252
            date      | -2147472692          | "name": "io.debezium.time.Date"           | infinity
            date      | 2932897              | "name": "io.debezium.time.Date"           | 10000-01-01
            date      | -719528              | "name": "io.debezium.time.Date"           | 0001-01-01 BC
            time      | 86400000000          | "name": "io.debezium.time.MicroTime"      | 24:00:00
            numeric   | "AeI=" | "type": "bytes", "name": "org.apache.kafka.connect.data.Decimal" | bad: a decimal's schema gives no scale
            jsonb     | "[1]"  |                                                          | [1]
            """)
    void readsDebeziumsValues(String typeName, String value, @Nullable String field, String expected) {
        SqlType type = SqlType.named(typeName, List.of());
        String payload = "{\"op\": \"c\", \"after\": {\"v\": " + value + "}}";
        String json = field == null
                ? payload
                : "{\"schema\": {\"fields\": [{\"field\": \"after\", \"fields\": [{\"field\": \"v\", " + field
                        + "}]}]}, \"payload\": " + payload + "}";
        RecordDecoder decoder = decoder(
                List.of(ColumnDef.of("k", SqlType.INT4), ColumnDef.of("v", type)),
                List.of(0),
                Map.of("envelope", "debezium"));
        String found = outcome(decoder, json.getBytes(UTF_8), type, 1);
        assertThat(expected.startsWith("bad") ? found.substring(0, Math.min(found.length(), expected.length())) : found)
                .as(found)
                .isEqualTo(expected);
    }

    @Test
    void aTextKeyOfADocumentIsThatDocument() {
        RecordDecoder decoder =
                decoder(List.of(ColumnDef.of("k", SqlType.JSONB)), List.of(0), Map.of("key_format", "text"));
        assertThat(outcome(decoder, "{}".getBytes(UTF_8), SqlType.JSONB, 0)).isEqualTo("1");
    }

    @Test
    void knowsEachFormOfDebeziumsPlaceholder() {
        String text = "__debezium_unavailable_value";
        Cell any = new Cell("v", SqlType.TEXT, null);
        String days = text.chars().boxed().toList().toString();
        for (String value : List.of(
                "{'schema': {'name': 'io.debezium.data.Json'}, 'payload': '{\\'%1$s\\':\\'%1$s\\'}'}".formatted(text),
                "{'schema': {'items': {'name': 'io.debezium.time.Date'}}, 'payload': " + days + "}",
                "{'schema': {'type': 'string'}, 'payload': '" + HexFormat.of().formatHex(text.getBytes(UTF_8))
                        + "'}")) {
            Debezium.Part part =
                    Debezium.ofJson(Json.read(value.replace('\'', '"').getBytes(UTF_8)));
            assertThat(part.convert(any, part.content())).as(value).isSameAs(Debezium.UNCHANGED);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "logicalType": "decimal", "precision": 9, "scale": 2                                           | 12.34
            "logicalType": "decimal", "precision": 9                                                       | 1234
            "logicalType": "decimal", "precision": "9", "scale": "2"                                       | 12.34
            "connect.name": "org.apache.kafka.connect.data.Decimal", "connect.parameters": {"scale": "2"} | 12.34
            "logicalType": "decimal", "precision": 9, "scale": "two"                                       |
            "connect.name": "org.apache.kafka.connect.data.Decimal"                                        |
            """)
    void anAvroDecimalHasItsSchemasScaleOrIsUnreadable(String meaning, @Nullable BigDecimal expected) {
        Schema schema = new Schema.Parser().parse("{\"type\": \"bytes\", " + meaning + "}");
        Object read = AvroValues.read(schema, new byte[] {4, 0x04, (byte) 0xD2}, 0);
        assertThat(read instanceof LogicalTypes.Unreadable ? null : read).isEqualTo(expected);
    }

    @Test
    void anAliasInAnotherCaseIsNoSecondField() {
        Schema schema = new Schema.Parser().parse("""
                {"type": "record", "name": "r", "fields": [{"name": "truckId", "type": "int", "aliases": ["truckID", "TruckId"]}]}""");
        TableDef table = new TableDef(TABLE, "s", "t", List.of(ColumnDef.of("truckid", SqlType.INT4)), List.of());
        Datum[] row = new Datum[1];
        new Fields(table, List.of(new Cell("truckid", SqlType.INT4, null)), new int[] {0})
                .read(AvroValues.read(schema, new byte[] {14}, 0), row, Cell::of);
        assertThat(row).containsExactly(Datum.of(7));
    }

    @Test
    void anArrayIsRefusedAsSoonAsItIsTooBig() {
        SqlType padded = SqlType.named("bpchar", List.of(1_000_000)).array();
        String elements = "\"\",".repeat(20) + "[]";
        RecordDecoder decoder = decoder(List.of(ColumnDef.of("v", padded)), List.of(), Map.of());
        assertThat(outcome(decoder, ("{\"v\": [" + elements + "]}").getBytes(UTF_8), padded, 0))
                .isEqualTo("bad: column v: its row would have over 16 MB");
    }

    @Test
    void aDamagedRecordIsARowOrAnErrorWithAReasonOfOurs() {
        List<ColumnDef> columns = List.of(
                ColumnDef.of("a", SqlType.INT4),
                ColumnDef.of("b", SqlType.TIMESTAMPTZ),
                ColumnDef.of("c", SqlType.NUMERIC.array()),
                ColumnDef.of("d", SqlType.JSONB));
        RecordDecoder decoder = decoder(columns, List.of(), Map.of("epoch_unit", "ms"));
        byte[] sound = "{\"a\": 12, \"b\": 1700000000000, \"c\": [1.5e3, null], \"d\": {\"é\": [true, \"\\u0041\"]}}"
                .getBytes(UTF_8);
        Random random = new Random(1);
        for (int i = 0; i < 50_000; i++) {
            byte[] damaged = sound.clone();
            damaged[random.nextInt(damaged.length)] =
                    random.nextBoolean() ? (byte) random.nextInt() : sound[random.nextInt(sound.length)];
            assertThat(outcome(decoder, damaged, SqlType.INT4, 0)).matches("(?s)-?\\d+|null|bad: (it|column) .*");
        }
    }

    @Test
    void damagedAvroCostsNoMoreThanItsBytes() {
        Schema schema = new Schema.Parser().parse("""
                {"type": "record", "name": "r", "fields": [{"name": "s", "type": "string"}, {"name": "nulls", "type": {"type": "array", "items": "null"}},
                    {"name": "next", "type": ["null", "r"]}]}""");
        byte[] huge = {(byte) 0xF0, (byte) 0xFF, (byte) 0xFF, (byte) 0xFF, 0x07};
        byte[] deep = new byte[30_000];
        IntStream.range(0, deep.length / 3).forEach(level -> deep[3 * level + 2] = 2);
        for (byte[] bytes :
                List.of(huge, ByteBuffer.allocate(6).put((byte) 0).put(huge).array(), deep)) {
            assertThatThrownBy(() -> AvroValues.read(schema, bytes, 0))
                    .isInstanceOf(BadRecord.class)
                    .hasMessageMatching(".*(said to have|too many values).*");
        }
    }
}
