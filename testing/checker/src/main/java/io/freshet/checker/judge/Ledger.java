package io.freshet.checker.judge;

import io.freshet.checker.judge.Attempt.Acknowledged;
import io.freshet.checker.judge.Attempt.Outcome;
import io.freshet.checker.judge.Attempt.Refused;
import io.freshet.checker.model.Books;
import io.freshet.checker.model.Books.Account;
import io.freshet.checker.model.Books.Receipt;
import io.freshet.checker.model.Step;
import io.freshet.checker.model.Table;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * One source's history, as its clients made it. The source's log gives the order of the transactions, and says which
 * of those with unknown outcomes were committed. Their effects come from replaying what the clients sent, one at a
 * time, and the log's own rows must agree.
 */
public final class Ledger {
    /** Acknowledgements overtake each other by less than there are transactions under way. */
    private static final int OVERTAKING = 2 * (Books.PINGER + Books.LONGEST_PIPELINE);

    /** A row of the source's log. A row is its three values. */
    public record Change(
            Table table,
            @Nullable List<Long> before,
            @Nullable List<Long> after) {}

    private final String source;
    private final Verdict verdict;
    private final Versions versions;
    private final Map<Long, Attempt> unlogged = new ConcurrentHashMap<>();
    private final NavigableMap<Long, Long> acknowledgedAt = new ConcurrentSkipListMap<>();
    /** For each commit, the latest time at which it or any commit before it was sent. */
    private final NavigableMap<Long, Long> latestSentAt = new ConcurrentSkipListMap<>();

    private final NavigableMap<Long, Long> tickets = new ConcurrentSkipListMap<>();

    private Books books = Books.opening();
    private volatile long readUpTo;

    /** The source holds {@link Books#opening} at {@code start}. */
    Ledger(String source, long start, Verdict verdict) {
        this.source = source;
        this.verdict = verdict;
        this.readUpTo = start;
        this.versions = new Versions(start, books.accounts());
        acknowledgedAt.put(start, System.nanoTime());
    }

    /** Called just before a commit is sent. */
    public Attempt sending(long ticket, List<Step> steps) {
        Attempt attempt = new Attempt(ticket, steps, System.nanoTime(), new CompletableFuture<>());
        unlogged.put(ticket, attempt);
        return attempt;
    }

    public void answered(Attempt attempt, Outcome outcome) {
        answered(attempt, outcome, System.nanoTime());
    }

    /** For an answer that came at an earlier monotonic time, before its position was known. */
    public void answered(Attempt attempt, Outcome outcome, long answeredAt) {
        if (outcome instanceof Acknowledged(long position)) {
            verdict.check(
                    Promise.POSITIONS,
                    acknowledgedAt.putIfAbsent(position, answeredAt) == null,
                    () -> source + ":" + position + " was given to two commits");
        } else if (outcome instanceof Refused) {
            unlogged.remove(attempt.ticket());
        }
        attempt.outcome().complete(outcome);
        verdict.note(source + " " + attempt);
    }

    /** Takes the checker's rows in one transaction of the log. Transactions come in order, on one thread. */
    public void logged(long position, List<Change> changes) {
        Books logged = books.copy();
        boolean continues = applyLogRows(changes, logged);
        verdict.check(
                Promise.SAVED_ONCE,
                continues,
                () -> "the old rows at " + source + ":" + position + " are not what the log had left: " + changes);
        Attempt attempt = unlogged.remove(ticketOf(changes));
        if (attempt == null) {
            verdict.broken(
                    Promise.SAVED_ONCE,
                    source + ":" + position + " holds a commit that was refused, repeated or never sent: " + changes);
        } else {
            match(position, attempt, logged);
        }
        versions.advance(position, logged.accounts());
        books = logged;
        readUpTo = position;
    }

    /** Says that every transaction up to a position has been passed to {@link #logged}. */
    public void readUpTo(long position) {
        for (Attempt attempt : List.copyOf(unlogged.values())) {
            if (attempt.outcome().getNow(null) instanceof Acknowledged(long given) && given <= position) {
                verdict.broken(Promise.SAVED_ONCE, "the log of " + source + " lacks " + attempt);
                unlogged.remove(attempt.ticket());
            }
        }
        readUpTo = position;
        long horizon = Math.min(versions.oldest(), lastAcknowledged());
        acknowledgedAt.headMap(horizon).clear();
        latestSentAt.headMap(horizon).clear();
        tickets.headMap(horizon).clear();
    }

