package io.freshet.source.replica;

import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import io.freshet.runtime.Pool;
import io.freshet.source.state.Database;
import io.freshet.source.state.Table;
import io.freshet.storage.Spilled;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides which of a replica's tables have a {@link ColumnCopy}. One goes when its table spills again, nobody scans it, or the disk fills. */
final class ColumnCopies {
    private static final Duration PERIOD = Duration.ofMillis(500);
    private static final Duration KEPT_UNUSED = Duration.ofMinutes(10);

    /** A scan of longer rows spends its time on their bytes, and not on finding them. */
    private static final int MOST_ROW_BYTES = 1024;

    /** The disk must have so many times the room of all the copies, beside what they have taken. */
    private static final int SPARE_ROOM = 4;

    /** The heap has a few hundred bytes for each stripe, so this keeps those under a tenth of what the maps may take. */
    private static final int MOST_TIMES_MEMORY = 64;

    private record Kept(long table, ColumnCopy copy, long usedNanos) {}

    private final Env env;
    private final Supplier<Database> database;
    private final Map<Spilled, Kept> kept = new LinkedHashMap<>();

    ColumnCopies(Env env, Supplier<Database> database) {
        this.env = env;
        this.database = database;
        env.every(PERIOD, this::sweep);
    }

    /** The copy of these rows of a table, or null if they get none. */
    @Nullable
    ColumnCopy of(long table, Spilled rows) {
        Kept known = kept.get(rows);
        if (known == null
                && (rows.byteSize() > rows.size() * MOST_ROW_BYTES
                        || mayHaveBundles(table)
                        || !isCurrent(table, rows)
                        || !hasRoomFor(rows.byteSize()))) {
            return null;
        }
        ColumnCopy copy = known == null ? new ColumnCopy(rows, env.disk()) : known.copy;
        kept.put(rows, new Kept(table, copy, env.nanoTime()));
        return copy;
    }

    /** Their rows lie together already. */
    private boolean mayHaveBundles(long table) {
        Table now = database.get().find(table);
        TableDef definition = now == null ? null : now.definition();
        return definition != null && definition.isAppended();
    }

    private boolean isCurrent(long table, Spilled rows) {
        Table now = database.get().find(table);
        return now != null && rows.equals(now.ownFiles());
    }

    private boolean hasRoomFor(long more) {
        long bytes = more + kept.keySet().stream().mapToLong(Spilled::byteSize).sum();
        return bytes / MOST_TIMES_MEMORY <= env.mapMemoryBytes()
                && bytes * SPARE_ROOM <= env.disk().freeBytes() - SnapshotRead.MIN_FREE_BYTES;
    }

    private void sweep() {
        boolean isCrowded = !kept.isEmpty() && !hasRoomFor(0);
        kept.entrySet().removeIf(entry -> {
            Kept each = entry.getValue();
            boolean goes = isCrowded
                    || !isCurrent(each.table, entry.getKey())
                    || env.nanoTime() - each.usedNanos > KEPT_UNUSED.toNanos();
            if (goes) {
                env.pool().execute(Pool.Priority.SPARE, each.copy::close);
            }
            return goes;
        });
    }
}
