package io.freshet.source.state;

import io.freshet.runtime.Env;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.RowBlock;
import io.freshet.storage.Storage;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Merges big transactions and builds indexes, a page at a time, between the loop's other events. */
public final class Housekeeper {
    /** About what a page of work adds to the maps. */
    private static final int PAGE_BYTES = 64 << 10;

    /**
     * A merge at full speed fills the young generation with pages that survive, and the disk's queue with spills, on all of a source's
     * nodes at once. So beside commits it waits for the views to have had the seal, and then rests after each page.
     */
    private static final Duration REST = Duration.ofMillis(8);

    private static final long AFTER_A_SEAL_NANOS = Duration.ofSeconds(2).toNanos();

    /** Commits that are further apart than this leave it all the time that it wants. */
    private static final long QUIET_NANOS = Duration.ofMillis(100).toNanos();

    private final Env env;
    private final Storage storage;
    private final Supplier<Database> database;
    private final BooleanSupplier mayWork;
    private boolean scheduled;
    private long committedNanos;
    private long sealedNanos;

    /** The first entry of the latest transaction that views have computed ahead. */
    private long prepared;

    public Housekeeper(Env env, Storage storage, Supplier<Database> database) {
        this(env, storage, database, () -> true);
    }

    /** @param mayWork whether the loop has time for a page now */
    public Housekeeper(Env env, Storage storage, Supplier<Database> database, BooleanSupplier mayWork) {
        this.mayWork = mayWork;
        this.storage = storage;
        this.env = env;
        this.database = database;
        this.committedNanos = env.nanoTime() - QUIET_NANOS;
        this.sealedNanos = env.nanoTime() - AFTER_A_SEAL_NANOS;
    }

    /** To be called after each entry that is applied. */
    public void onApplied(LogEntry entry) {
        switch (entry) {
            case LogEntry.Commits _ -> committedNanos = env.nanoTime();
            case LogEntry.Logged(long start) -> prepared = start;
            case LogEntry.Sealing seal -> {
                // Seals of a few thousand rows may come all the time, and no views are switched at them.
                boolean isSmall = seal instanceof LogEntry.Seal && seal.firstPiece() != prepared;
                sealedNanos = isSmall ? sealedNanos : env.nanoTime();
                wake();
            }
            case LogEntry.Index _ -> wake();
            case LogEntry.Load load -> storage.noteWritten(RowBlock.plainBytesOf(load.blocks()));
            default -> {}
        }
    }

    /** Looks for work. */
    public void wake() {
        workAfter(Duration.ZERO);
    }

    private void workAfter(Duration rest) {
        if (!scheduled) {
            scheduled = true;
            env.schedule(rest, () -> storage.whenRoomToSpare(this::work));
        }
    }

    private void work() {
        scheduled = false;
        long now = env.nanoTime();
        boolean rests = now - committedNanos < QUIET_NANOS && database.get().mayTidySlowly();
        if (rests && now - sealedNanos < AFTER_A_SEAL_NANOS) {
            workAfter(REST);
        } else if (!mayWork.getAsBoolean()) {
            wake();
        } else if (database.get().tidy()) {
            storage.noteWritten(PAGE_BYTES);
            workAfter(rests ? REST : Duration.ZERO);
        }
    }
}
