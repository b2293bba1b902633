package io.freshet.pgcatalog;

import io.freshet.catalog.CatalogObject;
import io.freshet.core.Check;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.ValueType;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Collects the rows of one of the catalogs' relations. A column that is not set is NULL or, if it can't be, false, zero or empty. */
public final class Sheet {
    private static final int BATCH_ROWS = 1024;

    private final boolean withQueries;
    private final List<Relation.Column> columns;
    private final Map<String, Integer> places = new HashMap<>();
    private final Datum[] blank;
    private final List<RowBatch> batches = new ArrayList<>();
    private final RowBuilder encoded = new RowBuilder();
    private RowBatch.Builder batch = RowBatch.builder();
    private Datum[] current = {};

    public Sheet(String relation) {
        this(relation, true);
    }

    Sheet(String relation, boolean withQueries) {
        this.withQueries = withQueries;
        this.columns = SystemTables.named(relation).columns();
        this.blank = new Datum[columns.size()];
        for (Relation.Column column : columns) {
            places.put(column.name(), column.number() - 1);
            TypeKind kind = column.type().kind();
            blank[column.number() - 1] = !column.definition().notNull()
                    ? Datum.NULL
                    : kind.isPlainWord() || kind.isFloat() || kind.namesObjects() ? Datum.of(0) : Datum.of("");
        }
    }

    /** Starts the next row. */
    public Sheet row() {
        finishRow();
        current = blank.clone();
        return this;
    }

    /** See {@link #datum} for the values. */
    public Sheet set(String column, @Nullable Object value) {
        int place = Check.notNull(places.get(column), column);
        current[place] = value == null ? blank[place] : datum(value);
        return this;
    }

    Sheet setQuery(String column, Image image, Relation view) {
        return withQueries ? set(column, Definitions.ofView(image, view)) : this;
    }

    /** Gives one value to several columns. */
    public Sheet setEach(@Nullable Object value, String... names) {
        for (String name : names) {
            set(name, value);
        }
        return this;
    }

    /** For code that fills several relations whose columns overlap. */
    Sheet setIfPresent(String column, @Nullable Object value) {
        return places.containsKey(column) ? set(column, value) : this;
    }

    /** The standard's three columns for a name, such as {@code table_catalog}, {@code table_schema} and {@code table_name}. */
    Sheet setName(String prefix, String schema, String name) {
        return set(prefix + "_catalog", CatalogObject.DATABASE.name())
                .set(prefix + "_schema", schema)
                .set(prefix + "_name", name);
    }

    Sheet set(Facts.Fact fact) {
        fact.values().forEach((column, text) -> {
            SqlType type =
                    columns.get(Check.notNull(places.get(column), column)).type();
            set(
                    column,
                    type.kind() == TypeKind.REGPROC
                            ? Routine.builtInName(Long.parseLong(text))
                            : ValueType.of(type).parse(text));
        });
        return this;
    }

    public List<RowBatch> finish() {
        finishRow();
        return batch.isEmpty() ? batches : Lists.append(batches, batch.build());
    }

    private void finishRow() {
        if (current.length == 0) {
            return;
        }
        encoded.clear();
        for (Datum value : current) {
            value.addTo(encoded);
        }
        current = new Datum[0];
        if (batch.add(1, encoded).size() == BATCH_ROWS) {
            batches.add(batch.build());
            batch = RowBatch.builder();
        }
    }

    /** Takes null, a Datum, a String, a Boolean, a Character, a number, or a List or Optional of those. */
    public static Datum datum(@Nullable Object value) {
        return switch (value) {
            case null -> Datum.NULL;
            case Datum datum -> datum;
            case String text -> Datum.of(text);
            case Boolean truth -> Datum.of(truth.booleanValue());
            case Character letter -> Datum.of(letter.charValue());
            case Double real -> Datum.ofDouble(real);
            case Optional<?> perhaps -> datum(perhaps.orElse(null));
            case List<?> elements ->
                ArrayValues.of(elements.stream().map(Sheet::datum).toList());
            default -> Datum.of(((Number) value).longValue());
        };
    }
}
