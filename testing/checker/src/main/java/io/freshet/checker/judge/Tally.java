package io.freshet.checker.judge;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Which faults happened. One that didn't says nothing about the cluster, however well its clients fared. */
public final class Tally {
    private final List<String> dealt = new ArrayList<>();
    private final List<String> notDealt = new ArrayList<>();
    private final List<String> leftOut = new ArrayList<>();
    private boolean isPresentOneMissed;

    /** Says that the fault being played has not happened, or not as it is meant to. */
    public synchronized void miss() {
        isPresentOneMissed = true;
    }

    /** Counts the fault that was being played, and returns whether it happened. */
    public synchronized boolean end(String name) {
        boolean isDealt = !isPresentOneMissed;
        isPresentOneMissed = false;
        (isDealt ? dealt : notDealt).add(name);
        return isDealt;
    }

    /** Counts a fault that was never begun. */
    public synchronized void leaveOut(String name) {
        leftOut.add(name);
    }

    /** Whether each of these faults happened, every time that it was due. */
    public synchronized boolean hasAll(List<String> names) {
        return dealt.containsAll(names)
                && Collections.disjoint(notDealt, names)
                && Collections.disjoint(leftOut, names);
    }

    @Override
    public synchronized String toString() {
        return "faults: %d dealt, %d not dealt %s, %d left out %s"
                .formatted(dealt.size(), notDealt.size(), notDealt, leftOut.size(), leftOut);
    }
}
