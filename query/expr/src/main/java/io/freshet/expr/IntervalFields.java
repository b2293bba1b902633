package io.freshet.expr;

import java.util.Arrays;
import java.util.Locale;

/** The qualifier of an interval type, such as {@code DAY TO SECOND}, with PostgreSQL's bit mask for it. */
public enum IntervalFields {
    ALL(0x7fff),
    YEAR(0x4),
    MONTH(0x2),
    DAY(0x8),
    HOUR(0x400),
    MINUTE(0x800),
    SECOND(0x1000),
    YEAR_TO_MONTH(0x6),
    DAY_TO_HOUR(0x408),
    DAY_TO_MINUTE(0xc08),
    DAY_TO_SECOND(0x1c08),
    HOUR_TO_MINUTE(0xc00),
    HOUR_TO_SECOND(0x1c00),
    MINUTE_TO_SECOND(0x1800);

    final int mask;

    IntervalFields(int mask) {
        this.mask = mask;
    }

    static IntervalFields ofMask(int mask) {
        return Arrays.stream(values()).filter(f -> f.mask == mask).findFirst().orElseThrow();
    }

    /** The type's name with this qualifier. */
    String typeName() {
        return this == ALL
                ? "interval"
                : "interval " + name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
