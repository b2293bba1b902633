package io.freshet.migrate;

import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;

/** A release that judged the catalog's logged changes each time that it replayed them. */
public enum Release {
    V0_1,
    V0_2,
    V0_3,

    /** It logged outcomes itself, but those rest on how it read the entries of the releases before. */
    V0_4;

    private static final int FIRST_FORMAT = 2;

    /** The release whose folders had this format. */
    public static Release ofFormat(int format) {
        int place = format - FIRST_FORMAT;
        Check.that(place >= 0 && place < values().length, "no release replayed changes in format %d", format);
        return values()[place];
    }

    boolean isAtLeast(Release other) {
        return compareTo(other) >= 0;
    }

    /** Refuses the batch unless the rule holds. Whoever asked for it was told why at the time. */
    static void require(boolean rule) {
        if (!rule) {
            throw refusal();
        }
    }

    static SqlException refusal() {
        return new SqlException(SqlState.SERIALIZATION_FAILURE, "the release that logged this change refused it");
    }
}
