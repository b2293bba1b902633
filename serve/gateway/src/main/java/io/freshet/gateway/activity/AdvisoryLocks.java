package io.freshet.gateway.activity;

import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.codec.Tag;
import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The advisory locks of one gateway's sessions. A lock lives only where its session does, so it ends with that, and no timeout ever takes
 * it away. To take one, a gateway first notes that it is trying, and then asks every other. Of two that try at once, at least one hears
 * of the other. So no lock can be taken while a gateway is out of reach.
 */
public final class AdvisoryLocks {
    private static final int MOST_LOCKS = 100_000;
    private static final int MOST_BACKOFF_MILLIS = 20;

    private final Env env;
    private final Peers peers;
    private final Map<Key, List<Try>> held = new LinkedHashMap<>();
    private final List<Try> trying = new ArrayList<>();
    private int count;

    /** What is locked. A pair of integers is another lock than the bigint of the same bits. */
    public record Key(long number, boolean isPair) {}

    public record Claim(int pid, Key key, boolean shared, boolean ofTransaction) {
        public boolean excludes(Claim other) {
            return key.equals(other.key) && !(shared && other.shared);
        }
    }

    enum Standing {
        @Tag(1)
        FREE,
        @Tag(2)
        CONTESTED,
        @Tag(3)
        TAKEN
    }

    /** @param number its place among its session's */
    private record Try(Claim claim, long number, CompletableFuture<Boolean> result) {}

    AdvisoryLocks(Env env, Peers peers) {
        this.env = env;
        this.peers = peers;
    }

    /** Tells whether the session has got the lock. It fails with 57P03 if a gateway is out of reach, and may be cancelled. */
    public CompletableFuture<Boolean> tryTake(Activity session, Claim claim) {
        long number = session.noteLock(claim.ofTransaction);
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        env.execute(() -> attempt(new Try(claim, number, result)));
        return result;
    }

    /** Undoes one taking of a lock, and tells whether there was one. */
    public CompletableFuture<Boolean> release(Claim claim) {
        return CompletableFuture.supplyAsync(
                () -> held.getOrDefault(claim.key, List.of()).stream()
                        .filter(taken -> taken.claim.equals(claim))
                        .findFirst()
                        .map(this::remove)
                        .isPresent(),
                env);
    }

    /** Releases all of a session's own locks, or all of its transaction's. */
    public void releaseAll(Activity session, boolean ofTransaction) {
        if (session.takeLockNote(ofTransaction)) {
            releaseAfter(0, session, ofTransaction);
        }
    }

    /** Gives what releases the locks that the session's transaction takes from now on. */
    public Runnable undo(Activity session) {
        long tries = session.lockTries();
        return () -> {
            if (session.lockTries() > tries) {
                releaseAfter(tries, session, true);
            }
        };
    }

    private void releaseAfter(long tries, Activity session, boolean ofTransaction) {
        env.execute(() -> held.values().stream()
                .flatMap(List::stream)
                .filter(taken -> taken.claim.pid == session.pid()
                        && taken.claim.ofTransaction == ofTransaction
                        && taken.number > tries)
                .toList()
                .forEach(this::remove));
    }

    CompletableFuture<Boolean> isHolder(int pid) {
        return CompletableFuture.supplyAsync(() -> all().stream().anyMatch(claim -> claim.pid == pid), env);
    }

    List<Claim> all() {
        return held.values().stream().flatMap(List::stream).map(Try::claim).toList();
    }

    /** As another gateway must see it. One that this has yet to hear of would not be asked in turn. */
    Standing standingFor(String gateway, Claim claim) {
        return peers.others().contains(gateway) ? standing(claim, _ -> true) : Standing.CONTESTED;
    }

    private Standing standing(Claim claim, Predicate<Claim> isOthers) {
        if (holdersOf(claim).anyMatch(isOthers.and(claim::excludes))) {
            return Standing.TAKEN;
        }
        return trying.stream().map(Try::claim).anyMatch(isOthers.and(claim::excludes))
                ? Standing.CONTESTED
                : Standing.FREE;
    }

    private Stream<Claim> holdersOf(Claim claim) {
        return held.getOrDefault(claim.key, List.of()).stream().map(Try::claim);
    }

    private void attempt(Try attempt) {
        Claim claim = attempt.claim;
        Standing here = standing(claim, other -> other.pid != claim.pid);
        if (count >= MOST_LOCKS) {
            attempt.result.completeExceptionally(new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "a gateway keeps " + MOST_LOCKS + " advisory locks at most"));
        } else if (holdersOf(claim).anyMatch(own -> own.pid == claim.pid && (claim.shared || !own.shared))) {
            settle(attempt, Standing.FREE);
        } else if (here != Standing.FREE) {
            settle(attempt, here);
        } else {
            trying.add(attempt);
            var _ = peers.askOthers(new Peers.AskAboutLock(claim)).thenAccept(replies -> {
                trying.remove(attempt);
                hear(attempt, replies);
            });
        }
    }

    private void hear(Try attempt, Map<String, Optional<Peers.Reply>> replies) {
        Standing worst = replies.values().stream()
                .flatMap(Optional::stream)
                .map(reply -> ((Peers.LockStanding) reply).standing())
                .max(Comparator.naturalOrder())
                .orElse(Standing.FREE);
        Optional<String> silent = replies.entrySet().stream()
                .filter(each -> each.getValue().isEmpty())
                .map(Map.Entry::getKey)
                .findFirst();
        if (silent.isPresent() && worst != Standing.TAKEN) {
            attempt.result.completeExceptionally(
                    Peers.unreachable(silent.get(), "one of its sessions may hold this advisory lock"));
        } else {
            settle(attempt, replies.keySet().containsAll(peers.others()) ? worst : Standing.CONTESTED);
        }
    }

    private void settle(Try attempt, Standing standing) {
        if (standing == Standing.CONTESTED && !attempt.result.isDone()) {
            env.schedule(Duration.ofMillis(env.random().nextInt(1, MOST_BACKOFF_MILLIS)), () -> attempt(attempt));
        } else if (attempt.result.complete(standing == Standing.FREE) && standing == Standing.FREE) {
            held.computeIfAbsent(attempt.claim.key, _ -> new ArrayList<>()).add(attempt);
            count++;
        }
    }

    private Try remove(Try taken) {
        List<Try> holders = Check.notNull(held.get(taken.claim.key), "the lock's holders");
        holders.remove(taken);
        if (holders.isEmpty()) {
            held.remove(taken.claim.key);
        }
        count--;
        return taken;
    }
}
