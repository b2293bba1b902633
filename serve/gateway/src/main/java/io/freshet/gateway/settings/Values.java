package io.freshet.gateway.settings;

import io.freshet.core.SqlException;
import io.freshet.expr.value.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Checks settings' values and gives their usual spellings. A bad value is an {@link IllegalArgumentException}, and one
 * that only PostgreSQL takes is an {@link UnsupportedOperationException}.
 */
final class Values {
    private static final int MAX_LABEL = 63;
    private static final Pattern DURATION = Pattern.compile("\\s*(\\d+(?:\\.\\d*)?)\\s*(us|ms|s|min|h|d)?\\s*");

    private enum Unit {
        D(86_400_000),
        H(3_600_000),
        MIN(60_000),
        S(1000),
        MS(1),
        US(0.001);

        final double millis;

        Unit(double millis) {
            this.millis = millis;
        }
    }

    private static final Pattern LISTED_NAME =
            Pattern.compile("\\s*+(?:\"((?:[^\"]++|\"\")*+)\"|([^\\s,\"]++))\\s*+(,|\\z)");
    private static final int MOST_NAMES = 100;

    private Values() {}

    /** A setting with one value, whose spellings match the pattern. */
    static UnaryOperator<String> only(String value, String spellings) {
        Pattern pattern = Pattern.compile(spellings, Pattern.CASE_INSENSITIVE);
        return text -> {
            if (text.length() > MAX_LABEL || !pattern.matcher(text.strip()).matches()) {
                throw new UnsupportedOperationException();
            }
            return value;
        };
    }

    static UnaryOperator<String> oneOf(String choices) {
        Pattern pattern = Pattern.compile(choices);
        return text -> {
            String lower = text.toLowerCase(Locale.ROOT);
            if (!pattern.matcher(lower).matches()) {
                throw new IllegalArgumentException();
            }
            return lower;
        };
    }

    static String bool(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "on", "true", "t", "yes", "y", "1" -> "on";
            case "off", "false", "f", "no", "n", "0" -> "off";
            default -> throw new IllegalArgumentException();
        };
    }

    static String boolOrDefault(String text) {
        return text.equalsIgnoreCase("default") ? "default" : bool(text);
    }

    static String synchronousCommit(String text) {
        String lower = text.toLowerCase(Locale.ROOT);
        return lower.matches("local|remote_write|remote_apply") ? lower : bool(text);
    }

    /** Any positive number asks for the shortest exact digits. The others round. */
    static String extraFloatDigits(String text) {
        if (text.matches("0|-([1-9]|1[0-5])")) {
            throw SqlException.unsupported("extra_float_digits below 1");
        }
        return oneOf("[1-3]").apply(text);
    }

    /** A transaction keeps its modes itself, and only SET with a value reaches it. */
    static UnaryOperator<String> transactionMode() {
        return _ -> {
            throw SqlException.unsupported("changing a transaction's mode other than by SET with a value");
        };
    }

    /** Short and printable, so that it is safe in a log. */
    static String label(String text) {
        return text.substring(0, Math.min(text.length(), MAX_LABEL)).replaceAll("[^ -~]", "?");
    }

    /** Reads a duration, which is in milliseconds unless it has a unit. */
    static long millis(String text) {
        Matcher matcher = DURATION.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException();
        }
        Unit unit = matcher.group(2) == null
                ? Unit.MS
                : Unit.valueOf(matcher.group(2).toUpperCase(Locale.ROOT));
        double millis = Math.rint(Double.parseDouble(matcher.group(1)) * unit.millis);
        if (millis > Integer.MAX_VALUE) {
            throw new IllegalArgumentException();
        }
        return (long) millis;
    }

    /** A duration in the largest unit that divides it, as PostgreSQL shows one. */
    static String duration(String text) {
        long millis = millis(text);
        for (Unit unit : Unit.values()) {
            if (millis > 0 && millis % (long) unit.millis == 0) {
                return millis / (long) unit.millis + unit.name().toLowerCase(Locale.ROOT);
            }
            if (unit == Unit.MS) {
                break;
            }
        }
        return "0";
    }

    static String searchPath(String text) {
        var _ = names(text);
        return text;
    }

    /** The names in a list such as {@code "$user", public}. */
    static List<String> names(String list) {
        List<String> names = new ArrayList<>();
        for (Matcher item = LISTED_NAME.matcher(list); !list.isBlank(); item.region(item.end(), list.length())) {
            if (!item.lookingAt() || names.size() == MOST_NAMES) {
                throw new IllegalArgumentException();
            }
            names.add(item.group(1) != null ? item.group(1).replace("\"\"", "\"") : Ascii.lower(item.group(2)));
            if (item.group(3).isEmpty()) {
                break;
            }
        }
        return List.copyOf(names);
    }
}
