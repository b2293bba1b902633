package io.freshet.checker.client;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Attempt;
import io.freshet.checker.judge.Inquiries;
import io.freshet.checker.judge.Ledger;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.measure.Meter;
import io.freshet.checker.measure.Wait;
import io.freshet.checker.model.Books;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Step;
import io.freshet.checker.model.Table;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends random transactions, one at a time, to its sources in turn. It never repeats one. */
final class Writer extends Client implements Meter.Waiter {
    static final AtomicLong TICKETS = new AtomicLong();
    static final String DUPLICATE_KEY = "23505";

    /** How a writer behaves. */
    enum Style {
        /** Waits for its answers. Its outages are timed. */
        PATIENT,
        /** Sets a timeout so short that some commits run into it. */
        IMPATIENT,
        /** Hangs up on a gateway that is slow to answer. */
        HASTY,
        /** Asks for each transaction's id before it commits, sometimes with a short timeout. */
        CURIOUS,
        /** Sends each commit the moment that the last is acknowledged, which is what exposes an unreal frontier. */
        RELAY
    }

    private final long id;
    private final Style style;
    private final List<String> sources;
    private final SplittableRandom random;
    private final Map<String, Long> commits = new HashMap<>();
    private int turns;
    private volatile long lastAcknowledgedAt = System.nanoTime();

    Writer(Context context, int id, Style style, List<String> sources, SplittableRandom random) {
        super(
                context,
                "writer-" + String.join("+", sources) + "-" + id,
                id,
                Duration.ofMillis(style == Style.HASTY ? 300 : 5000));
        this.id = id;
        this.style = style;
        this.sources = sources;
        this.random = random;
    }

    @Override
    public void report(Meter meter) {
        if (style == Style.PATIENT && !isDisplaced() && !isStopping()) {
            meter.add(new Wait(Wait.Kind.WRITE, sources), System.nanoTime() - lastAcknowledgedAt);
        }
    }

    @Override
    void takeTurn() throws SQLException {
        String source = sources.get(turns++ % sources.size());
        Pause.millis(style == Style.RELAY ? 1 : random.nextInt(5, 45));
        if (style == Style.IMPATIENT) {
            execute("SET statement_timeout = " + random.nextInt(1, 100));
        }
        if (style == Style.CURIOUS) {
            writeWithId(source);
            return;
        }
        int kind = style == Style.RELAY ? 0 : random.nextInt(20);
        switch (kind) {
            case 1, 2 -> readThenWrite(source);
            case 3 -> readOwnCommits(source);
            default -> {
                List<Step> steps = stamped(draw(kind));
                Connection connection = connection();
                commit(source, steps, null, () -> send(connection, source, steps));
            }
        }
    }

    private List<Step> draw(int kind) {
        long amount = random.nextInt(-50, 51);
        long branch = random.nextInt(Books.BRANCHES);
        return switch (kind) {
            case 4, 5, 6 -> List.of(new Step.Add(account(), amount), new Step.Open(account(), branch, 1000));
            case 7 -> List.of(new Step.Close(account()));
            case 8 -> List.of(new Step.Renumber(account(), account()));
            case 9 -> List.of(new Step.Levy(branch, amount));
            default -> List.of(new Step.Add(account(), amount), new Step.Add(account(), -amount));
        };
    }

    /** An interactive transaction. One that is rolled back is never announced, so the log must not hold it. */
    private void readThenWrite(String source) throws SQLException {
        Connection connection = connection();
        connection.setAutoCommit(false);
        long from = account();
        OptionalLong seen = select("balance", Table.ACCOUNTS.in(source), from);
        List<Step> steps = stamped(
                seen.isPresent() ? List.of(new Step.CopyBalance(from, seen.getAsLong(), account())) : List.of());
        try {
            send(connection, source, steps);
            Pause.millis(random.nextInt(10));
            if (random.nextInt(5) > 0) {
                commit(source, steps, null, connection::commit);
            }
        } catch (SQLException e) {
            if (isConnectionLost(e)) {
                throw e;
            }
            failed(e);
        }
        connection.rollback();
        connection.setAutoCommit(true);
    }

