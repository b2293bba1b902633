package io.freshet.expr.value;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The units of intervals, {@code extract} and {@code date_trunc}, under all their spellings. */
public enum TimeUnit {
    MICROSECOND("us usec usecs usecond useconds microsecon"),
    MILLISECOND("ms msec msecs msecond mseconds millisecon"),
    SECOND("s sec secs second seconds"),
    MINUTE("m min mins minute minutes"),
    HOUR("h hr hrs hour hours"),
    DAY("d day days"),
    WEEK("w week weeks"),
    MONTH("mon mons month months"),
    QUARTER("qtr quarter"),
    YEAR("y yr yrs year years"),
    DECADE("dec decs decade decades"),
    CENTURY("c cent century centuries"),
    MILLENNIUM("mil mils millennia millennium"),
    DOW("dow"),
    ISODOW("isodow"),
    DOY("doy"),
    ISOYEAR("isoyear"),
    JULIAN("j jd julian"),
    EPOCH("epoch"),
    TIMEZONE("timezone timezone_h timezone_m");

    /** PostgreSQL reads only so many letters of a unit. */
    private static final int SIGNIFICANT_LETTERS = 10;

    private static final Map<String, TimeUnit> BY_SPELLING = new HashMap<>();

    static {
        for (TimeUnit unit : values()) {
            for (String spelling : unit.spellings.split(" ", -1)) {
                BY_SPELLING.put(spelling, unit);
            }
        }
    }

    private final String spellings;

    TimeUnit(String spellings) {
        this.spellings = spellings;
    }

    public static @Nullable TimeUnit find(String name) {
        return BY_SPELLING.get(Ascii.lower(name.substring(0, Math.min(name.length(), SIGNIFICANT_LETTERS))));
    }
}
