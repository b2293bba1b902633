package io.freshet.e2e.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.Program;
import org.junit.jupiter.api.Test;

/** A client that chose no time zone hears of its database's, where that would give a view other rows. */
class ZoneNoticeTest {
    private int views;

    @Test
    void onlyAViewThatDependsOnAZoneWhichNobodyChoseGetsANotice() {
        try (Following _ = Following.start(
                "eastern",
                Following.shared(0),
                "ALTER DATABASE eastern SET TimeZone = 'America/New_York'",
                "CREATE TABLE t (id int PRIMARY KEY, at timestamptz)")) {
            for (String value : new String[] {"at::date", "date_trunc('day', at)", "at >= '2026-03-02'"}) {
                assertThat(notices("SELECT", value)).contains("UTC", "America/New_York");
                assertThat(notices("SET TimeZone = 'UTC'", value)).isEmpty();
            }
            for (String value : new String[] {"at", "at >= '2026-03-02 00:00+00'", "at AT TIME ZONE 'Asia/Tokyo'"}) {
                assertThat(notices("SELECT", value)).isEmpty();
            }
        }
    }

    private String notices(String first, String value) {
        Program.Result result = Following.freshet()
                .psql(
                        first,
                        "CREATE MATERIALIZED VIEW eastern_%d AS SELECT %s FROM eastern.t".formatted(++views, value));
        result.succeeded();
        return result.err();
    }
}
