package io.freshet.source.log;

import io.freshet.core.codec.Codec;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.storage.SpillingMap;
import io.freshet.storage.Storage;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The entries that leave a primary's {@link EntryWindow} while no replica keeps up, in a map that spills. Replicas keep one
 * unbroken stretch of the log, so without these they would have to give up all that they have.
 */
public final class Overflow {
    private static final Codec<CommittedEntry> CODEC = Codec.of(CommittedEntry.class);

    private final Env env;
    private final Storage storage;
    private final LongPredicate isFed;
    private final Runnable unwatch;
    private SpillingMap entries = new SpillingMap();

    /** The point before the first entry, or null if there is none. */
    private @Nullable LogPoint base;

    private long sinceNanos;
    private boolean givenUp;

    /** {@code isFed} says whether some replica that keeps up has had the entry with this sequence number. */
    public Overflow(Env env, Storage storage, LongPredicate isFed) {
        this.env = env;
        this.storage = storage;
        this.isFed = isFed;
        this.unwatch = storage.watch(visitor -> visitor.accept(entries));
    }

    /** Takes the entry that follows this point. */
    void add(LogPoint before, CommittedEntry entry) {
        boolean fed = isFed.test(entry.point().sequence());
        givenUp = !fed && (givenUp || isTooLong());
        if (fed || givenUp) {
            clear();
            return;
        }
        if (base == null) {
            base = before;
            sinceNanos = env.nanoTime();
        }
        entries.put(key(entry.point().sequence()), Slice.of(CODEC.encode(entry)));
        storage.noteWritten(entry.byteSize());
    }

    boolean startsAt(LogPoint point) {
        return point.equals(base);
    }

    @Nullable
    CommittedEntry get(long sequence) {
        Slice entry = base == null ? null : entries.get(key(sequence));
        return entry == null ? null : CODEC.decode(entry.toBytes());
    }

    void close() {
        clear();
        unwatch.run();
    }

    /** It gives way long before writes would be refused for want of its room. */
    private boolean isTooLong() {
        long reserve = env.config().get(ClusterSetting.CONSENSUS_DISK_RESERVE_BYTES);
        return base != null
                && (env.nanoTime() - sinceNanos
                                > env.config()
                                        .get(ClusterSetting.SOURCE_RETENTION)
                                        .toNanos()
                        || entries.byteSize() > env.config().get(ClusterSetting.SOURCE_RETENTION_BYTES)
                        || env.disk().freeBytes() < 2 * reserve + entries.byteSize());
    }

    private void clear() {
        if (base != null) {
            base = null;
            entries = new SpillingMap();
        }
    }

    private static Slice key(long sequence) {
        return Slice.of(new RowBuilder().addWord(sequence));
    }
}
