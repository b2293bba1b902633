package io.freshet.kafka.decode;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.freshet.expr.Datum;
import io.freshet.plan.TableDef;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives some of a row's columns the fields of their names. A column that no field is spelled like takes one that differs only in case,
 * since SQL folds the names that it is given. It belongs to one thread.
 */
final class Fields {
    private static final int NONE = Integer.MIN_VALUE;
    private static final int MOST_REMEMBERED = 1024;

    private enum Found {
        NOTHING,
        OTHER_CASE,
        TWO_OTHER_CASES,
        EXACTLY
    }

    private final List<Cell> cells;
    private final int[] places;
    private final Found[] found;
    private final @Nullable String[] filledBy;
    private final Map<String, Integer> folded = new HashMap<>();

    /** The complement of a place stands for a match in another case. */
    private final Map<String, Integer> byName = new HashMap<>();

    Fields(TableDef table, List<Cell> cells, int[] places) {
        this.cells = cells;
        this.places = places;
        this.found = new Found[cells.size()];
        this.filledBy = new String[cells.size()];
        for (int place : places) {
            String name = table.columns().get(place).name();
            byName.put(name, place);
            folded.merge(name.toLowerCase(Locale.ROOT), ~place, (_, _) -> NONE);
        }
    }

    boolean isEmpty() {
        return places.length == 0;
    }

    /** Reads the JSON object that the parser is at the start of. */
    Datum[] read(JsonParser parser, Datum[] row) throws IOException {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            parser.skipChildren();
            throw new BadRecord("it is not a JSON object");
        }
        start(row);
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            int place = claim(name);
            parser.nextToken();
            if (place == NONE) {
                parser.skipChildren();
            } else {
                row[place] = cells.get(place).at(parser);
            }
        }
        finish();
        return row;
    }

    void read(@Nullable Object record, Datum[] row, BiFunction<Cell, @Nullable Object, Datum> conversion) {
        if (!(record instanceof Map<?, ?> fields)) {
            throw new BadRecord("it has no named fields");
        }
        start(row);
        fields.forEach((name, value) -> set(name.toString(), name.toString(), value, row, conversion));
        if (record instanceof AvroValues.Aliased aliased) {
            aliased.aliases().forEach((alias, name) -> {
                if (!fields.containsKey(alias) && !isFilledBy(name, alias)) {
                    set(name, alias, fields.get(name), row, conversion);
                }
            });
        }
        finish();
    }

    /** @param name the field's own, or an alias */
    private void set(
            String field,
            String name,
            @Nullable Object value,
            Datum[] row,
            BiFunction<Cell, @Nullable Object, Datum> conversion) {
        int place = claim(name);
        if (place != NONE) {
            row[place] = conversion.apply(cells.get(place), value);
            filledBy[place] = field;
        }
    }

    /** Whether an alias names a column that its field already has. */
    private boolean isFilledBy(String field, String alias) {
        int known = lookUp(alias);
        int place = known < 0 ? ~known : known;
        return known != NONE && found[place] != Found.NOTHING && field.equals(filledBy[place]);
    }

    private void start(Datum[] row) {
        for (int place : places) {
            row[place] = Datum.NULL;
            found[place] = Found.NOTHING;
        }
    }

    private void finish() {
        for (int place : places) {
            if (found[place] == Found.TWO_OTHER_CASES) {
                throw cells.get(place).bad("two fields have its name, in other cases");
            }
        }
    }

    private int lookUp(String name) {
        Integer known = byName.get(name);
        if (known == null) {
            known = folded.getOrDefault(name.toLowerCase(Locale.ROOT), NONE);
            if (byName.size() < MOST_REMEMBERED + places.length) {
                byName.put(name, known);
            }
        }
        return known;
    }

    /** The place that a field of this name fills. Of two that are spelled alike the last counts, as in {@code jsonb}. */
    private int claim(String name) {
        int known = lookUp(name);
        if (known >= 0) {
            found[known] = Found.EXACTLY;
            return known;
        }
        if (known == NONE || found[~known] == Found.EXACTLY) {
            return NONE;
        }
        found[~known] = found[~known] == Found.NOTHING ? Found.OTHER_CASE : Found.TWO_OTHER_CASES;
        return ~known;
    }
}
