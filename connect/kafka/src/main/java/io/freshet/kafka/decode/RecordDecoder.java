package io.freshet.kafka.decode;

import io.freshet.connect.api.Edits;
import io.freshet.connect.api.StampedEdits;
import io.freshet.core.Check;
import io.freshet.core.ClusterVersion;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Times;
import io.freshet.expr.value.Utf8;
import io.freshet.kafka.decode.TableSpec.Envelope;
import io.freshet.kafka.decode.TableSpec.Format;
import io.freshet.kafka.decode.TableSpec.Metadata;
import io.freshet.plan.TableDef;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Turns one table's records into {@link Edits}. It belongs to one thread.
 *
 * <p>A row that has no key of its own is stored under its record's serial number. Such keys only rise, so the log need not look for
 * them on disk, and the oldest rows are the first.
 */
public final class RecordDecoder {
    /** A bad record is kept up to here, so that its key and value fit one row. */
    private static final int MOST_KEPT_BYTES = Edits.MOST_ROW_BYTES / 4;

    private static final int MOST_REASON_LENGTH = 500;

    private final TableSpec spec;
    private final TableDef table;
    private final long errorsId;
    private final @Nullable Registry registry;
    private final List<Cell> cells;
    private final Fields keyFields;
    private final Fields valueFields;
    private final Metadata[] metadata;
    private final int[] metadataPlaces;
    private final Datum[] values;
    private final RowBuilder key = new RowBuilder();
    private final RowBuilder row = new RowBuilder();
    private final boolean isPartial;
    private long unbrokenFrom;

    /** What has become of a record. */
    public enum Outcome {
        TAKEN,
        BAD,
        /** It says that the table is to be emptied, and has made no edit. */
        TRUNCATION
    }

    /** The registry must have been {@linkplain #prepare prepared} for each record. */
    public RecordDecoder(TableSpec spec, long errorsId, @Nullable Registry registry) {
        this.spec = spec;
        this.table = spec.table();
        this.errorsId = errorsId;
        this.registry = registry;
        this.cells = table.columns().stream()
                .map(column -> new Cell(column.name(), column.type(), spec.epochUnit()))
                .toList();
        this.keyFields = new Fields(
                table,
                cells,
                table.primaryKey().stream().mapToInt(place -> place).toArray());
        this.valueFields = new Fields(
                table,
                cells,
                IntStream.range(0, cells.size())
                        .filter(place -> !table.primaryKey().contains(place)
                                && !spec.metadata().containsValue(place))
                        .toArray());
        this.metadata = spec.metadata().keySet().toArray(Metadata[]::new);
        this.metadataPlaces =
                spec.metadata().values().stream().mapToInt(place -> place).toArray();
        this.values = new Datum[cells.size()];
        this.isPartial = spec.envelope() == Envelope.DEBEZIUM && ClusterVersion.spoken() >= 8;
    }

    /** Fetches the schemas that a record names. */
    public static void prepare(TableSpec spec, Registry registry, ConsumerRecord<byte[], byte[]> record)
            throws IOException {
        if (spec.keyFormat() == Format.AVRO) {
            registry.prepare(record.key());
        }
        if (spec.format() == Format.AVRO) {
            registry.prepare(record.value());
        }
    }

    /** Adds a row of errors that is about no one record. */
    public static void note(RowBuilder out, long errorsId, long serial, int partition, long offset, String reason) {
        RowBuilder row = new RowBuilder()
                .addWord(partition)
                .addWord(offset)
                .addNull()
                .addNull()
                .addNull()
                .addText(reason);
        Edits.insert(out, errorsId, Slice.of(new RowBuilder().addWord(serial)), Slice.of(row));
    }

    /**
     * Adds a record's edits.
     *
     * @param unbrokenFrom as for {@link StampedEdits#putPartial}
     */
    public Outcome decode(ConsumerRecord<byte[], byte[]> record, long serial, long unbrokenFrom, RowBuilder out) {
        this.unbrokenFrom = unbrokenFrom;
        return decode(record, serial, false, out);
    }

    /** For a record that may be from before the table was emptied, or from after. Its row is unknown. */
    public Outcome decodeBesideTruncation(ConsumerRecord<byte[], byte[]> record, long serial, RowBuilder out) {
        return decode(record, serial, true, out);
    }

