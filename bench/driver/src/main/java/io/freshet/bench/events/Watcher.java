package io.freshet.bench.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.bench.drive.BenchException;
import io.freshet.bench.measure.Clock;
import io.freshet.bench.measure.Percentiles;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** A subscriber of one view. It checks the rows at every frontier, and times each sampled event from its acknowledgement. */
abstract class Watcher {
    private static final DateTimeFormatter TIMESTAMP = new DateTimeFormatterBuilder()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .appendLiteral(' ')
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .appendOffset("+HH", "+00")
            .toFormatter(Locale.ROOT);

    final Pings pings;

    /** How many of each fleet's events the view is known to have. */
    final long[] reached = new long[Pings.FLEETS];

    private final long[] timed = new long[Pings.FLEETS];
    private final Histogram freshness = new Histogram(2);
    private final SortedMap<Long, Long> worstBySecond = new TreeMap<>();
    private volatile long frontiers;
    private volatile long total;

    Watcher(Pings pings) {
        this.pings = pings;
    }

    /** Takes a row's values, which follow its frontier and its diff. */
    abstract void onRow(long diff, String[] line);

    /** Checks the rows so far, and brings {@link #reached} up to them. */
    abstract void onFrontier();

    /** Runs until the connection is closed. Events that are due before {@code fromNanos} only warm up. */
    final void watch(Connection connection, String subject, Senders senders, long fromNanos) throws SQLException {
        CopyOut lines = connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (SUBSCRIBE " + subject + ") TO STDOUT");
        for (byte[] bytes = lines.readFromCopy(); bytes != null; bytes = lines.readFromCopy()) {
            String[] line = new String(bytes, 0, bytes.length - 1, UTF_8).split("\t", -1);
            long diff = Long.parseLong(line[1]);
            if (diff != 0) {
                onRow(diff, line);
            } else {
                long now = Clock.now();
                onFrontier();
                time(now, senders, fromNanos);
            }
        }
    }

    final long frontiers() {
        return frontiers;
    }

    /** How many events it has seen. Any thread may ask. */
    final long total() {
        return total;
    }

    final synchronized Percentiles freshness() {
        return Percentiles.of(freshness);
    }

    /** The worst freshness in each stretch of so many seconds, in milliseconds. */
    final synchronized List<Long> worstBy(long seconds) {
        SortedMap<Long, Long> worst = new TreeMap<>();
        worstBySecond.forEach((second, nanos) -> worst.merge(second / seconds, nanos / 1_000_000, Math::max));
        return List.copyOf(worst.values());
    }

    static long micros(String timestamp) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, OffsetDateTime.parse(timestamp, TIMESTAMP));
    }

    static void require(boolean condition, String view, Object row) {
        if (!condition) {
            throw new BenchException(
                    "view " + view + " differs from its recomputation at " + row + ", so the run has no figures");
        }
    }

    private synchronized void time(long now, Senders senders, long fromNanos) {
        for (int fleet = 0; fleet < Pings.FLEETS; fleet++) {
            for (; timed[fleet] < reached[fleet]; timed[fleet] += Senders.SAMPLING) {
                long due = senders.dueNanos(fleet, timed[fleet]) - fromNanos;
                long acknowledged = senders.acknowledgedNanos(fleet, timed[fleet]);
                if (due >= 0) {
                    long nanos = acknowledged == 0 ? 0 : Math.max(0, now - acknowledged);
                    freshness.recordValue(nanos);
                    worstBySecond.merge(due / Clock.SECOND, nanos, Math::max);
                }
            }
        }
        total = Arrays.stream(reached).sum();
        frontiers++;
    }

    /** Each fleet's windows must be full, but for its last. */
    static final class Counts extends Watcher {
        private final List<SortedMap<Long, Long>> windows = Stream.<SortedMap<Long, Long>>generate(TreeMap::new)
                .limit(Pings.FLEETS)
                .toList();

        Counts(Pings pings) {
            super(pings);
        }

        @Override
        void onRow(long diff, String[] line) {
            windows.get(Integer.parseInt(line[2])).merge(micros(line[3]), diff * Long.parseLong(line[4]), Long::sum);
        }

        @Override
        void onFrontier() {
            for (int fleet = 0; fleet < Pings.FLEETS; fleet++) {
                long sum = 0;
                for (Map.Entry<Long, Long> window : windows.get(fleet).entrySet()) {
                    require(sum == pings.countBefore(fleet, window.getKey()), "counts", window);
                    sum += window.getValue();
                    require(sum <= pings.countBefore(fleet, window.getKey() + Pings.WINDOW_MICROS), "counts", window);
                }
                require(sum >= reached[fleet], "counts", "fleet " + fleet);
                reached[fleet] = sum;
            }
        }
    }

    /** Each truck must be at its last event, of all up to the latest that any truck of its fleet is at. */
    static final class Latest extends Watcher {
        private final int oneIn;
        private final long[] shown;
        private final long[] expected;
        private final long[] furthest = new long[Pings.FLEETS];
        private final IntArrayList touched = new IntArrayList();

        /** It sees the trucks that {@link #filter} passes. */
        Latest(Pings pings, int oneIn) {
            super(pings);
            this.oneIn = oneIn;
            this.shown = new long[pings.trucks()];
            this.expected = new long[pings.trucks()];
        }

        String filter() {
            return "truck / " + Pings.FLEETS + " % " + oneIn + " = 0";
        }

        @Override
        void onRow(long diff, String[] line) {
            int truck = Integer.parseInt(line[2]);
            int fleet = truck % Pings.FLEETS;
            long micros = micros(line[3]);
            long offset = pings.countBefore(fleet, micros);
            require(
                    pings.micros(fleet, offset) == micros
                            && pings.truck(fleet, offset) == truck
                            && pings.lat(fleet, offset) == Double.parseDouble(line[4])
                            && pings.lon(fleet, offset) == Double.parseDouble(line[5]),
                    "latest",
                    Arrays.asList(line));
            shown[truck] += diff * (offset + 1);
            furthest[fleet] = Math.max(furthest[fleet], offset + 1);
            touched.add(truck);
        }

        @Override
        void onFrontier() {
            checkUpTo(furthest);
        }

        void checkUpTo(long[] counts) {
            for (int fleet = 0; fleet < Pings.FLEETS; fleet++) {
                for (; reached[fleet] < counts[fleet]; reached[fleet]++) {
                    int truck = pings.truck(fleet, reached[fleet]);
                    if (truck / Pings.FLEETS % oneIn == 0) {
                        expected[truck] = reached[fleet] + 1;
                        check(truck, counts);
                    }
                }
            }
            touched.forEach(truck -> require(shown[truck] == expected[truck] || isGone(truck), "latest", truck));
            touched.clear();
        }

        private void check(int truck, long[] counts) {
            require(
                    (shown[truck] >= expected[truck] || isGone(truck)) && shown[truck] <= counts[truck % Pings.FLEETS],
                    "latest",
                    truck);
        }

        /** Rows expire in order, so a truck whose last event has gone shows none. */
        private boolean isGone(int truck) {
            return shown[truck] == 0 && pings.mayHaveExpired(truck % Pings.FLEETS, expected[truck] - 1);
        }
    }
}
