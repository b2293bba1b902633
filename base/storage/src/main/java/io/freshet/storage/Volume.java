package io.freshet.storage;

import io.freshet.core.Check;
import io.freshet.core.storage.DiskMap;
import io.freshet.runtime.Env;
import io.freshet.runtime.disk.Disk;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A map on disk with a slot for each of its {@link Tenant}s. Nothing deletes the entries of one that has gone: once they are
 * most of the volume, the other tenants move out, and its files go. It belongs to one loop.
 */
public final class Volume {
    private static final int SPARSE_SHARE = 4;

    private @Nullable Written latest;
    private int slots;
    private long bytes;

    /** All tenants read the one snapshot. Each with its own would keep the others' old entries from being compacted. */
    private record Written(DiskMap map, DiskMap.Snapshot entries) {}

    private record Outcome<T>(Written written, T result) {}

    public int newSlot() {
        return slots++;
    }

    public @Nullable DiskMap map() {
        return latest == null ? null : latest.map;
    }

    /** The entries of a slot that has been written, as they are now. Any thread may read the result. */
    public DiskMap.Snapshot read(int slot) {
        return new PackSlot(Check.notNull(latest, "a volume's files").entries, slot);
    }

    /**
     * Changes a slot, off the loop. No other write is under way.
     *
     * @param work is given the slot as a map, which it may write more than once
     */
    public <T> void write(Env env, int slot, Function<Slot, T> work, Consumer<T> done) {
        DiskMap present = map();
        Disk disk = env.disk();
        env.<Outcome<T>>offload(
                () -> {
                    DiskMap map = present == null ? disk.newMap() : present;
                    T result = work.apply(new Slot(map, slot));
                    return new Outcome<>(new Written(map, map.snapshot()), result);
                },
                outcome -> {
                    latest = outcome.written;
                    done.accept(outcome.result);
                });
    }

    /** Counts what a tenant has added, or taken away if it is negative. */
    public void count(long more) {
        bytes += more;
    }

    /** Whether tenants of this size in all are only a small part of what it holds. */
    boolean isSparse(long tenantsBytes) {
        return tenantsBytes * SPARSE_SHARE < bytes;
    }

    /** One slot, for the thread that writes it. */
    public static final class Slot {
        private final DiskMap map;
        private final int number;

        private Slot(DiskMap map, int number) {
            this.map = map;
            this.number = number;
        }

        /** See {@link DiskMap#write}. */
        public void write(Consumer<DiskMap.Writer> changes) {
            map.write(writer -> changes.accept(PackSlot.writer(writer, number)));
        }

        public DiskMap.Snapshot snapshot() {
            return new PackSlot(map.snapshot(), number);
        }
    }
}