    private Outcome decode(ConsumerRecord<byte[], byte[]> record, long serial, boolean isUnordered, RowBuilder out) {
        try {
            if (spec.isKeyed()) {
                return put(record, isUnordered, out);
            }
            if (record.value() == null && !valueFields.isEmpty()) {
                throw new BadRecord("it has no value");
            }
            readValue(record.value());
            Edits.insert(out, table.id(), Slice.of(key.clear().addWord(serial)), rowOf(record));
            return Outcome.TAKEN;
        } catch (RuntimeException e) {
            // Whatever a library throws on these bytes, it would throw again.
            keep(record, serial, e instanceof BadRecord bad ? bad.reason() : e.toString(), out);
            return Outcome.BAD;
        }
    }

    private Outcome put(ConsumerRecord<byte[], byte[]> record, boolean isUnordered, RowBuilder out) {
        try {
            if (spec.envelope() == Envelope.DEBEZIUM
                    && record.key() == null
                    && record.value() != null
                    && Debezium.isTruncation(partOf(record.value(), spec.format()))) {
                return Outcome.TRUNCATION;
            }
            readKey(record.key());
        } catch (RuntimeException e) {
            useRawKey(record);
            stamp(
                    record,
                    record.value() == null
                            ? null
                            : failure(
                                    record, "that can't be read", "A record with the same key and no value clears it"),
                    out);
            throw new BadRecord("its key can't be read: " + (e instanceof BadRecord bad ? bad.reason() : e));
        }
        try {
            boolean hasRow = record.value() != null;
            if (hasRow && spec.envelope() == Envelope.DEBEZIUM) {
                Debezium.Part event = partOf(record.value(), spec.format());
                if (Debezium.isTruncation(event)) {
                    return Outcome.TRUNCATION;
                }
                Object after = Debezium.rowAfter(event);
                hasRow = after != null;
                if (hasRow) {
                    valueFields.read(after, values, event::convert);
                }
            } else if (hasRow) {
                readValue(record.value());
            }
            if (hasRow && isUnordered) {
                throw new BadRecord(
                        "it has the timestamp of a truncation in another partition, so either may be the later");
            }
            stamp(record, hasRow ? rowOf(record) : null, out);
            return Outcome.TAKEN;
        } catch (RuntimeException e) {
            stamp(record, failure(record, "whose last record is bad", "A later record for the key mends it"), out);
            throw e;
        }
    }

    private void stamp(ConsumerRecord<byte[], byte[]> record, @Nullable Slice stored, RowBuilder out) {
        if (isPartial) {
            StampedEdits.putPartial(
                    out,
                    table.id(),
                    Slice.of(key),
                    stored,
                    record.partition(),
                    record.timestamp(),
                    record.offset(),
                    unbrokenFrom);
        } else {
            StampedEdits.put(out, table.id(), Slice.of(key), stored, record.partition(), record.timestamp());
        }
    }

    private Slice failure(ConsumerRecord<byte[], byte[]> record, String what, String remedy) {
        return Slice.of(StampedEdits.addFailed(
                row.clear(),
                table,
                what + ", at offset " + record.offset() + " of partition " + record.partition() + ": see "
                        + table.source() + "." + spec.errorsName() + ". " + remedy));
    }

    /** Keys are compared by their values, so that another schema or spelling of one is still the same. */
    private void readKey(byte @Nullable [] bytes) {
        if (bytes == null) {
            throw new BadRecord("there is none");
        }
        int first = table.primaryKey().getFirst();
        if (spec.keyFormat() == Format.TEXT) {
            values[first] = whole(bytes, Format.TEXT, cells.get(first));
        } else {
            Debezium.Part part = partOf(bytes, spec.keyFormat());
            BiFunction<Cell, @Nullable Object, Datum> conversion = spec.envelope() == Envelope.DEBEZIUM
                    ? part::convert
                    : spec.keyFormat() == Format.JSON ? Cell::ofJson : Cell::of;
            if (table.primaryKey().size() == 1 && !(part.content() instanceof Map)) {
                values[first] = conversion.apply(cells.get(first), part.content());
            } else {
                keyFields.read(part.content(), values, conversion);
            }
        }
        key.clear();
        for (int place : table.primaryKey()) {
            if (values[place].isNull() || values[place] instanceof Datum.Failure) {
                throw cells.get(place).bad("the key has no value for it");
            }
            cells.get(place).key(values[place]).addTo(key);
        }
        if (key.length() > MOST_KEPT_BYTES) {
            throw new BadRecord("it has over " + (MOST_KEPT_BYTES >> 20) + " MB");
        }
    }

    /** No key that was read has an error in it. */
    private void useRawKey(ConsumerRecord<byte[], byte[]> record) {
        key.clear().addError(new SqlError(SqlState.DATA_EXCEPTION, ""));
        addKept(key, record.key());
    }

