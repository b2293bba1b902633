package io.freshet.source.voter;

import io.freshet.runtime.Env;
import io.freshet.source.execute.Turn;
import io.freshet.storage.Storage;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares the loop among the {@link Lane}'s jobs. In each round the short ones get one turn, first come first served, so that few of them
 * overlap and conflict. The long ones then get their share of the time, each in its turn, unless the maps are short of room.
 */
final class LaneTurns {
    /** One job at a time may gather more rows than this for its answer, since the heap has room for only one such. */
    private static final long FEW_RETURNED_BYTES = 1 << 20;

    /** While the maps wait for the disk, which a big statement makes them do for seconds, short jobs may still write so much. */
    private static final long SPARE_BYTES = 16 << 20;

    private final Env env;
    private final Storage storage;
    private final RoomForRows roomForRows;
    private final TimeSlice slice;
    private final List<LaneJob> jobs;
    private final BooleanSupplier startNext;
    private final BiConsumer<LaneJob, Turn> advance;
    private @Nullable LaneJob returnsMany;
    private long lastLongAge;
    private long spareBytes = SPARE_BYTES;
    private boolean isAwake;
    private boolean awaitsRoom;
    private boolean isCrowded;

    /**
     * @param jobs the lane's, as they change
     * @param startNext deals with the next request that is queued, and says whether it could
     */
    LaneTurns(
            Env env,
            Storage storage,
            PrimaryParts parts,
            List<LaneJob> jobs,
            BooleanSupplier startNext,
            BiConsumer<LaneJob, Turn> advance) {
        this.env = env;
        this.storage = storage;
        this.roomForRows = parts.roomForRows();
        this.slice = parts.slice();
        this.jobs = jobs;
        this.startNext = startNext;
        this.advance = advance;
    }

    /** @param crowded whether so many requests are there that an index is worth waiting for */
    void wake(boolean crowded) {
        isCrowded = crowded;
        if (!isAwake) {
            isAwake = true;
            env.schedule(Duration.ZERO, this::takeRound);
        }
    }

    /** Whether a big transaction's position is being committed. Nothing else may run until it is in the tables. */
    boolean isSealing() {
        for (int i = 0; i < jobs.size(); i++) {
            if (jobs.get(i).isSealing()) {
                return true;
            }
        }
        return false;
    }

    /** Whether the job has the room for many returned rows. */
    boolean returnsMany(LaneJob job) {
        return job.equals(returnsMany);
    }

    void onEnded(LaneJob job) {
        returnsMany = returnsMany(job) ? null : returnsMany;
    }

    private void takeRound() {
        isAwake = false;
        spareBytes = storage.hasRoom() ? SPARE_BYTES : spareBytes;
        boolean isTight = !storage.hasRoomToSpare();
        boolean hasMore = spareBytes > 0 && serveShort();
        hasMore |= !isTight && slice.serveLong(this::serveLong);
        if (hasMore) {
            wake(isCrowded);
        } else if (isTight && !awaitsRoom) {
            awaitsRoom = true;
            storage.whenRoomToSpare(() -> {
                awaitsRoom = false;
                wake(isCrowded);
            });
        }
    }

    /** Says whether there may be more to do. */
    private boolean serveShort() {
        Turn turn = newTurn();
        while (!turn.isSpent() && !isSealing()) {
            LaneJob next = firstShort();
            if (next != null) {
                serve(next, turn);
            } else if (!startNext.getAsBoolean()) {
                break;
            }
        }
        spareBytes -= turn.spentBytes();
        storage.noteWritten(turn.spentBytes());
        return turn.isSpent();
    }

    private boolean serveLong() {
        LaneJob next = isSealing() ? null : nextLong();
        if (next == null) {
            return false;
        }
        lastLongAge = next.age;
        Turn turn = newTurn();
        serve(next, turn);
        storage.noteWritten(turn.spentBytes());
        return true;
    }

    private void serve(LaneJob job, Turn turn) {
        if (job.job.returnedBytes() > FEW_RETURNED_BYTES && !job.hasRun) {
            returnsMany = job;
        }
        job.turns++;
        advance.accept(job, turn);
    }

    private Turn newTurn() {
        return new Turn(isCrowded ? Turn.Kind.ONE_OF_MANY_WITH_A_QUEUE : Turn.Kind.ONE_OF_MANY);
    }

    private @Nullable LaneJob firstShort() {
        for (LaneJob job : jobs) {
            if (!job.isLong() && canGoOn(job)) {
                return job;
            }
        }
        return null;
    }

    /** The next by age after the last that was served, or else the first. */
    private @Nullable LaneJob nextLong() {
        LaneJob next = null;
        for (LaneJob job : jobs) {
            if (job.isLong()
                    && canGoOn(job)
                    && (next == null
                            || Long.compareUnsigned(job.age - lastLongAge - 1, next.age - lastLongAge - 1) < 0)) {
                next = job;
            }
        }
        return next;
    }

    private boolean canGoOn(LaneJob job) {
        if (job.away || job.awaitingLease || job.blocker != null || job.job.isWaiting()) {
            return false;
        }
        if (job.bigCommit != null) {
            return job.bigCommit.hasWork();
        }
        if (job.hasRun) {
            return true;
        }
        if (job.turns == 0) {
            return mayBegin(job);
        }
        return job.job.returnedBytes() <= FEW_RETURNED_BYTES
                || returnsMany(job)
                || (returnsMany == null && !roomForRows.mustWait());
    }

    /** DDL waits for all that use its tables. One that locks would be spoiled by an earlier commit, so it lets those go first for a while. */
    private boolean mayBegin(LaneJob job) {
        boolean defers = job.defersUntilNanos - env.nanoTime() > 0;
        if (!job.fences && !defers) {
            return true;
        }
        return jobs.stream()
                .takeWhile(earlier -> !earlier.equals(job))
                .filter(earlier -> job.fences || earlier.submission.commitsWrites())
                .noneMatch(earlier -> earlier.sharesTableWith(job.submission, job.workspace()));
    }
}
