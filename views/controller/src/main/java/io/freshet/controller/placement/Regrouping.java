package io.freshet.controller.placement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * When views over the same sources are put in a new group. Sharing saves work at every step, but a new group must be
 * filled from scratch. So new views start in a side group, and groups are merged when the gain is worth the fill.
 */
final class Regrouping {
    /** A script that creates many views should get one fill, so each of its transactions buys a little more patience. */
    private static final Duration QUIET_PER_TRANSACTION = Duration.ofMillis(15);

    private static final Duration LONGEST_QUIET = Duration.ofMillis(500);
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(15);
    private static final Duration MERGE_PEERS_AFTER = Duration.ofSeconds(1);
    private static final Duration MERGE_ALL_AFTER = Duration.ofMinutes(10);
    private static final int MOST_GROUPS = 6;
    /** A group joins a merge if the others bring at least one view for every so many of its own. */
    private static final int PEER_RATIO = 4;

    private Regrouping() {}

    /** Whether the views that so many transactions have created should stop waiting for more. */
    static boolean shouldPlace(int transactions, Duration catalogQuiet, Duration longestWaited) {
        return catalogQuiet.compareTo(QUIET_PER_TRANSACTION.multipliedBy(transactions)) >= 0
                || catalogQuiet.compareTo(LONGEST_QUIET) >= 0
                || longestWaited.compareTo(LONGEST_WAIT) >= 0;
    }

    /** Whether a first fill may be started again with more views. It can't be put off for ever. */
    static boolean mayRestart(Duration longestWaited) {
        return longestWaited.compareTo(LONGEST_WAIT) < 0;
    }

    /** Which of the groups over one set of sources to merge: none, or at least two. */
    static List<Group> toMerge(List<Group> groups, Duration catalogQuiet) {
        if (groups.size() < MOST_GROUPS && catalogQuiet.compareTo(MERGE_PEERS_AFTER) < 0) {
            return List.of();
        }
        List<Group> bySize = new ArrayList<>(groups);
        bySize.sort(Comparator.comparingInt(group -> group.views().size()));
        int merged = 0;
        int smaller = 0;
        for (int i = 0; i < bySize.size(); i++) {
            int size = bySize.get(i).views().size();
            if (i > 0 && (smaller * PEER_RATIO >= size || catalogQuiet.compareTo(MERGE_ALL_AFTER) >= 0)) {
                merged = i + 1;
            }
            smaller += size;
        }
        return bySize.subList(0, merged);
    }
}
