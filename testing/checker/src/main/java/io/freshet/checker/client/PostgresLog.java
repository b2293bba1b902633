package io.freshet.checker.client;

import static io.freshet.checker.fault.Limits.FRESHNESS;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Attempt;
import io.freshet.checker.judge.Ledger;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.Books;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.Step;
import io.freshet.checker.model.Table;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a ledger from PostgreSQL's own log, through {@code test_decoding} on the primary, so that Freshet has no say
 * in the order or the positions. It takes only what the standby has flushed, which a promotion can't erase.
 */
final class PostgresLog extends Client {
    private static final Pattern CHANGE = Pattern.compile("table \\w+\\.(\\w+): (INSERT|UPDATE|DELETE): (.*)");
    private static final Pattern VALUE = Pattern.compile("\\[bigint]:(-?\\d+)");
    private static final String SAFE_END = """
            SELECT CASE WHEN EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = 'standby')
              THEN (SELECT min(flush_lsn) FROM pg_stat_replication WHERE application_name = 'standby')
              ELSE pg_current_wal_flush_lsn() END - '0/0'""";

    /** A commit under way, and when it was acknowledged, if it was. A writer isn't told its position. */
    record Sent(Attempt attempt, CompletableFuture<OptionalLong> acknowledgedAt) {}

    private record Commit(long position, List<String> lines) {}

    private record Key(Table table, long id) {}

    private final PostgresSource source;
    private final Ledger ledger;
    private final Map<Long, Sent> unlogged = new ConcurrentHashMap<>();
    private final Map<Long, Rows> effects = new ConcurrentHashMap<>();
    private final Queue<Commit> decoded = new ArrayDeque<>();
    /** The tables' rows, since the default replica identity logs no old ones. */
    private final Map<Key, List<Long>> rows = new HashMap<>();

    private @Nullable Connection primary;

    PostgresLog(Context context, PostgresSource source) {
        super(context, "log-" + source.name(), 0, Duration.ofSeconds(60));
        this.source = source;
        this.ledger = context.judge().ledger(source.name());
        Books books = Books.opening();
        books.accounts()
                .forEach((id, a) -> rows.put(new Key(Table.ACCOUNTS, id), List.of(id, a.branch(), a.balance())));
        books.writers().forEach((id, r) -> rows.put(new Key(Table.WRITERS, id), List.of(id, r.ticket(), r.commits())));
    }

    PostgresSource source() {
        return source;
    }

    /** Called just before a commit is sent. */
    Sent sending(long ticket, List<Step> steps) {
        Sent sent = new Sent(ledger.sending(ticket, steps), new CompletableFuture<>());
        unlogged.put(ticket, sent);
        return sent;
    }

    /** Whether every acknowledged commit has been found in PostgreSQL's log. */
    boolean hasEveryAcknowledged() {
        return unlogged.values().stream()
                .allMatch(sent -> sent.acknowledgedAt().join().isEmpty());
    }

    @Override
    void takeTurn() throws SQLException {
        Pause.millis(25);
        try {
            if (primary == null) {
                primary = source.connect();
            }
            follow(primary);
        } catch (SQLException e) {
            // The promoted standby's slot has never been read, so it gives everything again.
            primary = null;
            decoded.clear();
            throw e;
        }
    }

    /** Checks that {@code freshet.changes} has each of PostgreSQL's transactions, at its position, and no other. */
    void compareWithFreshet(long after, long upTo) throws SQLException, IOException {
        Map<Long, Rows> captured = new HashMap<>();
        try (Connection connection = gateway().connect(Duration.ofSeconds(60));
                Statement sql = connection.createStatement();
                ResultSet row = sql.executeQuery(
                        "SELECT position, table_name, old_row, new_row FROM freshet.changes('%s', %d, %d)"
                                .formatted(source.name(), after, upTo))) {
            while (row.next()) {
                Table table = Table.named(row.getString(2)).orElseThrow();
                Ledger.Change change =
                        new Ledger.Change(table, json(table, row.getString(3)), json(table, row.getString(4)));
                captured.merge(row.getLong(1), effect(List.of(change)), (a, b) -> a.plus(b, 1));
            }
        }
        Set<Long> positions = new TreeSet<>(captured.keySet());
        effects.keySet().stream().filter(position -> position <= upTo).forEach(positions::add);
        for (long position : positions) {
            context.verdict()
                    .check(
                            Promise.SAVED_ONCE,
                            Objects.equals(captured.get(position), effects.get(position)),
                            () -> "at %s:%d PostgreSQL has %s, and freshet.changes %s"
                                    .formatted(source.name(), position, effects.get(position), captured.get(position)));
        }
    }