    public String source() {
        return source;
    }

    public long readUpTo() {
        return readUpTo;
    }

    public long lastAcknowledged() {
        return acknowledgedAt.lastKey();
    }

    /** The earliest time at which a commit after the position was acknowledged, or the greatest long. */
    public long firstAcknowledgedAfter(long position) {
        return acknowledgedAt.tailMap(position, false).values().stream()
                .limit(OVERTAKING)
                .min(Long::compare)
                .orElse(Long.MAX_VALUE);
    }

    /** The last position at which the log has one of these tickets, or 0. */
    public long lastPositionOf(Set<Long> wanted) {
        return tickets.reversed().entrySet().stream()
                .filter(entry -> wanted.contains(entry.getValue()))
                .mapToLong(Map.Entry::getKey)
                .findFirst()
                .orElse(0);
    }

    /** The latest time at which a commit up to the position was sent, or the least long. */
    public long lastSentUpTo(long position) {
        Map.Entry<Long, Long> entry = latestSentAt.floorEntry(position);
        return entry == null ? Long.MIN_VALUE : entry.getValue();
    }

    /** Whether the log has shown an attempt that was not refused. */
    boolean hasLogged(Attempt attempt) {
        return !unlogged.containsKey(attempt.ticket());
    }

    /** How many attempts with an unknown outcome the log has not shown. */
    long neverLanded() {
        return unlogged.size();
    }

    Versions versions() {
        return versions;
    }

    private void match(long position, Attempt attempt, Books logged) {
        Outcome outcome = attempt.outcome().join();
        verdict.check(
                Promise.SAVED_ONCE,
                switch (outcome) {
                    case Acknowledged(long given) -> given == position;
                    case Attempt.Unknown _ -> true;
                    case Refused _ -> false;
                },
                () -> source + ":" + position + " holds " + attempt);
        if (outcome instanceof Attempt.Unknown unknown) {
            long lastSent = lastSentUpTo(position);
            verdict.check(
                    Promise.NEVER_LATE,
                    lastSent <= unknown.precedesFrom(),
                    () -> "%s:%d follows a commit that was sent %,d ms too late for that: %s"
                            .formatted(source, position, (lastSent - unknown.precedesFrom()) / 1_000_000, attempt));
        }
        Books replayed = books.copy();
        boolean possible = attempt.steps().stream().allMatch(step -> step.replay(replayed));
        verdict.check(
                Promise.SERIALIZABLE,
                possible && replayed.equals(logged),
                () -> attempt + " on " + books + " can't leave " + source + ":" + position + " with " + logged);
        tickets.put(position, attempt.ticket());
        latestSentAt.put(position, Math.max(attempt.sentAt(), lastSentUpTo(position)));
    }

    /** Says whether each old row was there, and each new row's key was free. */
    private static boolean applyLogRows(List<Change> changes, Books books) {
        boolean continues = true;
        for (Change change : changes) {
            continues &= switch (change.table()) {
                case ACCOUNTS -> apply(change, books.accounts(), Account::new);
                case WRITERS -> apply(change, books.writers(), Receipt::new);
            };
        }
        return continues;
    }

    private static <R> boolean apply(Change change, Map<Long, R> table, BiFunction<Long, Long, R> newRow) {
        List<Long> before = change.before();
        List<Long> after = change.after();
        boolean wasThere = before == null
                || Objects.equals(table.remove(before.get(0)), newRow.apply(before.get(1), before.get(2)));
        boolean wasFree = after == null || table.put(after.get(0), newRow.apply(after.get(1), after.get(2))) == null;
        return wasThere && wasFree;
    }

    private static long ticketOf(List<Change> changes) {
        for (Change change : changes) {
            if (change.table() == Table.WRITERS && change.after() != null) {
                return change.after().get(1);
            }
        }
        return -1;
    }
}
