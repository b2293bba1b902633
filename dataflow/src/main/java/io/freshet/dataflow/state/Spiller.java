package io.freshet.dataflow.state;

import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.storage.Scratch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a range's state within its memory. Only sorted bags go to disk, one at a time and in the background. Structures
 * that are hashed move their rows into bags, the biggest first.
 */
final class Spiller {
    /** Bags always get this share of the room, or what they write at once would be tiny. */
    private static final int BAGS_SHARE = 8;

    private static final int LEAST_SPILLED_SHARE = 256;

    /** A structure that can move its rows into a bag. */
    interface Hashed {
        /** What would be freed by that. */
        long hashedBytes();

        boolean isMoving();

        /** From now on it moves rows whenever that is safe. */
        void startMoving();

        /** Moves some rows, while no operator is at work. */
        default void moveSome() {}
    }

    private record Writing(SpillingBag bag, FutureTask<SpillingBag.OnDisk> task) {}

    private final StateStore whole;
    private final Overflow overflow;
    private final List<SpillingBag> bags = new ArrayList<>();
    private final List<Hashed> hashed = new ArrayList<>();
    private @Nullable Writing writing;

    Spiller(StateStore whole, Overflow overflow) {
        this.whole = whole;
        this.overflow = overflow;
    }

    Scratch scratch() {
        return overflow.scratch();
    }

    void add(SpillingBag bag) {
        bags.add(bag);
    }

    void add(Hashed structure) {
        hashed.add(structure);
    }

    long diskBytes() {
        return bags.stream().mapToLong(SpillingBag::diskBytes).sum();
    }

    /** Whether memory is so short that work must wait for rows to move. */
    boolean isUrgent() {
        long room = overflow.roomBytes().getAsLong();
        return whole.bytes() - room > room / BAGS_SHARE;
    }

    /** It may be called at any time, even while a structure is being read. */
    void relieve() {
        if (writing != null && (writing.task.isDone() || isUrgent())) {
            finishWriting();
        }
        long room = overflow.roomBytes().getAsLong();
        if (whole.bytes() > room) {
            long inBags = bags.stream().mapToLong(SpillingBag::heapBytes).sum();
            if (writing == null && inBags > room / BAGS_SHARE) {
                writeBiggest(room);
            }
            long moving = hashed.stream()
                    .filter(Hashed::isMoving)
                    .mapToLong(Hashed::hashedBytes)
                    .sum();
            if (whole.bytes() - inBags - moving > room - room / BAGS_SHARE) {
                hashed.stream()
                        .filter(each -> !each.isMoving() && each.hashedBytes() > room / LEAST_SPILLED_SHARE)
                        .max(Comparator.comparingLong(Hashed::hashedBytes))
                        .ifPresent(Hashed::startMoving);
            }
        }
    }

    void relieveBetweenPasses() {
        relieve();
        for (Hashed structure : hashed) {
            if (structure.isMoving()) {
                structure.moveSome();
            }
        }
    }

    /** Waits for the bag's changes to reach the disk, if they are on their way. */
    void settle(SpillingBag bag) {
        if (writing != null && bag.equals(writing.bag)) {
            finishWriting();
        }
    }

    private void writeBiggest(long room) {
        SpillingBag biggest = Collections.max(bags, Comparator.comparingLong(SpillingBag::changedBytes));
        if (biggest.changedBytes() <= room / LEAST_SPILLED_SHARE || overflow.isDiskFull()) {
            return;
        }
        if (diskBytes() > overflow.diskBytes()) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the query needs more than its limit of " + (overflow.diskBytes() >> 20)
                            + " MB of disk (worker.range_disk_bytes)");
        }
        writing = new Writing(biggest, new FutureTask<>(biggest.freeze(overflow.scratch())));
        overflow.background().execute(writing.task);
    }

    private void finishWriting() {
        Writing finished = Check.notNull(writing, "the bag that is being written");
        writing = null;
        finished.task.run();
        try {
            finished.bag.thaw(finished.task.get());
        } catch (ExecutionException | InterruptedException e) {
            throw e.getCause() instanceof RuntimeException own
                    ? own
                    : new IllegalStateException("state could not be written to disk", e);
        }
    }
}
