package io.freshet.checker.judge;

import io.freshet.checker.model.Lot;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.Shape;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The record of some clients' big transactions and of all that others were shown meanwhile, which is judged once they have ended. */
public final class Shelves {
    /** A commit, at a position within these bounds. They differ only if its answer was lost. */
    private record Change(Lot lot, long earliest, long latest) {}

    private record Answer(String client, Shape shape, long position, Rows rows) {}

    private record Glimpse(String client, long at) {}

    private final List<List<Change>> changes;
    private final Map<Long, Long> commitAskedAt = new HashMap<>();
    private final Map<Long, Glimpse> firstGlimpses = new HashMap<>();
    private final Set<Answer> answers = new LinkedHashSet<>();

    public Shelves(int count) {
        changes = Stream.<List<Change>>generate(ArrayList::new).limit(count).toList();
    }

    /** Called just before the request that may commit a ticket is sent, with the monotonic time. */
    public synchronized void askingToCommit(long ticket, long now) {
        commitAskedAt.put(ticket, now);
    }

    /** Each shelf's commits come in order. */
    public synchronized void committed(int shelf, Lot lot, long earliest, long latest) {
        changes.get(shelf).add(new Change(lot, earliest, latest));
    }

    /** A client has been sent a row with this ticket, whether or not a frontier follows. */
    public synchronized void glimpsed(String client, long ticket, long now) {
        firstGlimpses.putIfAbsent(ticket, new Glimpse(client, now));
    }

    public synchronized void answered(String client, Shape shape, long position, Rows rows, long now) {
        answers.add(new Answer(client, shape, position, rows));
        rows.counts().keySet().forEach(row -> shape.tickets(row).forEach(ticket -> glimpsed(client, ticket, now)));
    }

    public synchronized void judge(Verdict verdict) {
        Set<Long> committed = new HashSet<>();
        changes.forEach(
                shelf -> shelf.forEach(change -> committed.add(change.lot().ticket())));
        firstGlimpses.forEach((ticket, glimpse) -> verdict.check(
                Promise.COMMITTED_ONLY,
                committed.contains(ticket) && commitAskedAt.getOrDefault(ticket, Long.MAX_VALUE) <= glimpse.at(),
                () -> "%s was shown a row of ticket %d, which %s"
                        .formatted(
                                glimpse.client(),
                                ticket,
                                committed.contains(ticket) ? "was still open" : "never committed")));
        for (Answer answer : answers) {
            List<Rows> right = statesAt(answer.position()).stream()
                    .map(answer.shape()::answer)
                    .toList();
            verdict.check(
                    Promise.ATOMIC,
                    right.contains(answer.rows()),
                    () -> "%s had %s at %d, in place of %s"
                            .formatted(answer.client(), answer.rows(), answer.position(), right));
        }
    }

    /** Every way in which the shelves may have been filled. */
    private List<List<Lot>> statesAt(long position) {
        List<List<Lot>> states = List.of(List.of());
        for (List<Change> shelf : changes) {
            List<Lot> lots = lotsAt(shelf, position);
            states = states.stream()
                    .flatMap(others -> lots.stream()
                            .map(lot -> Stream.concat(others.stream(), Stream.of(lot))
                                    .toList()))
                    .toList();
        }
        return states;
    }

    private static List<Lot> lotsAt(List<Change> shelf, long position) {
        List<Lot> lots = new ArrayList<>(List.of(Lot.EMPTY));
        for (Change change : shelf) {
            if (change.latest() <= position) {
                lots.clear();
            }
            if (change.earliest() <= position) {
                lots.add(change.lot());
            }
        }
        return lots;
    }
}
