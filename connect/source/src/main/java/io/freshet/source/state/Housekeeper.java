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

    private final Env env;
    private final Storage storage;
    private final Supplier<Database> database;
    private final BooleanSupplier mayWork;
    private boolean scheduled;

    public Housekeeper(Env env, Storage storage, Supplier<Database> database) {
        this(env, storage, database, () -> true);
    }

    /** @param mayWork whether the loop has time for a page now */
    public Housekeeper(Env env, Storage storage, Supplier<Database> database, BooleanSupplier mayWork) {
        this.mayWork = mayWork;
        this.storage = storage;
        this.env = env;
        this.database = database;
    }

    /** To be called after each entry that is applied. */
    public void onApplied(LogEntry entry) {
        switch (entry) {
            case LogEntry.Sealing _, LogEntry.Index _ -> wake();
            case LogEntry.Load load -> storage.noteWritten(RowBlock.plainBytesOf(load.blocks()));
            default -> {}
        }
    }

    /** Looks for work. */
    public void wake() {
        if (!scheduled) {
            scheduled = true;
            env.schedule(Duration.ZERO, () -> storage.whenRoomToSpare(this::work));
        }
    }

    private void work() {
        scheduled = false;
        if (!mayWork.getAsBoolean()) {
            wake();
        } else if (database.get().tidy()) {
            storage.noteWritten(PAGE_BYTES);
            wake();
        }
    }
}