    private void readValue(byte @Nullable [] bytes) {
        if (bytes == null || valueFields.isEmpty()) {
            return;
        }
        if (spec.format() == Format.JSON) {
            Json.read(bytes, parser -> valueFields.read(parser, values));
        } else {
            valueFields.read(avro(bytes), values, Cell::of);
        }
    }

    private Debezium.Part partOf(byte[] bytes, Format format) {
        if (format == Format.AVRO) {
            return new Debezium.Part(avro(bytes), true);
        }
        return spec.envelope() == Envelope.DEBEZIUM
                ? Debezium.ofJson(Json.read(bytes))
                : new Debezium.Part(Json.read(bytes), false);
    }

    private @Nullable Object avro(byte[] bytes) {
        return Check.notNull(registry, "the registry").read(bytes);
    }

    private Slice rowOf(ConsumerRecord<byte[], byte[]> record) {
        for (int i = 0; i < metadata.length; i++) {
            values[metadataPlaces[i]] = metadataOf(record, metadata[i], cells.get(metadataPlaces[i]));
        }
        row.clear();
        for (int place = 0; place < values.length; place++) {
            Datum value = values[place];
            if (value.isNull() && table.columns().get(place).notNull()) {
                throw cells.get(place).bad("it is NOT NULL, and the record has no value for it");
            } else if (value instanceof Datum.Failure) {
                Edits.addUnchanged(row);
            } else {
                value.addTo(row);
            }
        }
        if (row.length() > Edits.MOST_ROW_BYTES) {
            throw new BadRecord("its row would have over " + (Edits.MOST_ROW_BYTES >> 20) + " MB");
        }
        return Slice.of(row);
    }

    private Datum metadataOf(ConsumerRecord<byte[], byte[]> record, Metadata wanted, Cell cell) {
        return switch (wanted) {
            case PARTITION -> Datum.of(record.partition());
            case OFFSET -> Datum.of(record.offset());
            case TIMESTAMP -> cell.of(record.timestamp() < 0 ? null : Instant.ofEpochMilli(record.timestamp()));
            case KEY -> whole(record.key(), spec.keyFormat(), cell);
            case VALUE -> whole(record.value(), spec.format(), cell);
            case HEADERS -> {
                Map<String, @Nullable String> headers = new HashMap<>();
                for (Header header : record.headers()) {
                    headers.put(header.key(), textOf(header.value()));
                }
                yield cell.of(headers);
            }
        };
    }

    private Datum whole(byte @Nullable [] bytes, Format format, Cell cell) {
        TypeKind kind = cell.type().kind();
        if (bytes == null || kind == TypeKind.BYTEA) {
            return cell.of(bytes);
        }
        return switch (format) {
            case AVRO -> cell.of(avro(bytes));
            case JSON -> kind.isString() ? cell.of(bytes) : cell.ofJson(Json.read(bytes));
            case TEXT ->
                kind == TypeKind.JSON || kind == TypeKind.JSONB ? cell.ofJson(Json.read(bytes)) : cell.of(bytes);
        };
    }

    /** A header that is no text is written in hexadecimal, as SQL writes bytes. */
    private static @Nullable String textOf(byte @Nullable [] bytes) {
        try {
            return bytes == null ? null : Utf8.decode(bytes, 0, bytes.length);
        } catch (SqlException _) {
            return "\\x" + HexFormat.of().formatHex(bytes);
        }
    }

    private void keep(ConsumerRecord<byte[], byte[]> record, long serial, String reason, RowBuilder out) {
        row.clear().addWord(record.partition()).addWord(record.offset());
        if (record.timestamp() < 0 || record.timestamp() > Times.END_OF_TIMESTAMPS * (Times.MICROS_PER_DAY / 1000)) {
            row.addNull();
        } else {
            row.addWord(Times.UNIX_EPOCH + record.timestamp() * 1000);
        }
        addKept(row, record.key());
        addKept(row, record.value());
        row.addText(reason.substring(0, Math.min(reason.length(), MOST_REASON_LENGTH))
                .replace('\0', ' '));
        Edits.insert(out, errorsId, Slice.of(key.clear().addWord(serial)), Slice.of(row));
    }

    private static void addKept(RowBuilder to, byte @Nullable [] bytes) {
        if (bytes == null) {
            to.addNull();
        } else {
            to.addBytes(bytes, 0, Math.min(bytes.length, MOST_KEPT_BYTES));
        }
    }
}
