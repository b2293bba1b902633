package io.freshet.expr.value;

import static org.assertj.core.api.Assertions.assertThat;

import com.ibm.icu.util.BasicTimeZone;
import com.ibm.icu.util.TimeZone;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ZoneDatabaseTest {
    @Test
    void theRulesAreNoOlderThanThoseOfPostgres18_6() {
        assertThat(TimeZone.getTZDataVersion()).isGreaterThanOrEqualTo("2026c");
        assertThat(TimeZones.fullyNamed("America/Vancouver", null)
                        .getRules()
                        .getOffset(Instant.parse("2027-01-15T12:00:00Z")))
                .isEqualTo(ZoneOffset.ofHours(-7));
    }

    /** Since IANA's release 2026d they follow the federal rules, which had no daylight saving in 1950, and not a city's. */
    @Test
    void theFourOldAmericanNamesAreNoCities() {
        assertThat(Stream.of("est5edt", "cst6cdt", "mst7mdt", "pst8pdt")
                        .map(name ->
                                Objects.requireNonNull(ZoneDatabase.find(name)).getRules())
                        .map(rules -> rules.getOffset(Instant.parse("1950-07-01T12:00:00Z"))
                                .getId()))
                .containsExactly("-05:00", "-06:00", "-07:00", "-08:00");
    }

    @Test
    void everyZoneKeepsItsOffsetsBeforeAndAfterItsListedTransitions() {
        for (String name : TimeZone.getAvailableIDs()) {
            ZoneId zone = ZoneDatabase.find(Ascii.lower(name));
            if (zone == null) {
                assertThat(name).matches("[A-Z]{3}|SystemV/.*");
                continue;
            }
            assertThat(ZoneDatabase.nameOf(zone)).isEqualTo(name);
            BasicTimeZone source = (BasicTimeZone) TimeZone.getTimeZone(name);
            long end = Instant.parse("2130-01-01T00:00:00Z").toEpochMilli();
            for (var next = source.getNextTransition(Long.MIN_VALUE / 2, false);
                    next != null && next.getTime() < end;
                    next = source.getNextTransition(next.getTime(), false)) {
                for (long millis : new long[] {next.getTime() - 1000, next.getTime()}) {
                    assertThat(zone.getRules()
                                            .getOffset(Instant.ofEpochMilli(millis))
                                            .getTotalSeconds()
                                    * 1000)
                            .as("%s at %d", name, millis)
                            .isEqualTo(source.getOffset(millis));
                }
            }
        }
    }
}
