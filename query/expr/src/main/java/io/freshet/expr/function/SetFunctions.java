package io.freshet.expr.function;

import io.freshet.core.SqlException;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Datum;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Interval;
import io.freshet.expr.value.Numerics;
import io.freshet.expr.value.Times;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The set-returning functions. Each is computed as one array for each of its columns, which a plan then expands into rows. */
public final class SetFunctions {
    /** Splits a series of integers into blocks, so that a long one is never held whole: their first and last values. */
    public static final List<String> SERIES_BLOCKS = List.of("$block_firsts", "$block_lasts");

    private static final long MAX_SERIES = 100_000_000;
    private static final int BLOCK = 1024;

    /**
     * A column of a function's result.
     *
     * @param name null if it takes the function's name, or its alias
     * @param array the built-in function that gives the column's values
     * @param holdsArrays whether each value is an array of text, in its text form
     */
    public record Output(@Nullable String name, String array, boolean holdsArrays) {}

    private SetFunctions() {}

    /** The function's columns; none if it doesn't return a set. */
    public static List<Output> outputs(String name) {
        String array = "$" + name;
        return switch (name) {
            case "unnest",
                    "generate_series",
                    "generate_subscripts",
                    "json_object_keys",
                    "jsonb_object_keys",
                    "jsonb_path_query" -> List.of(new Output(null, array, false));
            case "string_to_table", "regexp_split_to_table" ->
                List.of(new Output(null, name.replace("table", "array"), false));
            case "regexp_matches" -> List.of(new Output(null, array, true));
            case "json_array_elements",
                    "json_array_elements_text",
                    "jsonb_array_elements",
                    "jsonb_array_elements_text" -> List.of(new Output("value", array, false));
            case "json_each", "json_each_text", "jsonb_each", "jsonb_each_text" ->
                List.of(
                        new Output("key", array.replaceAll("each.*", "object_keys"), false),
                        new Output("value", array, false));
            default -> CatalogSets.outputs(name);
        };
    }

    static void define(Library library) {
        library.strict("$unnest(anyarray) anyarray", a -> a.get(0));
        library.strict("$generate_subscripts(anyarray, int4#) int4[]", List.of("", ", bool"), a -> {
            int size = a.word(1) == 1 ? a.elements(0).size() : 0;
            int first = ArrayFunctions.first(a);
            return a.count() > 2 && a.bool(2) ? integers(first + size - 1L, size, -1) : integers(first, size, 1);
        });
        for (String step : List.of("", ", #")) {
            library.strict(
                    "$generate_series(#, #" + step + ") #[]",
                    List.of("int4", "int8"),
                    a -> integers(a.word(0), length(a), step(a)));
            library.strict(("$generate_series(#, #" + step + ") #[]").replace("#", "numeric"), SetFunctions::numerics);
        }
        library.strict("$generate_series(#, #, interval) #[]", TimeOperators.TIMESTAMPS, a -> timestamps(a, a.zone()));
        library.strict(
                "$generate_series(timestamptz, timestamptz, interval, text) timestamptz[]",
                a -> timestamps(a, TimeFunctions.calendar(a, 3)));
        library.strict(SERIES_BLOCKS.getFirst() + "(#, #, #) #[]", List.of("int4", "int8"), a -> blocks(a, 0));
        library.strict(SERIES_BLOCKS.getLast() + "(#, #, #) #[]", List.of("int4", "int8"), a -> blocks(a, BLOCK - 1));
    }

    private static long step(Arguments a) {
        return a.count() > 2 ? a.word(2) : 1;
    }

    private static long length(Arguments a) {
        int direction = direction(Long.signum(step(a)));
        if (Long.compare(a.word(0), a.word(1)) == direction) {
            return 0;
        }
        long steps = Long.divideUnsigned(direction * (a.word(1) - a.word(0)), Math.abs(step(a)));
        if (Long.compareUnsigned(steps, MAX_SERIES) >= 0) {
            throw Errors.limitExceeded("generate_series() can give at most " + MAX_SERIES + " rows");
        }
        return steps + 1;
    }

    private static Datum integers(long first, long length, long step) {
        RowBuilder values = new RowBuilder();
        for (long i = 0; i < length; i++) {
            Errors.checkGrowth(values.length(), values.addWord(first + i * step).length());
        }
        return Datum.of(values.toBytes());
    }

    /** The value at one place of each block, or the series' last. */
    private static Datum blocks(Arguments a, int place) {
        long length = length(a);
        RowBuilder values = new RowBuilder();
        for (long start = 0; start < length; start += BLOCK) {
            values.addWord(a.word(0) + Math.min(start + place, length - 1) * step(a));
        }
        return Datum.of(values.toBytes());
    }

    private static Datum numerics(Arguments a) {
        if (!IntStream.range(0, a.count()).mapToObj(a::get).allMatch(Numerics::isFinite)) {
            throw Errors.invalidParameter("a series cannot have a bound or a step that is NaN or infinite");
        }
        BigDecimal last = Numerics.decimal(a.get(1));
        BigDecimal step = a.count() > 2 ? Numerics.decimal(a.get(2)) : BigDecimal.ONE;
        int direction = direction(step.signum());
        RowBuilder values = new RowBuilder();
        for (BigDecimal value = Numerics.decimal(a.get(0));
                value.compareTo(last) != direction;
                value = value.add(step)) {
            Errors.checkGrowth(values.length(), Numerics.of(value).addTo(values).length());
        }
        return Datum.of(values.toBytes());
    }

    private static Datum timestamps(Arguments a, ZoneId zone) {
        Interval step = a.interval(2);
        int direction = direction(step.signum());
        if (!step.isFinite()) {
            throw Errors.invalidParameter("step size cannot be infinite");
        }
        if (!Times.isFinite(a.word(1)) && Long.compare(a.word(1), a.word(0)) == direction) {
            throw SqlException.unsupported("a series without an end");
        }
        RowBuilder values = new RowBuilder();
        for (long value = a.word(0);
                Long.compare(value, a.word(1)) != direction;
                value = TimeFunctions.plusIn(zone, value, step)) {
            Errors.checkGrowth(values.length(), values.addWord(value).length());
        }
        return Datum.of(values.toBytes());
    }

    private static int direction(int signum) {
        if (signum == 0) {
            throw Errors.invalidParameter("step size cannot equal zero");
        }
        return signum;
    }
}
