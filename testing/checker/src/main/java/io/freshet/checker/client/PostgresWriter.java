package io.freshet.checker.client;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Attempt;
import io.freshet.checker.measure.Meter;
import io.freshet.checker.measure.Wait;
import io.freshet.checker.model.Books;
import io.freshet.checker.model.Step;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Commits to each of its PostgreSQL primaries in turn, with no pause between them, and then rests. It keeps to accounts
 * of its own, so that transactions can overlap and still replay in the order of their commits.
 */
final class PostgresWriter extends Client implements Meter.Waiter {
    private static final AtomicLong TICKETS = new AtomicLong();

    private final long id;
    private final List<PostgresLog> logs;
    private final SplittableRandom random;
    private final Map<String, Connection> primaries = new HashMap<>();
    private final Map<String, Long> commits = new ConcurrentHashMap<>();
    private volatile long lastAcknowledgedAt = System.nanoTime();

    PostgresWriter(Context context, int id, List<PostgresLog> logs, SplittableRandom random) {
        super(context, "writer-" + id, 0, Duration.ZERO);
        this.id = id;
        this.logs = logs;
        this.random = random;
    }

    long id() {
        return id;
    }

    /** How many of its commits to a source have been acknowledged. */
    long acknowledged(String source) {
        return commits.getOrDefault(source, 0L);
    }

    @Override
    public void report(Meter meter) {
        if (!isStopping()) {
            List<String> sources = logs.stream().map(log -> log.source().name()).toList();
            meter.add(new Wait(Wait.Kind.WRITE, sources), System.nanoTime() - lastAcknowledgedAt);
        }
    }

    @Override
    void takeTurn() throws SQLException {
        Pause.millis(random.nextInt(5, 65));
        for (PostgresLog log : logs) {
            commit(log);
        }
    }

    private void commit(PostgresLog log) throws SQLException {
        String source = log.source().name();
        Connection primary = primaries.get(source);
        if (primary == null) {
            primary = log.source().connect();
            primaries.put(source, primary);
        }
        long ticket = TICKETS.incrementAndGet();
        List<Step> steps = new ArrayList<>(draw());
        steps.addFirst(new Step.Stamp(id, ticket));
        PostgresLog.Sent sent = log.sending(ticket, steps);
        try {
            Writer.send(primary, source, steps);
            sent.acknowledgedAt().complete(OptionalLong.of(System.nanoTime()));
            commits.merge(source, 1L, Long::sum);
            report(context.meter());
            lastAcknowledgedAt = System.nanoTime();
        } catch (SQLException e) {
            boolean isRefused = stateOf(e).equals(Writer.DUPLICATE_KEY);
            Attempt.Outcome outcome = isRefused ? new Attempt.Refused(stateOf(e)) : new Attempt.Unknown(e.toString());
            context.judge().ledger(source).answered(sent.attempt(), outcome);
            if (!isRefused) {
                primaries.remove(source);
                primary.close();
                throw e;
            }
        } finally {
            sent.acknowledgedAt().complete(OptionalLong.empty());
        }
    }

    private List<Step> draw() {
        long amount = random.nextInt(-50, 51);
        long branch = random.nextInt(Books.BRANCHES);
        return switch (random.nextInt(20)) {
            case 0, 1, 2 -> List.of(new Step.Add(account(), amount), new Step.Open(account(), branch, 1000));
            case 3 -> List.of(new Step.Close(account()));
            case 4 -> List.of(new Step.Renumber(account(), account()));
            default -> List.of(new Step.Add(account(), amount), new Step.Add(account(), -amount));
        };
    }

    private long account() {
        return id + Books.WRITERS * random.nextLong(Books.ACCOUNT_NUMBERS / Books.WRITERS);
    }
}