    private void follow(Connection connection) throws SQLException {
        long end = PostgresSource.number(connection, SAFE_END);
        try (Statement sql = connection.createStatement();
                ResultSet line = sql.executeQuery("SELECT lsn - '0/0', data FROM pg_logical_slot_get_changes('"
                        + PostgresSource.SLOT + "', NULL, NULL, 'skip-empty-xacts', '1')")) {
            List<String> lines = new ArrayList<>();
            while (line.next()) {
                String text = line.getString(2);
                if (text.startsWith("table ")) {
                    lines.add(text);
                } else if (text.startsWith("COMMIT") && !lines.isEmpty()) {
                    decoded.add(new Commit(line.getLong(1), List.copyOf(lines)));
                    lines.clear();
                }
            }
        }
        while (!decoded.isEmpty() && decoded.element().position() <= end) {
            Commit commit = decoded.remove();
            if (commit.position() > ledger.readUpTo()) {
                enter(commit);
            }
        }
        ledger.readUpTo(Math.max(end, ledger.readUpTo()));
    }

    private void enter(Commit commit) {
        List<Ledger.Change> changes = commit.lines().stream().map(this::apply).toList();
        long ticket = Objects.requireNonNull(changes.getFirst().after()).get(1);
        Sent sent = unlogged.get(ticket);
        if (sent != null) {
            sent.acknowledgedAt().join().ifPresent(at -> acknowledge(sent.attempt(), commit.position(), at));
        }
        effects.put(commit.position(), effect(changes));
        ledger.logged(commit.position(), changes);
        unlogged.remove(ticket);
    }

    /** A subscriber's wait for a commit is seen only once its position is known, so that must not take long. */
    private void acknowledge(Attempt attempt, long position, long at) {
        ledger.answered(attempt, new Attempt.Acknowledged(position), at);
        if (System.nanoTime() - at > FRESHNESS.toNanos()) {
            context.verdict().note(name + " is too far behind to judge freshness");
            context.verdict().tally().miss();
        }
    }

    /** A line's first value is the old key, and its last three are the new row. */
    private Ledger.Change apply(String line) {
        Matcher change = CHANGE.matcher(line);
        if (!change.matches()) {
            throw new IllegalStateException("PostgreSQL logged " + line);
        }
        Table table = Table.named(change.group(1)).orElseThrow();
        List<Long> values = VALUE.matcher(change.group(3))
                .results()
                .map(value -> Long.parseLong(value.group(1)))
                .toList();
        List<Long> before = rows.remove(new Key(table, values.getFirst()));
        if (change.group(2).equals("DELETE")) {
            return new Ledger.Change(table, before, null);
        }
        List<Long> after = values.subList(values.size() - table.columns().size(), values.size());
        rows.put(new Key(table, after.getFirst()), after);
        return new Ledger.Change(table, before, after);
    }

    /** The rows that changes add and remove, in sum. */
    private static Rows effect(List<Ledger.Change> changes) {
        Rows.Builder sum = new Rows.Builder();
        for (Ledger.Change change : changes) {
            if (change.before() != null) {
                sum.add(change.table() + " " + change.before(), -1);
            }
            if (change.after() != null) {
                sum.add(change.table() + " " + change.after(), 1);
            }
        }
        return sum.build();
    }

    private static @Nullable List<Long> json(Table table, @Nullable String text) throws IOException {
        return text == null ? null : LogFollower.row(table, text);
    }
}
