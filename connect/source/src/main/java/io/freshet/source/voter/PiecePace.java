package io.freshet.source.voter;

import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Paces the pieces of long commits. Other commits queue behind them on the way to the voters' disks and through each replica's replay, and
 * stand still on a node whose maps have run out of room. So pieces wait, rather than let any of those queues grow. A replica that doesn't
 * recover in time is not waited for.
 */
final class PiecePace {
    static final int PIECE_BYTES = 128 << 10;

    private static final long LEAST_WINDOW_BYTES = 2L * PIECE_BYTES;
    private static final long MOST_WINDOW_BYTES = 24L * PIECE_BYTES;

    /** The window shrinks while a piece, and so any commit, takes this much longer than the quickest did. */
    private static final long QUEUEING_NANOS = Duration.ofMillis(15).toNanos();

    /** The furthest replica may trail by so many pieces' bytes. */
    private static final long UNREPLAYED_BYTES = 4 << 20;

    private static final long LAG_PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long SPILL_PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long SILENCE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final Duration RETRY = Duration.ofMillis(100);

    private record Piece(long sequence, long bytes) {}

    /** @param tightSinceNanos since when its maps have been short of room, if they are */
    private record Report(long heardNanos, boolean isTight, long tightSinceNanos) {}

    private final Env env;
    private final Map<String, Report> replicas = new HashMap<>();

    /** The latest committed pieces that no replica has replayed, up to the first that is beyond the limit. */
    private final Deque<Piece> unreplayed = new ArrayDeque<>();

    private Runnable onRoom = () -> {};
    private long unreplayedBytes;
    private long trailingSinceNanos;
    private long windowBytes = 6L * PIECE_BYTES;
    private long inFlightBytes;
    private long quickestNanos = Long.MAX_VALUE;
    private boolean isRetrying;

    PiecePace(Env env) {
        this.env = env;
    }

    /** The task is run whenever {@link #hasRoom} may have become true. */
    void onRoom(Runnable task) {
        onRoom = task;
    }

    boolean hasRoom() {
        if (inFlightBytes >= windowBytes) {
            return false;
        }
        boolean waits = waitsForReplicas();
        if (waits && !isRetrying) {
            isRetrying = true;
            env.schedule(RETRY, () -> {
                isRetrying = false;
                onRoom.run();
            });
        }
        return !waits;
    }

    void onProposed(long bytes) {
        inFlightBytes += bytes;
    }

    void onCommitted(long sequence, long bytes, long tookNanos) {
        inFlightBytes -= bytes;
        quickestNanos = Math.min(quickestNanos, tookNanos);
        // Within a round trip it grows by a piece, or shrinks by half.
        long step = tookNanos - quickestNanos > QUEUEING_NANOS ? -bytes / 2 : bytes * PIECE_BYTES / windowBytes;
        windowBytes = Math.clamp(windowBytes + step, LEAST_WINDOW_BYTES, MOST_WINDOW_BYTES);
        if (!isTrailing()) {
            trailingSinceNanos = env.nanoTime();
        }
        unreplayed.add(new Piece(sequence, bytes));
        unreplayedBytes += bytes;
        while (unreplayedBytes - unreplayed.getFirst().bytes > UNREPLAYED_BYTES + MOST_WINDOW_BYTES) {
            unreplayedBytes -= unreplayed.removeFirst().bytes;
        }
    }

    void onReplayed(String replica, long sequence, boolean isTight) {
        long now = env.nanoTime();
        Report last = replicas.get(replica);
        replicas.put(replica, new Report(now, isTight, last != null && last.isTight ? last.tightSinceNanos : now));
        while (!unreplayed.isEmpty() && unreplayed.getFirst().sequence <= sequence) {
            unreplayedBytes -= unreplayed.removeFirst().bytes;
        }
        if (isRetrying) {
            onRoom.run();
        }
    }

    private boolean isTrailing() {
        return unreplayedBytes > UNREPLAYED_BYTES;
    }

    private boolean waitsForReplicas() {
        long now = env.nanoTime();
        boolean awaitsReplay = isTrailing() && now - trailingSinceNanos < LAG_PATIENCE_NANOS;
        for (Report report : replicas.values()) {
            if (now - report.heardNanos < SILENCE_NANOS
                    && (awaitsReplay || (report.isTight && now - report.tightSinceNanos < SPILL_PATIENCE_NANOS))) {
                return true;
            }
        }
        return false;
    }
}