    /** The id is asked for before the writes or after them. Any error gives the connection up, and its transaction. */
    private void writeWithId(String source) throws SQLException {
        List<Step> steps = stamped(draw(0));
        execute("SET statement_timeout = " + (random.nextBoolean() ? 0 : random.nextInt(1, 100)));
        execute("BEGIN");
        String early = random.nextBoolean() ? transactionId() : null;
        send(connection(), source, steps);
        commit(source, steps, early == null ? transactionId() : early, () -> execute("COMMIT"));
        execute("ROLLBACK");
    }

    private String transactionId() throws SQLException {
        try (Statement sql = connection().createStatement();
                ResultSet row = sql.executeQuery("SELECT pg_current_xact_id()")) {
            row.next();
            return row.getString(1);
        }
    }

    /** A deposed primary would answer with too few. */
    private void readOwnCommits(String source) throws SQLException {
        long acknowledged = commits.getOrDefault(source, 0L);
        long counted = select("commits", Table.WRITERS.in(source), id).orElse(-1);
        context.verdict()
                .check(
                        Promise.PRESENT_STATE,
                        counted >= acknowledged,
                        () -> "%s read %d commits of its own, after %d were acknowledged"
                                .formatted(label(), counted, acknowledged));
    }

    private interface Request {
        void send() throws SQLException;
    }

    private void commit(String source, List<Step> steps, @Nullable String xid, Request request) throws SQLException {
        Ledger ledger = context.judge().ledger(source);
        long before = ledger.lastAcknowledged();
        Attempt attempt = ledger.sending(((Step.Stamp) steps.getFirst()).ticket(), steps);
        try {
            request.send();
            Frontier commit = reported(connection(), "freshet.last_commit");
            ledger.answered(attempt, new Attempt.Acknowledged(commit.at(source)));
            context.verdict()
                    .check(
                            Promise.POSITIONS,
                            commit.at(source) > before,
                            () -> label() + " got " + commit + " after position " + before + " was acknowledged");
            acknowledged(source);
        } catch (SQLException e) {
            String why = stateOf(e) + " " + Objects.requireNonNullElse(e.getMessage(), "");
            if (isConnectionLost(e)) {
                disconnect();
            }
            long precedesFrom = System.nanoTime() + graceAfter(e).toNanos();
            ledger.answered(
                    attempt, isOutcomeUnknown(e) ? new Attempt.Unknown(why, precedesFrom) : new Attempt.Refused(why));
            if (isConnectionLost(e)) {
                throw e;
            } else if (!stateOf(e).equals(DUPLICATE_KEY)) {
                failed(e);
            }
        } finally {
            attempt.outcome().complete(new Attempt.Unknown("the answer made no sense"));
            if (xid != null
                    && (!(attempt.outcome().join() instanceof Attempt.Acknowledged) || random.nextInt(10) == 0)) {
                context.judge().inquiries().open(new Inquiries.Inquiry(xid, ledger, attempt));
            }
        }
    }

    private void acknowledged(String source) {
        commits.merge(source, 1L, Long::sum);
        report(context.meter());
        lastAcknowledgedAt = System.nanoTime();
        served();
    }

    /** Sends all the steps before one Sync. */
    static void send(Connection connection, String source, List<Step> steps) throws SQLException {
        String text = steps.stream().map(step -> step.sql(source)).collect(Collectors.joining("; "));
        try (PreparedStatement sql = connection.prepareStatement(text)) {
            int index = 1;
            for (Step step : steps) {
                for (long parameter : step.parameters()) {
                    sql.setLong(index++, parameter);
                }
            }
            sql.execute();
        }
    }

    private OptionalLong select(String column, String table, long key) throws SQLException {
        try (PreparedStatement sql =
                connection().prepareStatement("SELECT " + column + " FROM " + table + " WHERE id = ?")) {
            sql.setLong(1, key);
            try (ResultSet row = sql.executeQuery()) {
                return row.next() ? OptionalLong.of(row.getLong(1)) : OptionalLong.empty();
            }
        }
    }

    private List<Step> stamped(List<Step> steps) {
        List<Step> all = new ArrayList<>(steps);
        long ticket = TICKETS.incrementAndGet();
        all.addFirst(new Step.Stamp(id, ticket));
        if (id == Books.PINGER) {
            all.add(new Step.Ping(ticket));
        }
        return all;
    }

    private long account() {
        return random.nextInt(Books.ACCOUNT_NUMBERS);
    }
}
