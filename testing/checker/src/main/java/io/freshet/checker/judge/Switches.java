package io.freshet.checker.judge;

import io.freshet.checker.model.Frontier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The numbered definitions of some views that are replaced together, and the frontiers at which each was seen. */
public final class Switches {
    private record Refusal(Sighting last, int version) {}

    private final Verdict verdict;
    private final NavigableMap<Integer, Frontier> earliest = new TreeMap<>();
    private final NavigableMap<Integer, Frontier> latest = new TreeMap<>();
    private final Set<Integer> refused = new HashSet<>();
    private final List<Refusal> refusals = new ArrayList<>();
    private int known;

    public Switches(Verdict verdict) {
        this.verdict = verdict;
    }

    /** The last definition that any client knows to be in force. Whoever asks later must not get an earlier one. */
    public synchronized int known() {
        return known;
    }

    public synchronized void acknowledged(int version) {
        known = Math.max(known, version);
    }

    /** The statement failed with a definite error, so nobody may ever see this definition. */
    public synchronized void refused(int version) {
        refused.add(version);
    }

    public synchronized void saw(Sighting sighting, int version, int least) {
        verdict.check(
                Promise.REPLACED,
                version >= least,
                () -> sighting + " with definition " + version + ", after definition " + least);
        acknowledged(version);
        earliest.merge(version, sighting.frontier(), (one, other) -> one.covers(other) ? other : one);
        latest.merge(version, sighting.frontier(), Frontier::join);
    }

    /** {@code AFTER} this sighting was refused, which is right only for the last frontier before a switch. */
    public synchronized void couldNotResume(Sighting last, int version) {
        refusals.add(new Refusal(last, version));
    }

    /** Judges the switches, once all clients have stopped. */
    public synchronized void judge() {
        latest.forEach((version, last) -> {
            verdict.check(
                    Promise.REPLACED,
                    !refused.contains(version),
                    () -> "definition " + version + " was refused, and was seen at " + last);
            earliest.tailMap(version, false)
                    .forEach((later, first) -> verdict.check(
                            Promise.REPLACED,
                            first.covers(last),
                            () -> "definition %d was seen at %s, and definition %d at %s"
                                    .formatted(version, last, later, first)));
        });
        for (Refusal refusal : refusals) {
            Frontier last = latest.getOrDefault(refusal.version(), Frontier.EMPTY);
            verdict.check(
                    Promise.RESUMABLE,
                    refusal.version() < known && refusal.last().frontier().covers(last),
                    () -> refusal.last() + " and can't resume from it, though its definition went on to " + last);
        }
    }
}
