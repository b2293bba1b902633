package io.freshet.e2e.postgres;

import java.util.List;
import java.util.SplittableRandom;

/**
 * Draws columns' types, and values of them as SQL.
 *
 * @param mood the name of an enum
 * @param fixedWidth whether only such types are drawn as need no TOAST table
 */
record RandomValues(SplittableRandom random, String mood, boolean fixedWidth) {
    /** Too long and too random to stay in its row. */
    static final String TOASTED = "(SELECT string_agg(md5(g::text), '') FROM generate_series(1, 200) g)";

    private static final List<String> FIXED_TYPES = List.of("integer", "bigint", "date", "money");
    private static final List<String> TYPES = List.of(
            "integer",
            "bigint",
            "numeric(8,2)",
            "character varying(40)",
            "text",
            "text COLLATE \"en-x-icu\"",
            "cidr",
            "inet",
            "integer[]",
            "int4range",
            "money");

    String type() {
        return random.nextInt(4) == 0 ? mood : pick(fixedWidth ? FIXED_TYPES : TYPES);
    }

    /** What a migration would change the type to. */
    static String widened(String type) {
        return switch (type) {
            case "integer" -> "bigint";
            case "bigint", "money" -> "numeric(20,2)";
            case "numeric(8,2)" -> "numeric(12,2)";
            case "character varying(40)" -> "character varying(80)";
            case "text" -> "character varying";
            case "cidr" -> "inet";
            case "date" -> "timestamp";
            case "integer[]" -> "bigint[]";
            default -> "text";
        };
    }

    String value(String type) {
        return random.nextInt(8) == 0
                ? "NULL::" + type
                : type.equals("text") && random.nextInt(4) == 0 ? TOASTED : constant(type);
    }

    String constant(String type) {
        int n = random.nextInt(20);
        String text = switch (type.replaceAll("\\(.*| .*", "")) {
            case "integer", "bigint" -> Integer.toString(n);
            case "numeric", "money" -> n + ".25";
            case "cidr", "inet" -> "10.0.0." + n + "/32";
            case "date", "timestamp" -> "2026-01-" + (n + 1);
            case "integer[]", "bigint[]" -> "{" + n + ",NULL}";
            case "int4range" -> "[0," + n + ")";
            default ->
                type.equals(mood)
                        ? pick(List.of("low", "high", "mid"))
                        : pick(List.of("a", "B", "é", "tab\there", "back\\slash")) + n;
        };
        return "('" + text + "'::" + type + ")";
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
