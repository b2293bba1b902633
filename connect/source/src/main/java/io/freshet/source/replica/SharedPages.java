package io.freshet.source.replica;

import io.freshet.core.Check;
import io.freshet.core.Heap;
import io.freshet.runtime.Env;
import io.freshet.source.log.CommittedEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The pages of the log that were last read from disk. The ranges of a run that is behind all ask for the same ones. */
final class SharedPages {
    private static final long KEPT_BYTES = Heap.share(16, 32 << 20);

    private final Env env;
    private final BiConsumer<Long, Consumer<List<CommittedEntry>>> disk;
    /** By the sequence number of their first entries. */
    private final TreeMap<Long, List<CommittedEntry>> pages = new TreeMap<>();

    private final Queue<Long> oldestFirst = new ArrayDeque<>();
    private long keptBytes;

    /** They are read one at a time, since a page with a long row is big. */
    private final Map<Long, List<Consumer<List<CommittedEntry>>>> loading = new LinkedHashMap<>();

    private boolean reading;

    /** A page that was being read when the log changed is read again. */
    private long clearings;

    SharedPages(Env env, BiConsumer<Long, Consumer<List<CommittedEntry>>> disk) {
        this.env = env;
        this.disk = disk;
    }

    /** Gives some entries from this sequence number on, or whatever the disk gives if it lacks that one. */
    void load(long sequence, Consumer<List<CommittedEntry>> done) {
        Map.Entry<Long, List<CommittedEntry>> page = pages.floorEntry(sequence);
        if (page != null && sequence - page.getKey() < page.getValue().size()) {
            List<CommittedEntry> entries = page.getValue();
            env.execute(() -> done.accept(entries.subList((int) (sequence - page.getKey()), entries.size())));
            return;
        }
        loading.computeIfAbsent(sequence, _ -> new ArrayList<>()).add(done);
        readNext();
    }

    /** Forgets what has been read, because the log has changed. */
    void clear() {
        pages.clear();
        oldestFirst.clear();
        keptBytes = 0;
        clearings++;
    }

    private void readNext() {
        if (reading || loading.isEmpty()) {
            return;
        }
        reading = true;
        long sequence = loading.keySet().iterator().next();
        long clearingsBefore = clearings;
        disk.accept(sequence, entries -> {
            reading = false;
            if (clearings == clearingsBefore) {
                keep(sequence, entries);
                Check.notNull(loading.remove(sequence), "a page's readers").forEach(reader -> reader.accept(entries));
            }
            readNext();
        });
    }

    private static long byteSize(List<CommittedEntry> page) {
        return page.stream().mapToLong(CommittedEntry::byteSize).sum();
    }

    private void keep(long sequence, List<CommittedEntry> entries) {
        if (!entries.isEmpty() && entries.getFirst().point().sequence() == sequence) {
            if (pages.putIfAbsent(sequence, entries) == null) {
                oldestFirst.add(sequence);
                keptBytes += byteSize(entries);
            }
            while (keptBytes > KEPT_BYTES && oldestFirst.size() > 1) {
                keptBytes -= byteSize(Check.notNull(pages.remove(oldestFirst.remove()), "a kept page"));
            }
        }
    }
}
