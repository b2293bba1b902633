package io.freshet.checker.judge;

import io.freshet.checker.model.Books.Account;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;

/** The recent versions of one source's accounts. */
final class Versions {
    /** About ten minutes of the checker's writes. */
    private static final int KEPT = 250_000;

    /** A row that was current at the positions from {@code since} up to, but not including, {@code until}. */
    record Version(long id, Account account, long since, long until) {}

    private final Map<Long, Version> current = new HashMap<>();
    private final Deque<Version> replaced = new ArrayDeque<>();
    private long oldest;

    Versions(long start, Map<Long, Account> accounts) {
        oldest = start;
        accounts.forEach((id, account) -> current.put(id, new Version(id, account, start, Long.MAX_VALUE)));
    }

    synchronized void advance(long position, Map<Long, Account> accounts) {
        for (Version old : List.copyOf(current.values())) {
            if (!old.account().equals(accounts.get(old.id()))) {
                current.remove(old.id());
                replaced.add(new Version(old.id(), old.account(), old.since(), position));
            }
        }
        accounts.forEach(
                (id, account) -> current.computeIfAbsent(id, _ -> new Version(id, account, position, Long.MAX_VALUE)));
        while (replaced.size() > KEPT) {
            oldest = replaced.remove().until();
        }
    }

    /** The first position whose rows are all still here. */
    synchronized long oldest() {
        return oldest;
    }

    /** The versions that were current at any of the positions. */
    synchronized List<Version> at(NavigableSet<Long> positions) {
        List<Version> found = new ArrayList<>(current.values());
        for (Version version : replaced.reversed()) {
            if (version.until() <= positions.first()) {
                break;
            }
            Long position = positions.ceiling(version.since());
            if (position != null && position < version.until()) {
                found.add(version);
            }
        }
        return found;
    }
}
