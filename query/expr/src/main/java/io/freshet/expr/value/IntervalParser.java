package io.freshet.expr.value;

import static io.freshet.expr.value.Times.MICROS_PER_DAY;
import static io.freshet.expr.value.Times.MICROS_PER_HOUR;
import static io.freshet.expr.value.Times.MICROS_PER_MINUTE;
import static io.freshet.expr.value.Times.MICROS_PER_SECOND;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.IntervalFields;
import io.freshet.expr.TypeKind;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads intervals in PostgreSQL's own spelling, the SQL standard's, and ISO 8601's. */
final class IntervalParser {
    private static final int MAX_LENGTH = 256;

    private static final Pattern AMOUNT = Pattern.compile("[+-]?+(?:\\d++\\.?+\\d*+|\\.\\d*+)");
    private static final Set<String> INFINITIES = Set.of("infinity", "+infinity", "-infinity");
    private static final Pattern CLOCK = Pattern.compile("[+-]?+(\\d++):(\\d*+)(?::(\\d*+))?+(\\.\\d*+)?+");
    private static final Pattern YEARS_AND_MONTHS = Pattern.compile("([+-]?+)(\\d++)-(\\d*+)");
    private static final Pattern ISO_FIELD = Pattern.compile("(-?+(\\d*+)(?:\\.\\d*+)?+(?:[eE][+-]?+\\d++)?+)(.?+)");
    private static final Map<String, TimeUnit> ISO_DATE =
            Map.of("Y", TimeUnit.YEAR, "M", TimeUnit.MONTH, "W", TimeUnit.WEEK, "D", TimeUnit.DAY);
    private static final Map<String, TimeUnit> ISO_TIME =
            Map.of("H", TimeUnit.HOUR, "M", TimeUnit.MINUTE, "S", TimeUnit.SECOND);
    private static final double MAX_ISO_NUMBER = 1e15;

    private final String text;
    private final IntervalFields fields;
    private final Set<TimeUnit> seen = EnumSet.noneOf(TimeUnit.class);
    private int years;
    private int months;
    private int days;
    private long micros;

    private IntervalParser(String text, IntervalFields fields) {
        this.text = text;
        this.fields = fields;
    }

    /** @param fields decides the unit of a number that has none */
    static Interval parse(String text, IntervalFields fields) {
        try {
            return new IntervalParser(text, fields).parse();
        } catch (ArithmeticException | NumberFormatException _) {
            throw new SqlException(
                    SqlState.INTERVAL_FIELD_OVERFLOW, "interval field value out of range: \"" + text + "\"");
        }
    }

    private Interval parse() {
        if (text.startsWith("P")) {
            require(text.length() > 1 && text.length() <= MAX_LENGTH);
            String[] halves = text.substring(1).split("T", -1);
            for (int i = 0; i < halves.length; i++) {
                require(i == 0 || i == halves.length - 1 || halves[i].matches("(.*[HMS])?"));
                readIso(halves[i], i > 0);
            }
            return total();
        }
        List<String> tokens = TimeFields.of(text, MAX_LENGTH, TypeKind.INTERVAL).stream()
                .map(TimeFields.Field::text)
                .toList();
        if (!tokens.isEmpty() && INFINITIES.contains(tokens.getLast())) {
            // It takes the place of every field that a date or time has.
            claim(TimeUnit.YEAR, TimeUnit.MONTH, TimeUnit.DAY);
            claimClock();
            List<String> others = tokens.subList(0, tokens.size() - 1);
            readTokens(others);
            return Interval.infinity(tokens.getLast().startsWith("-") ? -1 : 1);
        }
        boolean ago = !tokens.isEmpty() && tokens.getLast().equals("ago");
        List<String> amounts = ago ? tokens.subList(0, tokens.size() - 1) : tokens;
        require(!ago || amounts.isEmpty() || !AMOUNT.matcher(amounts.getLast()).matches());
        readTokens(amounts);
        if (ago && !result().isFinite()) {
            throw new ArithmeticException("field out of range");
        }
        return ago ? result().negate() : result();
    }

