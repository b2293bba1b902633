package io.freshet.gateway.activity;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Finds sessions that wait in a circle for each other's advisory locks. Every waiter looks for itself, and only the one whose statement
 * began last gives up, so a circle costs one statement.
 */
public final class Deadlocks {
    private static final Comparator<Waiter> BY_START =
            Comparator.comparingLong(Waiter::queryMicros).thenComparingInt(Waiter::pid);

    private record Waiter(AdvisoryLocks.Claim claim, long queryMicros) {
        int pid() {
            return claim.pid();
        }
    }

    private record Wait(Waiter waiter, Waiter holder) {}

    private Deadlocks() {}

    /** The error with which this session must stop waiting, if it must. */
    public static CompletableFuture<Optional<SqlError>> judge(SessionDirectory directory, int pid) {
        return directory
                .locks()
                .isHolder(pid)
                .thenCompose(isHolder -> isHolder
                        ? directory
                                .census()
                                .thenCompose(first -> directory.census().thenApply(second -> judge(first, second, pid)))
                        : CompletableFuture.completedFuture(Optional.empty()));
    }

    /** Gateways answer a census at different times. Only the waits that are in two were all there at once. */
    static Optional<SqlError> judge(SessionDirectory.Census first, SessionDirectory.Census second, int pid) {
        Map<Waiter, List<Wait>> lasting =
                waits(first).stream().filter(waits(second)::contains).collect(Collectors.groupingBy(Wait::waiter));
        return lasting.keySet().stream()
                .filter(waiter -> waiter.pid() == pid && isLastOfACircle(waiter, lasting))
                .findAny()
                .map(_ -> new SqlError(
                        SqlState.DEADLOCK_DETECTED,
                        "deadlock detected",
                        "Process " + pid + " waits for an advisory lock whose holder in turn waits for it."));
    }

    private static boolean isLastOfACircle(Waiter own, Map<Waiter, List<Wait>> waits) {
        Set<Waiter> reached = new HashSet<>();
        Queue<Waiter> next = new ArrayDeque<>(List.of(own));
        while (!next.isEmpty()) {
            for (Wait wait : waits.getOrDefault(next.remove(), List.of())) {
                if (BY_START.compare(wait.holder, own) <= 0 && reached.add(wait.holder)) {
                    next.add(wait.holder);
                }
            }
        }
        return reached.contains(own);
    }

    private static Set<Wait> waits(SessionDirectory.Census census) {
        List<Waiter> waiters = census.sessions().stream()
                .flatMap(session -> Optional.ofNullable(session.awaited()).stream()
                        .map(claim -> new Waiter(claim, session.queryMicros())))
                .toList();
        Map<Integer, List<Waiter>> byPid = waiters.stream().collect(Collectors.groupingBy(Waiter::pid));
        Map<AdvisoryLocks.Key, List<Waiter>> byKey =
                waiters.stream().collect(Collectors.groupingBy(waiter -> waiter.claim.key()));
        Set<Wait> waits = new HashSet<>();
        for (AdvisoryLocks.Claim held : census.locks()) {
            for (Waiter holder : byPid.getOrDefault(held.pid(), List.of())) {
                byKey.getOrDefault(held.key(), List.of()).stream()
                        .filter(waiter -> waiter.pid() != held.pid() && waiter.claim.excludes(held))
                        .forEach(waiter -> waits.add(new Wait(waiter, holder)));
            }
        }
        return waits;
    }
}
