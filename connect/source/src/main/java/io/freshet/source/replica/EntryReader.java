package io.freshet.source.replica;

import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.LogWalk;
import io.freshet.source.wire.ReadProtocol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gets one reader its entries: from memory at once, or from the disk a page at a time. */
final class EntryReader implements LogWalk.Entries {
    private final ReplicaLog log;
    private final Runnable onLoaded;
    private List<CommittedEntry> page = List.of();
    private boolean loading;
    private boolean missing;

    /** A reader that calls back whenever a load has ended. */
    EntryReader(ReplicaLog log, Runnable onLoaded) {
        this.log = log;
        this.onLoaded = onLoaded;
    }

    LogWalk walk(ReadProtocol.LogRange range) {
        return new LogWalk(this, startOf(range.after()), range);
    }

    /** See {@link ReplicaLog#sequenceAt}. */
    long startOf(long position) {
        long found = log.sequenceAt(position);
        return found < 0 ? -1 : Math.max(found, sequenceAt(position));
    }

    @Override
    public @Nullable CommittedEntry get(long sequence) {
        CommittedEntry entry = log.recent(sequence);
        if (entry != null) {
            page = List.of();
            return entry;
        }
        long index = page.isEmpty() ? -1 : sequence - page.getFirst().point().sequence();
        if (index >= 0 && index < page.size()) {
            CommittedEntry loaded = page.get((int) index);
            if (index == page.size() - 1) {
                page = List.of();
            }
            return loaded;
        }
        if (!loading && !missing) {
            load(sequence);
        }
        return null;
    }

    /** Whether an entry that was asked for is no longer kept, or is damaged. */
    @Override
    public boolean isMissing() {
        return missing;
    }

    /** The last sequence number in the loaded page at which the head was at most this position, or -1. */
    private long sequenceAt(long position) {
        for (CommittedEntry entry : page.reversed()) {
            if (entry.point().head() <= position) {
                return entry.point().sequence();
            }
        }
        return -1;
    }

    private void load(long sequence) {
        loading = true;
        log.load(sequence, entries -> {
            loading = false;
            page = entries;
            missing = entries.isEmpty() || entries.getFirst().point().sequence() != sequence;
            onLoaded.run();
        });
    }
}