    private Interval result() {
        require(!seen.isEmpty());
        return total();
    }

    /** The values at the very ends of the range are how PostgreSQL keeps the infinities. */
    private Interval total() {
        long allMonths = years * 12L + months;
        Interval end = Interval.infinity(micros < 0 ? -1 : 1);
        return allMonths == end.months() && days == end.days() && micros == end.micros()
                ? end
                : Interval.of(allMonths, days, micros);
    }

    /** ISO 8601's date or time: numbers with their units' letters, or by position, with separators or without. */
    private void readIso(String half, boolean time) {
        List<TimeUnit> positions = time
                ? List.of(TimeUnit.HOUR, TimeUnit.MINUTE, TimeUnit.SECOND)
                : List.of(TimeUnit.YEAR, TimeUnit.MONTH, TimeUnit.DAY);
        Matcher field = ISO_FIELD.matcher(half);
        int position = 0;
        for (int at = 0; at < half.length(); at = field.end()) {
            require(field.region(at, half.length()).lookingAt()
                    && field.group(1).matches("-?\\.?\\d.*"));
            double number = Double.parseDouble(field.group(1));
            require(Double.isFinite(number));
            if (Math.abs(number) > MAX_ISO_NUMBER) {
                throw new ArithmeticException("field out of range");
            }
            long whole = (long) number;
            double fraction = number - (double) whole;
            String mark = field.group(3);
            TimeUnit named = (time ? ISO_TIME : ISO_DATE).get(mark);
            if (named != null && position == 0) {
                add(whole, fraction, named);
            } else if (at == 0 && mark.isEmpty() && field.group(2).length() == (time ? 6 : 8)) {
                add(whole / 10_000, 0, positions.get(0));
                add(whole / 100 % 100, 0, positions.get(1));
                add(whole % 100, time ? 0 : fraction, positions.get(2));
                addMicros(0, time ? fraction : 0, 1);
            } else {
                require((at == 0 || position > 0)
                        && (mark.isEmpty()
                                || (position < 2 && mark.equals(time ? ":" : "-") && field.end() < half.length())));
                add(whole, fraction, positions.get(position++));
            }
        }
    }

    /** Reads from the right, since a unit follows its number, and a bare number before hours is days. */
    private void readTokens(List<String> tokens) {
        TimeUnit unit = lastField();
        boolean unitAwaitsNumber = false;
        for (String token : tokens.reversed()) {
            Matcher yearsAndMonths = YEARS_AND_MONTHS.matcher(token);
            boolean isUnit = Ascii.isLetter(token.charAt(0));
            if (isUnit) {
                TimeUnit named = token.equals("mm") ? TimeUnit.MINUTE : TimeUnit.find(token);
                if (named == null || unitAwaitsNumber) {
                    throw malformed();
                }
                unit = named;
            } else if (token.contains(":")) {
                readClock(token);
                unit = TimeUnit.DAY;
            } else if (yearsAndMonths.matches()) {
                long total = Integer.parseInt(yearsAndMonths.group(2)) * 12L + below(12, yearsAndMonths.group(3));
                unit = TimeUnit.MONTH;
                add(yearsAndMonths.group(1) + total, unit);
            } else {
                require(AMOUNT.matcher(token).matches());
                add(token.endsWith(".") ? token + "0" : token, unit);
                unit = unit == TimeUnit.HOUR ? TimeUnit.DAY : unit;
            }
            unitAwaitsNumber = isUnit;
        }
        require(!unitAwaitsNumber);
    }

    private TimeUnit lastField() {
        return switch (fields) {
            case YEAR -> TimeUnit.YEAR;
            case MONTH, YEAR_TO_MONTH -> TimeUnit.MONTH;
            case DAY -> TimeUnit.DAY;
            case HOUR, DAY_TO_HOUR -> TimeUnit.HOUR;
            case MINUTE, DAY_TO_MINUTE, HOUR_TO_MINUTE -> TimeUnit.MINUTE;
            case ALL, SECOND, DAY_TO_SECOND, HOUR_TO_SECOND, MINUTE_TO_SECOND -> TimeUnit.SECOND;
        };
    }

