package io.freshet.bench.drive;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.freshet.bench.data.Column;
import io.freshet.bench.data.Source;
import io.freshet.bench.data.Table;
import io.freshet.bench.measure.Acks;
import io.freshet.bench.measure.Clock;
import io.freshet.bench.traffic.Change;
import io.freshet.bench.traffic.Commit;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds out whether commits with an unknown outcome were saved, and at which position.
 *
 * <p>Positions have no gaps, so a saved commit is at a position that nobody was acknowledged, and the source's log shows
 * its row there. A commit that isn't there once the source has acknowledged others for a while is taken as not saved.
 * If that is ever mistaken, the run ends with a position that nobody was acknowledged, and is refused.
 */
final class Settler implements AutoCloseable {
    /** A commit in doubt. One of its two outcomes is called, on the settler's thread. */
    interface Doubt {
        Commit commit();

        void foundAt(long position);

        void notSaved();
    }

    private static final Duration POLL = Duration.ofMillis(100);
    private static final long PATIENCE = Clock.SECOND;
    private static final long LASTING = 60 * Clock.SECOND;
    private static final int READ_TIMEOUT_MILLIS = 45_000;
    /** Nearby gaps are read with one query, as long as it stays this small. */
    private static final int MAX_RANGE = 5000;

    private static final ObjectMapper JSON = new ObjectMapper();

    private record Case(Doubt doubt, long since) {}

    private final Run run;
    private final Gateways gateways;
    private final List<Source> sources;
    private final Queue<Case> cases = new ConcurrentLinkedQueue<>();
    private final AtomicLong count = new AtomicLong();
    private final Map<Source, Gaps> gaps = new ConcurrentHashMap<>();
    private final Queue<String> unexplained = new ConcurrentLinkedQueue<>();
    private final Thread thread;
    private volatile String trouble = "the log was readable";
    private int gateway;

    Settler(Run run, Gateways gateways, List<Source> sources) {
        this.sources = sources;
        this.run = run;
        this.gateways = gateways;
        this.thread = Thread.ofPlatform()
                .name("settler")
                .daemon()
                .start(run.supervisor().watched(this::work));
    }

    void settle(Doubt doubt) {
        count.incrementAndGet();
        cases.add(new Case(doubt, Clock.now()));
    }

    /** Says that a position is another client's, so that it needn't be looked up. */
    void ignore(Source source, long position) {
        gapsOf(source).ignore(position);
    }

    /** Why doubts may be left. */
    String trouble() {
        return cases.size() + " are in doubt, and " + trouble;
    }

    /** The positions that have held, for a minute, a change that was neither acknowledged nor ever in doubt. */
    List<String> unexplained() {
        return List.copyOf(unexplained);
    }

    long count() {
        return count.get();
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void work() {
        while (true) {
            try {
                Thread.sleep(POLL);
            } catch (InterruptedException _) {
                return;
            }
            for (Source source : sources) {
                try {
                    settle(source);
                } catch (SQLException e) {
                    trouble = "reading the log of " + source.sqlName() + " failed: " + e.getMessage();
                    gateway++; // The fault that raised the doubt may not be over.
                }
            }
        }
    }

    private void settle(Source source) throws SQLException {
        Acks acks = run.acks(source);
        long highest = acks.highest();
        Gaps known = gapsOf(source);
        known.update(acks, highest);
        List<Case> open = cases.stream()
                .filter(each -> each.doubt().commit().source() == source)
                .toList();
        // A gap that lasts is read even if nobody asks, because the log won't keep it until somebody does.
        readLog(source, known.unread(open.isEmpty() ? Clock.now() - LASTING : Long.MAX_VALUE), known);
        if (open.isEmpty()) {
            known.unexplained(Clock.now() - LASTING).forEach(gap -> unexplained.add(source.sqlName() + ":" + gap));
        }
        if (open.isEmpty() || !known.unread(Long.MAX_VALUE).isEmpty()) {
            return;
        }
        Map<String, Long> logged = known.positionsByChange();
        for (Case each : open) {
            Change change = each.doubt().commit().changes().getFirst();
            StringBuilder row = new StringBuilder();
            change.table().appendLine(change.row(), row);
            String sent = describe(change.table(), change.isDelete(), row.toString());
            Long position = logged.get(sent);
            if (position != null && acks.timeOf(position) == Clock.NEVER) {
                cases.remove(each);
                each.doubt().foundAt(position);
            } else if (acks.timeOf(highest) > each.since() + PATIENCE) {
                cases.remove(each);
                known.giveUp(sent);
                each.doubt().notSaved();
            }
        }
    }

    private Gaps gapsOf(Source source) {
        return gaps.computeIfAbsent(source, _ -> new Gaps());
    }

    /** Tells the gaps the changes at these positions, each as {@link #describe} writes it, as far as the log goes. */
    private void readLog(Source source, List<Long> positions, Gaps known) throws SQLException {
        if (positions.isEmpty()) {
            return;
        }
        try (Connection connection = gateways.pick(gateway).connect();
                Statement sql = connection.createStatement()) {
            connection.setNetworkTimeout(Runnable::run, READ_TIMEOUT_MILLIS);
            for (int from = 0, to = 0; from < positions.size(); from = to) {
                while (to < positions.size() && positions.get(to) - positions.get(from) < MAX_RANGE) {
                    to++;
                }
                try (ResultSet change = sql.executeQuery(
                        "SELECT position, table_name, old_row, new_row FROM freshet.changes('%s', %d, %d)"
                                .formatted(
                                        run.copy().source(source), positions.get(from) - 1, positions.get(to - 1)))) {
                    while (change.next()) {
                        if (known.contains(change.getLong(1))) {
                            known.add(change.getLong(1), describe(change));
                        }
                    }
                }
            }
        }
    }

    private static String describe(ResultSet change) throws SQLException {
        String name = change.getString("table_name");
        Table table = Arrays.stream(Table.values())
                .filter(each -> each.sqlName().equals(name))
                .findAny()
                .orElse(null);
        if (table == null) {
            return Gaps.FOREIGN;
        }
        return describe(table, isDelete(change), line(table, change));
    }

    static boolean isDelete(ResultSet change) throws SQLException {
        return change.getString("new_row") == null;
    }

    /** The row that a change of {@code freshet.changes} wrote or deleted, in COPY's text format. */
    static String line(Table table, ResultSet change) throws SQLException {
        try {
            JsonNode values = JSON.readTree(change.getString(isDelete(change) ? "old_row" : "new_row"));
            StringJoiner row = new StringJoiner("\t", "", "\n");
            for (Column column : table.columns()) {
                JsonNode value = values.path(column.sqlName());
                row.add(value.isNull() ? "\\N" : value.asText());
            }
            return row.toString();
        } catch (JsonProcessingException e) {
            throw BenchException.of(e);
        }
    }

    private static String describe(Table table, boolean isDelete, String row) {
        return table + (isDelete ? " - " : " + ") + row;
    }
}
