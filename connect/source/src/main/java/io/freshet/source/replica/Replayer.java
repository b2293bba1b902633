package io.freshet.source.replica;

import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.log.CommittedEntry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Applies received entries in order, a turn's worth at a time, and as late as the lag fault says. */
final class Replayer {
    private static final int BYTES_PER_TURN = 512 << 10;

    private static final Duration ROOM_POLL = Duration.ofMillis(5);

    private record Arrival(long lastSequence, long nanos) {}

    private final Env env;
    private final ReplicaLog log;
    private final Replica replica;
    /** Of the entries that are not yet due. */
    private final Deque<Arrival> arrivals = new ArrayDeque<>();

    private EntryReader entries;
    private long dueSequence;
    private Duration lag = Duration.ZERO;
    private @Nullable Timer nextTurn;

    Replayer(Env env, ReplicaLog log, Replica replica) {
        this.env = env;
        this.log = log;
        this.replica = replica;
        this.entries = new EntryReader(log, this::replay);
    }

    Duration lag() {
        return lag;
    }

    void setLag(Duration newLag) {
        lag = newLag;
        scheduleTurn(Duration.ZERO);
    }

    void onReceived() {
        arrivals.add(new Arrival(log.received().sequence(), env.nanoTime()));
        if (nextTurn == null) {
            replay();
        }
    }

    /** Forgets what was waiting to be replayed. */
    void reset() {
        arrivals.clear();
        dueSequence = 0;
        entries = new EntryReader(log, this::replay);
    }

    private void replay() {
        if (!replica.storage().hasRoom()) {
            scheduleTurn(ROOM_POLL);
            return;
        }
        long cutoff = env.nanoTime() - lag.toNanos();
        while (!arrivals.isEmpty() && arrivals.getFirst().nanos() - cutoff <= 0) {
            dueSequence = arrivals.removeFirst().lastSequence();
        }
        long bytes = 0;
        while (replayed() < dueSequence && bytes < BYTES_PER_TURN) {
            CommittedEntry entry = entries.get(replayed() + 1);
            if (entry == null) {
                break;
            }
            replica.apply(entry);
            bytes += entry.byteSize();
        }
        replica.onReplayed();
        if (entries.isMissing()) {
            replica.onLogDamaged();
        } else if (bytes >= BYTES_PER_TURN) {
            scheduleTurn(Duration.ZERO);
        } else if (!arrivals.isEmpty()) {
            scheduleTurn(Duration.ofNanos(arrivals.getFirst().nanos() - cutoff));
        }
    }

    private void scheduleTurn(Duration delay) {
        if (nextTurn != null) {
            nextTurn.cancel();
        }
        nextTurn = env.schedule(delay, () -> {
            nextTurn = null;
            replay();
        });
    }

    private long replayed() {
        return replica.database().point().sequence();
    }
}
