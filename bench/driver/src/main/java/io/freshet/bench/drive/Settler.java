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
import java.util.Objects;
import java.util.Queue;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether commits with an unknown outcome were saved, and at which position.
 *
 * <p>Positions have no gaps, so a saved commit is at a position that nobody was acknowledged, and the source's log shows
 * its row there. It is promised to come before every commit that is sent after its error, so if it isn't there once
 * one of those has been acknowledged, it was not saved. Should it land all the same, that is a {@link Stray}.
 */
final class Settler implements AutoCloseable {
    /** A commit in doubt. One of its two outcomes is called, on the settler's thread. */
    interface Doubt {
        Commit commit();

        void foundAt(long position);

        void notSaved();
    }

    private static final Duration POLL = Duration.ofMillis(100);

    /** How long after a connection breaks its commit may still come after a later one. */
    private static final long BROKEN_GRACE = 2 * Clock.SECOND;

    private static final long LASTING = 60 * Clock.SECOND;
    private static final int READ_TIMEOUT_MILLIS = 45_000;
    /** Nearby gaps are read with one query, as long as it stays this small. */
    private static final int MAX_RANGE = 5000;

    private static final ObjectMapper JSON = new ObjectMapper();

    private record Case(Doubt doubt, String answer, long precedesFrom) {}

    private final Run run;
    private final Gateways gateways;
    private final List<Source> sources;
    private final Queue<Case> cases = new ConcurrentLinkedQueue<>();
    private final AtomicLong count = new AtomicLong();
    private final Map<Source, Gaps> gaps = new ConcurrentHashMap<>();
    private final Map<Source, Long> lastSentOfSaved = new ConcurrentHashMap<>();
    private final Queue<Stray> strays = new ConcurrentLinkedQueue<>();
    private final Thread thread;
    private volatile String trouble = "the log was readable";
    private int gateway;

    Settler(Run run, Gateways gateways, List<Source> sources) {
        this.sources = sources;
        this.run = run;
        this.gateways = gateways;
        this.gateway = run.copy().number() - 1;
        this.thread = Thread.ofPlatform()
                .name("settler")
                .daemon()
                .start(run.supervisor().watched(this::work));
    }

    /** Takes a commit that has just had this answer, or none since its connection broke. */
    void settle(Doubt doubt, @Nullable String answer) {
        count.incrementAndGet();
        cases.add(
                answer == null
                        ? new Case(doubt, "a broken connection", Clock.now() + BROKEN_GRACE)
                        : new Case(doubt, answer, Clock.now()));
    }

    /** Says that a commit that was sent at this time has been acknowledged, and its position recorded. */
    void saved(Source source, long sentAt) {
        if (!cases.isEmpty()) {
            lastSentOfSaved.merge(source, sentAt, Math::max);
        }
    }

    void report(Stray stray) {
        strays.add(stray);
    }

    /** Judges every gap, once no commit is unfinished. */
    void conclude() {
        try {
            for (Source source : sources) {
                settle(source, Long.MAX_VALUE);
            }
        } catch (SQLException e) {
            throw BenchException.of(e);
        }
    }

    /** Says that a position is another client's, so that it needn't be looked up. */
    void ignore(Source source, long position) {
        gapsOf(source).ignore(position);
    }

    /** Why doubts may be left. */
    String trouble() {
        return cases.size() + " are in doubt, and " + trouble;
    }

    /** Those found since the last call. Until the end, a gap is judged only once it has lasted a minute. */
    List<Stray> takeStrays() {
        return Stream.generate(strays::poll).takeWhile(Objects::nonNull).toList();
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
                    settle(source, Clock.now() - LASTING);
                } catch (SQLException e) {
                    trouble = "reading the log of " + source.sqlName() + " failed: " + e.getMessage();
                    gateway++; // The fault that raised the doubt may not be over.
                }
            }
        }
    }

    private synchronized void settle(Source source, long judgedBefore) throws SQLException {
        Acks acks = run.acks(source);
        // In this order, that commit's position is at most the highest.
        long lastSent = lastSentOfSaved.getOrDefault(source, Long.MIN_VALUE);
        long highest = acks.highest();
        Gaps known = gapsOf(source);
        known.update(acks, highest);
        List<Case> open = cases.stream()
                .filter(each -> each.doubt().commit().source() == source)
                .toList();
        // A gap that lasts is read even if nobody asks, because the log won't keep it until somebody does.
        readLog(source, known.unread(open.isEmpty() ? judgedBefore : Long.MAX_VALUE), known);
        if (open.isEmpty()) {
            strays.addAll(known.strays(judgedBefore));
        }
        if (open.isEmpty() || !known.unread(Long.MAX_VALUE).isEmpty()) {
            return;
        }
        Map<String, Long> logged = known.positionsByChange();
        for (Case each : open) {
            Change change = each.doubt().commit().changes().getFirst();
            StringBuilder row = new StringBuilder();
            change.table().appendLine(change.row(), run.copy(), row);
            String sent = describe(change.table(), change.isDelete(), row.toString());
            Long position = logged.get(sent);
            if (position != null && acks.timeOf(position) == Clock.NEVER) {
                cases.remove(each);
                each.doubt().foundAt(position);
            } else if (lastSent > each.precedesFrom()) {
                cases.remove(each);
                known.giveUp(
                        sent,
                        "which had %s, and was not in the log up to %d, when a later one was"
                                .formatted(each.answer(), highest));
                each.doubt().notSaved();
            }
        }
    }

    private Gaps gapsOf(Source source) {
        return gaps.computeIfAbsent(source, _ -> new Gaps(run.copy().source(source)));
    }

    /** Tells the gaps the changes at these positions, each as {@link #describe} writes it, as far as the log goes. */
    private void readLog(Source source, List<Long> positions, Gaps known) throws SQLException {
        if (positions.isEmpty()) {
            return;
        }
        try (Connection connection = gateways.connectToAny(gateway);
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
