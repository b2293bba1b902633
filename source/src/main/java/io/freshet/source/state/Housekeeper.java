package io.freshet.source.state;

import io.freshet.runtime.Env;
import io.freshet.source.log.LogEntry;
import java.time.Duration;
import java.util.function.Supplier;

/** Merges big transactions and builds indexes, a page at a time, between the loop's other events. */
public final class Housekeeper {
    private final Env env;
    private final Supplier<Database> database;
    private boolean scheduled;

    public Housekeeper(Env env, Supplier<Database> database) {
        this.env = env;
        this.database = database;
    }

    /** To be called after each entry that is applied. */
    public void onApplied(LogEntry entry) {
        if (entry instanceof LogEntry.Seal || entry instanceof LogEntry.SparseSeal || entry instanceof LogEntry.Index) {
            wake();
        }
    }

    /** Looks for work. */
    public void wake() {
        if (!scheduled) {
            scheduled = true;
            env.schedule(Duration.ZERO, this::work);
        }
    }

    private void work() {
        scheduled = false;
        if (database.get().tidy()) {
            wake();
        }
    }
}
