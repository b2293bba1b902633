package io.freshet.kafka.decode;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.catalog.Property;
import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Declaration;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a declared table's options say.
 *
 * @param epochUnit of numbers that stand for times, or null if none may
 * @param metadata the place of each column that gets something other than a field
 */
public record TableSpec(
        TableDef table,
        String topic,
        Format format,
        Format keyFormat,
        Envelope envelope,
        boolean startsAtEnd,
        @Nullable ChronoUnit epochUnit,
        Map<Metadata, Integer> metadata) {
    private static final String ERRORS_SUFFIX = "_errors";
    private static final int MOST_NAME_BYTES = 63;
    private static final Map<String, ChronoUnit> UNITS =
            Map.of("s", ChronoUnit.SECONDS, "ms", ChronoUnit.MILLIS, "us", ChronoUnit.MICROS, "ns", ChronoUnit.NANOS);
    private static final List<String> OPTIONS = Stream.concat(
                    Stream.of(
                            "topic",
                            "format",
                            "envelope",
                            "key_format",
                            "start",
                            "epoch_unit",
                            Property.Expiry.BY,
                            Property.Expiry.AFTER),
                    Stream.of(Metadata.values()).map(Metadata::option))
            .toList();

    public enum Format {
        JSON,
        AVRO,
        TEXT
    }

    public enum Envelope {
        APPEND,
        UPSERT,
        DEBEZIUM
    }

    /** What a record has beside its fields. */
    public enum Metadata {
        PARTITION,
        OFFSET,
        TIMESTAMP,
        KEY,
        HEADERS,
        VALUE;

        String option() {
            return name().toLowerCase(Locale.ROOT) + "_column";
        }

        boolean fits(SqlType type) {
            return switch (this) {
                case PARTITION -> type.kind() == TypeKind.INT4 || type.kind() == TypeKind.INT8;
                case OFFSET -> type.kind() == TypeKind.INT8;
                case TIMESTAMP -> type.kind() == TypeKind.TIMESTAMPTZ;
                case HEADERS -> type.kind() == TypeKind.JSONB;
                case KEY, VALUE -> true;
            };
        }
    }

    /** Refuses with a {@link SqlException} what no table could be declared with. */
    public static TableSpec of(TableDef table) {
        Map<String, String> options =
                Check.notNull(table.declaration(), "the declaration").options();
        for (String option : options.keySet()) {

            if (!OPTIONS.contains(option)) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR,
                        "unknown option \"" + option + "\": the options are " + String.join(", ", OPTIONS));
            }
        }
        String topic = options.getOrDefault("topic", "");
        require(
                topic.matches("[\\w.-]{1,249}"),
                "a table of source " + table.source()
                        + " needs WITH (topic = '...'), of 1 to 249 letters, digits, '.', '_' and '-'");
        Format format = choice(options, "format", Format.JSON, Format.AVRO);
        Envelope envelope = table.primaryKey().isEmpty()
                ? choice(options, "envelope", Envelope.APPEND, Envelope.UPSERT, Envelope.DEBEZIUM)
                : choice(options, "envelope", Envelope.UPSERT, Envelope.APPEND, Envelope.DEBEZIUM);
        Format keyFormat = options.containsKey("key_format")
                ? choice(options, "key_format", Format.values())
                : envelope == Envelope.APPEND ? Format.TEXT : format;
        TableSpec spec = new TableSpec(
                table,
                topic,
                format,
                keyFormat,
                envelope,
                choice(options, "start", "earliest", "latest").equals("latest"),
                options.containsKey("epoch_unit")
                        ? UNITS.get(choice(options, "epoch_unit", "s", "ms", "us", "ns"))
                        : null,
                metadataOf(table, options));
        spec.check();
        return spec;
    }

    public boolean isKeyed() {
        return envelope != Envelope.APPEND;
    }

    public boolean needsRegistry() {
        return format == Format.AVRO || keyFormat == Format.AVRO;
    }

    public String errorsName() {
        return table.name() + ERRORS_SUFFIX;
    }

    /** The table that keeps its bad records, as {@link RecordDecoder} fills it. */
    public TableDef errors() {
        long id = Check.notNull(table.declaration(), "the declaration").partner();
        List<ColumnDef> columns = List.of(
                ColumnDef.of("partition", SqlType.INT4),
                ColumnDef.of("record_offset", SqlType.INT8),
                ColumnDef.of("sent_at", SqlType.TIMESTAMPTZ),
                ColumnDef.of("key", SqlType.BYTEA),
                ColumnDef.of("value", SqlType.BYTEA),
                ColumnDef.of("reason", SqlType.TEXT));
        return new TableDef(id, table.source(), errorsName(), columns, List.of())
                .with(Upstream.declared(
                        id,
                        columns.size(),
                        new Declaration(Map.of(), Datum.NULL, table.relation(), Declaration.Kind.ERRORS, false)));
    }

    private void check() {
        require(
                isKeyed() || table.primaryKey().isEmpty(),
                "an append table has no primary key, since nothing keeps records from repeating one");
        require(
                !isKeyed() || !table.primaryKey().isEmpty(),
                "an upsert or Debezium table needs a primary key, whose columns come from the records' keys");
        require(keyFormat != Format.TEXT || table.primaryKey().size() <= 1, "a key of text can fill only one column");
        require(
                errorsName().getBytes(UTF_8).length <= MOST_NAME_BYTES,
                "the table's name must leave room for \"" + ERRORS_SUFFIX + "\", in " + MOST_NAME_BYTES + " bytes");
        require(
                metadata.values().stream().noneMatch(table.primaryKey()::contains),
                "the primary key's columns come from the records' keys, so no option may name one");
        require(Set.copyOf(metadata.values()).size() == metadata.size(), "two options name the same column");
        if (table.columns().isEmpty()) {
            throw SqlException.unsupported("a table of a topic without columns");
        }
        if (table.columns().stream().anyMatch(column -> column.defaultValue() != null)) {
            throw SqlException.unsupported("a default in a table of a topic");
        }
    }

    private static Map<Metadata, Integer> metadataOf(TableDef table, Map<String, String> options) {
        Map<Metadata, Integer> places = new EnumMap<>(Metadata.class);
        for (Metadata each : Metadata.values()) {
            String name = options.get(each.option());
            if (name != null) {
                int place = ColumnDef.indexOf(table.columns(), name);
                if (place < 0) {
                    throw new SqlException(
                            SqlState.UNDEFINED_COLUMN,
                            "column \"" + name + "\" named in " + each.option() + " does not exist");
                }
                require(
                        each.fits(table.columns().get(place).type()),
                        "column \"" + name
                                + "\" has the wrong type: a partition is an int, an offset a bigint, a timestamp a timestamptz, and headers are jsonb");
                places.put(each, place);
            }
        }
        return places;
    }

    /** The first is the default. */
    @SafeVarargs
    private static <T> T choice(Map<String, String> options, String option, T... choices) {
        List<String> names = new ArrayList<>();
        for (T choice : choices) {
            names.add(choice.toString().toLowerCase(Locale.ROOT));
            if (options.getOrDefault(option, names.getFirst()).equalsIgnoreCase(names.getLast())) {
                return choice;
            }
        }
        throw new SqlException(
                SqlState.INVALID_PARAMETER_VALUE, "\"" + option + "\" must be one of " + String.join(", ", names));
    }

    private static void require(boolean condition, String advice) {
        if (!condition) {
            throw new SqlException(SqlState.INVALID_TABLE_DEFINITION, advice);
        }
    }
}