    private void readClock(String token) {
        Matcher clock = CLOCK.matcher(token);
        require(clock.matches());
        claimClock();
        // As in PostgreSQL, it replaces what the fraction of a later day or week has given.
        micros = 0;
        boolean noHour =
                clock.group(3) == null && (clock.group(4) != null || fields == IntervalFields.MINUTE_TO_SECOND);
        long hours = noHour ? 0 : Long.parseLong(clock.group(1));
        long seconds = below(60, clock.group(noHour ? 1 : 2)) * 60 + below(61, clock.group(noHour ? 2 : 3));
        long rest = seconds * MICROS_PER_SECOND + DateTimeParser.fractionMicros(clock.group(4));
        int sign = token.startsWith("-") ? -1 : 1;
        addMicros(sign * hours, 0, MICROS_PER_HOUR);
        addMicros(sign * rest, 0, 1);
    }

    private void claimClock() {
        claim(TimeUnit.MICROSECOND, TimeUnit.MILLISECOND, TimeUnit.SECOND, TimeUnit.MINUTE, TimeUnit.HOUR);
    }

    private static long below(int limit, @Nullable String digits) {
        long number = TimeParts.numberOrZero(digits);
        if (number >= limit) {
            throw new ArithmeticException("field out of range");
        }
        return number;
    }

    private void add(String number, TimeUnit unit) {
        claim(unit);
        BigDecimal amount = new BigDecimal(number);
        double fraction = amount.remainder(BigDecimal.ONE).doubleValue();
        add(amount.toBigInteger().longValueExact(), fraction, unit);
        if (unit == TimeUnit.SECOND && fraction != 0) {
            claim(TimeUnit.MILLISECOND, TimeUnit.MICROSECOND);
        }
    }

    private void add(long whole, double fraction, TimeUnit unit) {
        switch (unit) {
            case MICROSECOND -> addMicros(whole, fraction, 1);
            case MILLISECOND -> addMicros(whole, fraction, 1000);
            case SECOND -> addMicros(whole, fraction, MICROS_PER_SECOND);
            case MINUTE -> addMicros(whole, fraction, MICROS_PER_MINUTE);
            case HOUR -> addMicros(whole, fraction, MICROS_PER_HOUR);
            case DAY -> addDays(whole, fraction);
            case WEEK -> addDays(Math.multiplyExact(whole, 7), fraction * 7);
            case MONTH -> {
                months = Math.addExact(months, Math.toIntExact(whole));
                addDays(0, fraction * Interval.DAYS_PER_MONTH);
            }
            case YEAR -> addYears(whole, fraction, 1);
            case DECADE -> addYears(whole, fraction, 10);
            case CENTURY -> addYears(whole, fraction, 100);
            case MILLENNIUM -> addYears(whole, fraction, 1000);
            default -> throw malformed();
        }
    }

    private void addYears(long whole, double fraction, int scale) {
        years = Math.addExact(years, Math.multiplyExact(Math.toIntExact(whole), scale));
        months = Math.addExact(months, (int) Math.rint(fraction * scale * 12));
    }

    private void addDays(long whole, double more) {
        days = Math.addExact(days, Math.addExact(Math.toIntExact(whole), (int) more));
        addMicros(0, more % 1, MICROS_PER_DAY);
    }

    private void addMicros(long whole, double fraction, long scale) {
        double part = fraction * (double) scale;
        long rounded = (long) part + (long) Math.rint(part % 1);
        micros = Math.addExact(micros, Math.addExact(Math.multiplyExact(whole, scale), rounded));
    }

    /** Each unit may be given once. */
    private void claim(TimeUnit... units) {
        for (TimeUnit unit : units) {
            require(seen.add(unit));
        }
    }

    private void require(boolean wellFormed) {
        if (!wellFormed) {
            throw malformed();
        }
    }

    private SqlException malformed() {
        return Errors.invalidDatetime(TypeKind.INTERVAL, text);
    }
}
