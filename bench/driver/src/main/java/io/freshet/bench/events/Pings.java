package io.freshet.bench.events;

import io.freshet.core.Check;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;

/**
 * Every event, as a function of its partition and offset. A fleet of trucks has a partition to itself, so what a view shows of a fleet
 * says how far it has read, and so what else it must show.
 *
 * @param startMicros the time of the first event. The others follow evenly, from each fleet in turn.
 * @param lifeSeconds how long an event is kept, or 0 for ever
 */
record Pings(long seed, int trucks, int rate, long startMicros, int lifeSeconds) {
    static final int FLEETS = 16;
    static final int BYTES = 200;
    static final long WINDOW_MICROS = 10_000_000;

    static final String TABLE =
            "CREATE TABLE gps.pings (truck int, at timestamptz, lat float8, lon float8) WITH (topic = '%s'%s)";
    static final String LATEST =
            "CREATE MATERIALIZED VIEW latest AS SELECT DISTINCT ON (truck) truck, at, lat, lon FROM gps.pings ORDER BY truck, at DESC";
    static final String COUNTS = """
            CREATE MATERIALIZED VIEW counts AS
            SELECT truck % 16 AS fleet, date_bin('10 s', at, timestamptz '1970-01-01 UTC') AS since, count(*) FROM gps.pings GROUP BY 1, 2""";

    /** With these in its place, the counts are the same although the events expire. */
    static final String COUNTS_WITH_EXPIRY = """
            CREATE TABLE gps.past ON EXPIRY AS
            SELECT truck % 16 AS fleet, date_bin('10 s', at, timestamptz '1970-01-01 UTC') AS since, count(*) FROM gps.pings GROUP BY 1, 2;
            CREATE MATERIALIZED VIEW counts AS SELECT fleet, since, sum(count) FROM
            (TABLE gps.past UNION ALL SELECT truck % 16, date_bin('10 s', at, timestamptz '1970-01-01 UTC'), 1 FROM gps.pings) every_ping GROUP BY 1, 2
            """;

    private static final long MICROS = 1_000_000;
    private static final byte[] TEMPLATE =
            ("{'truck':       0,'at':'2000-01-01T00:00:00.000000Z','lat':40.000000,'lon':10.000000,'speed':10.0,'heading':100,"
                            + "'fuel':0.10,'odometer':1000000,'status':'driving','device':'unit-000000000000000000000'}")
                    .replace('\'', '"')
                    .getBytes(StandardCharsets.US_ASCII);

    /** Where each field's digits end. */
    private static final int TRUCK = endOf("truck");

    private static final int AT = endOf("at") - "Z\"".length();
    private static final int LAT = endOf("lat");
    private static final int LON = endOf("lon");
    private static final int SPEED = endOf("speed");
    private static final int ODOMETER = endOf("odometer");

    Pings {
        Check.that(TEMPLATE.length == BYTES, "an event has %d bytes", TEMPLATE.length);
    }

    /** A fleet's busiest truck has 4% of its events, and its busiest hundredth a fifth. */
    int truck(int fleet, long offset) {
        double even = (draw(fleet, offset) >>> 11) * 0x1p-53;
        int rank = (int) (even * even * even * Math.floorDiv(trucks, FLEETS));
        return rank * FLEETS + fleet;
    }

    long micros(int fleet, long offset) {
        return startMicros + (offset * FLEETS + fleet) * MICROS / rate;
    }

    /** How many of a fleet's events are before this time. That is the offset of the one that has it. */
    long countBefore(int fleet, long micros) {
        return Math.max(0, Math.ceilDiv(Math.ceilDiv((micros - startMicros) * rate, MICROS) - fleet, FLEETS));
    }

    boolean mayHaveExpired(int fleet, long offset) {
        return lifeSeconds > 0 && micros(fleet, offset) < 1000 * System.currentTimeMillis() - lifeSeconds * MICROS;
    }

    double lat(int fleet, long offset) {
        return (double) (40 * MICROS + fraction(fleet, offset, 0)) / MICROS;
    }

    double lon(int fleet, long offset) {
        return (double) (10 * MICROS + fraction(fleet, offset, 20)) / MICROS;
    }

    /** What all events of one second begin as. */
    static byte[] blank(long second) {
        byte[] json = TEMPLATE.clone();
        LocalDateTime time = LocalDateTime.ofEpochSecond(second, 0, ZoneOffset.UTC);
        int[] fields = {
            time.getSecond(),
            time.getMinute(),
            time.getHour(),
            time.getDayOfMonth(),
            time.getMonthValue(),
            time.getYear() % 100
        };
        for (int i = 0; i < fields.length; i++) {
            write(json, AT - ".000000".length() - 3 * i, fields[i], 2);
        }
        return json;
    }

    byte[] json(int fleet, long offset, byte[] blank) {
        byte[] json = blank.clone();
        int truck = truck(fleet, offset);
        write(json, TRUCK, truck, truck == 0 ? 1 : (int) Math.log10(truck) + 1);
        write(json, AT, micros(fleet, offset) % MICROS, 6);
        write(json, LAT, fraction(fleet, offset, 0), 6);
        write(json, LON, fraction(fleet, offset, 20), 6);
        write(json, SPEED, offset, 1);
        write(json, ODOMETER, offset, 6);
        return json;
    }

    private long fraction(int fleet, long offset, int shift) {
        return (HashCommon.murmurHash3(draw(fleet, offset)) >>> shift & 0xFFFFF) % MICROS;
    }

    private long draw(int fleet, long offset) {
        return HashCommon.murmurHash3(seed + offset * FLEETS + fleet);
    }

    private static void write(byte[] json, int end, long number, int digits) {
        long left = number;
        for (int at = end - 1; at >= end - digits; at--, left /= 10) {
            json[at] = (byte) ('0' + left % 10);
        }
    }

    private static int endOf(String field) {
        String text = new String(TEMPLATE, StandardCharsets.US_ASCII);
        return text.indexOf(',', text.indexOf('"' + field + '"'));
    }
}
