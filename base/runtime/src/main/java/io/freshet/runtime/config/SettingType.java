package io.freshet.runtime.config;

import io.freshet.core.Check;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** How a setting's text is read, and which values are allowed. */
sealed interface SettingType<T> {
    /** The value, or nothing if the text is not of this type. */
    Optional<T> parse(String text);

    boolean allows(T value);

    /** What is expected, to finish "must be". */
    String expected();

    record Text() implements SettingType<String> {
        @Override
        public Optional<String> parse(String text) {
            return Optional.of(text);
        }

        @Override
        public boolean allows(String value) {
            return true;
        }

        @Override
        public String expected() {
            return "text";
        }
    }

    /** One of an enum's constants, in any letter case. */
    record Choice<E extends Enum<E>>(List<E> choices) implements SettingType<E> {
        @Override
        public Optional<E> parse(String text) {
            return choices.stream()
                    .filter(choice -> choice.name().equalsIgnoreCase(text.strip()))
                    .findFirst();
        }

        @Override
        public boolean allows(E value) {
            return true;
        }

        @Override
        public String expected() {
            return "one of "
                    + choices.stream()
                            .map(choice -> choice.name().toLowerCase(Locale.ROOT))
                            .collect(Collectors.joining(", "));
        }
    }

    record Count(long least, long most) implements SettingType<Long> {
        @Override
        public Optional<Long> parse(String text) {
            return quantity(text, Map.of("", 1L));
        }

        @Override
        public boolean allows(Long value) {
            return value >= least && value <= most;
        }

        @Override
        public String expected() {
            return "a whole number "
                    + (most == Long.MAX_VALUE ? "of at least " + least : "from " + least + " to " + most);
        }
    }

    /** A number of bytes. Units are powers of 1024, as in PostgreSQL. A number without one is in {@code bare}. */
    record Size(String bare) implements SettingType<Long> {
        private static final List<String> PREFIXES = List.of("", "k", "m", "g", "t");

        @Override
        public Optional<Long> parse(String text) {
            Map<String, Long> units = new HashMap<>();
            for (int power = 0; power < PREFIXES.size(); power++) {
                for (String suffix : power == 0 ? List.of("b") : List.of("", "b", "ib")) {
                    units.put(PREFIXES.get(power) + suffix, 1L << (10 * power));
                }
            }
            units.put("", units.get(bare.toLowerCase(Locale.ROOT)));
            return quantity(text, units);
        }

        @Override
        public boolean allows(Long value) {
            return value >= 0;
        }

        @Override
        public String expected() {
            return "a size such as 512MB or 2GB, or a number of " + (bare.equals("B") ? "bytes" : bare);
        }
    }

    /** A length of time. A number without a unit is in {@code bare}, and at least {@code least} of those. */
    record Time(String bare, long least) implements SettingType<Duration> {
        private static final Map<String, Long> MICROS = Map.of(
                "us", 1L, "ms", 1000L, "s", 1_000_000L, "min", 60_000_000L, "h", 3_600_000_000L, "d", 86_400_000_000L);

        /** Timers count in nanoseconds, which would overflow not far beyond. */
        private static final Duration LONGEST = Duration.ofDays(36_500);

        @Override
        public Optional<Duration> parse(String text) {
            Map<String, Long> units = new HashMap<>(MICROS);
            units.put("", bareMicros());
            return quantity(text, units).map(micros -> Duration.of(micros, ChronoUnit.MICROS));
        }

        @Override
        public boolean allows(Duration value) {
            return value.compareTo(Duration.of(least * bareMicros(), ChronoUnit.MICROS)) >= 0
                    && value.compareTo(LONGEST) <= 0;
        }

        @Override
        public String expected() {
            return "a time such as 500ms, 30s or 15min, or a number of " + bare + ", from " + least + bare
                    + " to 100 years";
        }

        private long bareMicros() {
            return Check.notNull(MICROS.get(bare), "the unit");
        }
    }

    /** A number and one of the units, if that comes to a whole number that fits. */
    private static Optional<Long> quantity(String text, Map<String, Long> units) {
        Matcher parts = Pattern.compile("([+-]?\\d{1,20}(?:\\.\\d{1,9})?) *([a-z]*)")
                .matcher(text.strip().toLowerCase(Locale.ROOT));
        Long unit = parts.matches() ? units.get(parts.group(2)) : null;
        if (unit == null) {
            return Optional.empty();
        }
        BigDecimal exact = new BigDecimal(parts.group(1)).multiply(BigDecimal.valueOf(unit));
        BigInteger whole = exact.toBigInteger();
        boolean fits = whole.bitLength() < Long.SIZE && (unit > 1 || exact.compareTo(new BigDecimal(whole)) == 0);
        return fits ? Optional.of(whole.longValue()) : Optional.empty();
    }
}
