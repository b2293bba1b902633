package io.freshet.source.log;

import io.freshet.core.codec.Codec;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.storage.SpillingMap;
import org.jspecify.annotations.Nullable;

/**
 * The entries that leave a voter's {@link EntryWindow} before any replica has synced them, in a map that spills. Replicas keep one
 * unbroken stretch of the log, so without these they would have to give up all that they have.
 */
public final class Overflow {
    private static final Codec<CommittedEntry> CODEC = Codec.of(CommittedEntry.class);

    /**
     * What a checkpoint keeps beside the map.
     *
     * @param delivered by the log's word, some replica has synced the entries up to this sequence number
     * @param base the point before the first entry, or null if there is none
     */
    public record Bounds(long delivered, @Nullable LogPoint base) {
        public static final Bounds NONE = new Bounds(0, null);
    }

    private final Env env;
    private SpillingMap entries = new SpillingMap();
    private long delivered;
    private @Nullable LogPoint base;
    private long sinceNanos;
    private boolean givenUp;

    Overflow(Env env) {
        this.env = env;
    }

    public SpillingMap entries() {
        return entries;
    }

    public Bounds bounds() {
        return new Bounds(delivered, base);
    }

    public void restore(Bounds saved, SpillingMap savedEntries) {
        entries = savedEntries;
        delivered = saved.delivered;
        base = saved.base;
        sinceNanos = env.nanoTime();
        givenUp = false;
    }

    /** The log says that a replica has synced the entries up to this sequence number. */
    public void onDelivered(long sequence) {
        delivered = Math.max(delivered, sequence);
        givenUp = false;
        if (base != null && base.sequence() + entries.size() <= delivered) {
            clear();
        }
    }

    long delivered() {
        return delivered;
    }

    /** Takes the entry that follows this point. */
    void add(LogPoint before, CommittedEntry entry) {
        givenUp |= isTooLong();
        if (entry.point().sequence() <= delivered || givenUp) {
            clear();
            return;
        }
        if (base == null) {
            base = before;
            sinceNanos = env.nanoTime();
        }
        entries.put(key(entry.point().sequence()), Slice.of(CODEC.encode(entry)));
    }

    boolean startsAt(LogPoint point) {
        return point.equals(base);
    }

    @Nullable
    CommittedEntry get(long sequence) {
        Slice entry = base == null ? null : entries.get(key(sequence));
        return entry == null ? null : CODEC.decode(entry.toBytes());
    }

    /** It gives way long before writes would be refused for want of its room. */
    private boolean isTooLong() {
        if (base == null) {
            return false;
        }
        long reserve = env.config().get(ClusterSetting.CONSENSUS_DISK_RESERVE_BYTES);
        return env.nanoTime() - sinceNanos
                        > env.config().get(ClusterSetting.SOURCE_RETENTION).toNanos()
                || entries.byteSize() > env.config().get(ClusterSetting.SOURCE_RETENTION_BYTES)
                || env.disk().freeBytes() < 2 * reserve + entries.byteSize();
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
