package io.freshet.expr;

import io.freshet.core.SqlState;
import io.freshet.expr.value.TimeZones;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Dates, times and intervals put together from random pieces must be read, or refused, as PostgreSQL does. */
class TimeSpellingsTest {
    private static final List<String> DATE_PIECES = List.of(
            "1",
            "8",
            "08",
            "12",
            "13",
            "31",
            "99",
            "008",
            "1999",
            "2000",
            "0405",
            "040506",
            "990108",
            "19990108",
            "1999-01-08",
            "1999-01-08",
            "1/8/1999",
            "8-jan-99",
            "1999.008",
            "4:05",
            "4:05",
            "04:05:06.789",
            "24:00",
            "4:05.5",
            "jan",
            "Sept",
            "February",
            "mon",
            "t",
            "T",
            "j",
            "J2451187",
            "2451187.5",
            "am",
            "pm",
            "bc",
            "ad",
            "at",
            "z",
            "pst",
            "pdt",
            "met",
            "dst",
            "msk",
            "utc+3",
            "Europe/Paris",
            "Japan",
            "+8",
            "-08",
            "+0530",
            "-05:30",
            "+16",
            "epoch",
            "infinity",
            "allballs",
            "y",
            "foo");
    private static final List<String> INTERVAL_PIECES = List.of(
            "1",
            "2",
            "10",
            "1.5",
            ".5",
            "1.",
            "-3",
            "+4",
            "1-2",
            "1-13",
            "4:05",
            "-4:05:06.7",
            "1:",
            "y",
            "years",
            "mon",
            "months",
            "d",
            "day",
            "w",
            "h",
            "hour",
            "m",
            "min",
            "s",
            "sec",
            "ms",
            "us",
            "decade",
            "ago",
            "@",
            "infinity",
            "foo");
    private static final List<String> ISO_PIECES =
            List.of("1", "02", "1.5", "-3", "1e1", "00010203", "010203", "Y", "M", "W", "D", "T", "H", "S", "-", ":");
    private static final List<String> SEPARATORS =
            List.of(" ", " ", " ", " ", " ", " ", " ", "", "", "-", "/", ".", ", ");

    /** Each field of a template, and a text that suits it. */
    private static final List<String> FIELDS = List.of(
            "YYYY 2005",
            "YYYY 1997",
            "YYY 995",
            "YY 05",
            "Y 7",
            "Y,YYY 1,582",
            "IYYY 2005",
            "IY 98",
            "CC 21",
            "BC bc",
            "A.D. A.D.",
            "J 2451187",
            "Q 3",
            "MM 02",
            "MM 11",
            "Mon nov",
            "Month March",
            "RM viii",
            "WW 42",
            "IW 53",
            "W 3",
            "DD 30",
            "DD 7",
            "DDth 1st",
            "DDD 364",
            "IDDD 010",
            "D 6",
            "ID 7",
            "Dy wed",
            "HH24 23",
            "HH 12",
            "HH12 04",
            "MI 59",
            "SS 06",
            "SSSS 86399",
            "MS 5",
            "US 00123",
            "FF2 128",
            "PM pm",
            "A.M. a.m.",
            "TZH -10",
            "TZM 30",
            "OF +05:30",
            "TZ pst",
            "TZ -08",
            "FX ",
            "FMMM 1",
            "\"x\" x");

    private final Samples samples = new Samples();

    @Test
    void datesAndTimes() throws SQLException {
        compare(() -> Term.literal(
                joined(DATE_PIECES, SEPARATORS),
                samples.pick(List.of(
                        SqlType.DATE, SqlType.TIME, SqlType.TIMESTAMP, SqlType.TIMESTAMPTZ, SqlType.TIMESTAMPTZ))));
    }

    @Test
    void intervals() throws SQLException {
        compare(() -> Term.literal(
                samples.random.nextInt(4) == 0
                        ? "P" + joined(ISO_PIECES, List.of(""))
                        : joined(INTERVAL_PIECES, SEPARATORS),
                SqlType.INTERVAL));
    }

    @Test
    void templates() throws SQLException {
        compare(() -> {
            StringBuilder template = new StringBuilder();
            StringBuilder text = new StringBuilder();
            for (int fields = 1 + samples.random.nextInt(4); fields > 0; fields--) {
                String[] field = samples.pick(FIELDS).split(" ", -1);
                String separator = samples.pick(SEPARATORS);
                template.append(field[0]).append(separator);
                text.append(field[1]).append(samples.random.nextInt(4) == 0 ? samples.pick(SEPARATORS) : separator);
            }
            return Term.call(
                    "to_timestamp",
                    List.of(
                            Term.literal(text.toString(), SqlType.TEXT),
                            Term.literal(template.toString(), SqlType.TEXT)));
        });
    }

    @Test
    void everyAbbreviationOfAZone() throws SQLException {
        try (Oracle oracle = new Oracle()) {
            for (String line : Resources.lines(TimeZones.class, "zone-abbreviations.txt")) {
                for (String date : List.of("1975-07-01", "1995-01-15", "2012-07-01", "2026-01-15")) {
                    oracle.check(
                            Term.literal(date + " 12:00 " + line.substring(0, line.indexOf(' ')), SqlType.TIMESTAMPTZ));
                }
            }
        }
    }

    private void compare(Supplier<Term> terms) throws SQLException {
        try (Oracle oracle = new Oracle()) {
            for (int i = 0; i < 4000 * Samples.ROUNDS; i++) {
                // Which fault of a bad text is named first may differ.
                oracle.check(
                        terms.get(),
                        (ours, theirs) -> ours.equals(theirs)
                                || (ours.failed() && theirs.failed())
                                || ours.failedWith(SqlState.FEATURE_NOT_SUPPORTED)
                                || isWrappedYear(ours, theirs));
            }
        }
    }

    private String joined(List<String> pieces, List<String> separators) {
        StringBuilder text = new StringBuilder(samples.pick(pieces));
        for (int more = samples.random.nextInt(5); more > 0; more--) {
            text.append(samples.pick(separators)).append(samples.pick(pieces));
        }
        return text.toString();
    }

    /** With a day of the year, PostgreSQL's arithmetic overflows for a year of nine digits, and gives another year. */
    private static boolean isWrappedYear(Oracle.Answer ours, Oracle.Answer theirs) {
        return ours.failedWith(SqlState.DATETIME_FIELD_OVERFLOW)
                && String.valueOf(theirs.text()).matches("\\d{6,}-.*");
    }
}
