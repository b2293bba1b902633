package io.freshet.consensus.write;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.Map;
import java.util.TreeMap;

/** A set of transaction ids in bounded memory, which knows what it may have forgotten. Neighbours share a word. */
final class RecentIds {
    private final int maxWords;

    /** Bits by the id's value without its last six, oldest first. */
    private final Long2LongLinkedOpenHashMap words = new Long2LongLinkedOpenHashMap();

    /** For each series, the last word that was dropped. */
    private final Map<Long, Long> dropped = new TreeMap<>();

    record Image(long[] places, long[] words, Map<Long, Long> dropped) {}

    RecentIds(int maxWords) {
        this.maxWords = maxWords;
    }

    void add(TransactionId id) {
        words.put(place(id), words.get(place(id)) | bit(id));
        if (words.size() > maxWords) {
            long oldest = words.firstLongKey();
            words.removeFirstLong();
            dropped.merge(new TransactionId(oldest * Long.SIZE).series(), oldest, Math::max);
        }
    }

    boolean contains(TransactionId id) {
        return (words.get(place(id)) & bit(id)) != 0;
    }

    boolean mayHaveForgotten(TransactionId id) {
        return place(id) <= dropped.getOrDefault(id.series(), -1L);
    }

    Image image() {
        return new Image(words.keySet().toLongArray(), words.values().toLongArray(), new TreeMap<>(dropped));
    }

    void load(Image image) {
        for (int i = 0; i < image.places().length; i++) {
            words.put(image.places()[i], image.words()[i]);
        }
        dropped.putAll(image.dropped());
    }

    private static long place(TransactionId id) {
        return Long.divideUnsigned(id.value(), Long.SIZE);
    }

    private static long bit(TransactionId id) {
        return 1L << id.value();
    }
}
