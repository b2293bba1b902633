package io.freshet.flink;

import io.freshet.bench.verify.Bag;
import io.freshet.core.Hashing;
import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.util.List;
import org.apache.flink.core.memory.MemorySegment;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.data.binary.BinaryStringData;
import org.apache.flink.table.types.logical.DecimalType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.utils.LogicalTypeChecks;

/** Flink's rows, from the text that the history and the oracle use, and as checksums. */
public final class Values {
    private Values() {}

    /** Reads the values of one line, from the field at {@code first} on. */
    static GenericRowData parse(String[] fields, int first, List<LogicalType> types) {
        GenericRowData row = new GenericRowData(types.size());
        for (int i = 0; i < types.size(); i++) {
            row.setField(i, fields[first + i].equals("\\N") ? null : parse(fields[first + i], types.get(i)));
        }
        return row;
    }

    /** The sum of the rows' hashes. */
    public static long checksum(Bag rows, List<LogicalType> types) {
        long[] sum = {0};
        rows.forEach((line, count) -> sum[0] += count * hash(parse(line.split("\t", -1), 0, types), types));
        return sum[0];
    }

    public static long hash(RowData row, List<LogicalType> types) {
        long hash = 1;
        for (int i = 0; i < types.size(); i++) {
            hash = HashCommon.murmurHash3(hash + (row.isNullAt(i) ? Long.MIN_VALUE : word(row, i, types.get(i))));
        }
        return hash;
    }

    /** Flink's own hash of a string would be a good part of what a query with long ones costs. */
    private static long hash(BinaryStringData text) {
        MemorySegment[] segments = text.getSegments();
        return segments.length == 1 && !segments[0].isOffHeap()
                ? Hashing.hash(segments[0].getArray(), text.getOffset(), text.getSizeInBytes())
                : Hashing.hash(text.toBytes());
    }

    private static Object parse(String text, LogicalType type) {
        return switch (type.getTypeRoot()) {
            case BOOLEAN -> text.startsWith("t");
            case INTEGER -> Integer.valueOf(text);
            case BIGINT -> Long.valueOf(text);
            case CHAR, VARCHAR ->
                StringData.fromBytes(StringData.fromString(text).toBytes());
            case DECIMAL ->
                DecimalData.fromBigDecimal(
                        new BigDecimal(text), ((DecimalType) type).getPrecision(), ((DecimalType) type).getScale());
            case TIMESTAMP_WITHOUT_TIME_ZONE ->
                TimestampData.fromLocalDateTime(LocalDateTime.parse(text.replace(' ', 'T')));
            default -> throw new IllegalArgumentException("Lumen has no " + type);
        };
    }

    private static long word(RowData row, int column, LogicalType type) {
        return switch (type.getTypeRoot()) {
            case INTEGER -> row.getInt(column);
            case BIGINT -> row.getLong(column);
            case CHAR, VARCHAR -> hash((BinaryStringData) row.getString(column));
            case DECIMAL ->
                row.getDecimal(column, LogicalTypeChecks.getPrecision(type), LogicalTypeChecks.getScale(type))
                        .hashCode();
            case TIMESTAMP_WITHOUT_TIME_ZONE ->
                row.getTimestamp(column, LogicalTypeChecks.getPrecision(type)).getMillisecond();
            default -> throw new IllegalArgumentException("no view of Lumen has a " + type);
        };
    }
}
