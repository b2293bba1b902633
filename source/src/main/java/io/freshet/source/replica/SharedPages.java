package io.freshet.source.replica;

import io.freshet.runtime.Env;
import io.freshet.source.log.CommittedEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The pages of the log that were last read from disk. The ranges of a run that is behind all ask for the same ones. */
final class SharedPages {
    private static final int KEPT = 24;

    private final Env env;
    private final BiConsumer<Long, Consumer<List<CommittedEntry>>> disk;
    /** By the sequence number of their first entries. */
    private final TreeMap<Long, List<CommittedEntry>> pages = new TreeMap<>();

    private final Queue<Long> oldestFirst = new ArrayDeque<>();
    private final Map<Long, List<Consumer<List<CommittedEntry>>>> loading = new HashMap<>();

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
        List<Consumer<List<CommittedEntry>>> readers = loading.computeIfAbsent(sequence, _ -> new ArrayList<>());
        readers.add(done);
        if (readers.size() == 1) {
            disk.accept(sequence, entries -> {
                if (loading.remove(sequence, readers)) {
                    keep(sequence, entries);
                }
                readers.forEach(reader -> reader.accept(entries));
            });
        }
    }

    /** Forgets what has been read or is being read, because the log has changed. */
    void clear() {
        pages.clear();
        oldestFirst.clear();
        loading.clear();
    }

    private void keep(long sequence, List<CommittedEntry> entries) {
        if (!entries.isEmpty() && entries.getFirst().point().sequence() == sequence) {
            pages.put(sequence, entries);
            oldestFirst.add(sequence);
            if (oldestFirst.size() > KEPT) {
                pages.remove(oldestFirst.remove());
            }
        }
    }
}
