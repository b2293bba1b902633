package io.freshet.consensus.write;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The commits that their writers may still ask about. With them a request that is sent twice takes effect once.
 *
 * @param <T> what a commit leaves behind to answer with
 */
public final class ReceiptBook<T> {
    /** There is a writer for each gateway loop and each of its restarts. The longest silent ones are forgotten. */
    private static final int MAX_WRITERS = 16_384;

    private final Long2ObjectLinkedOpenHashMap<Long2ObjectLinkedOpenHashMap<T>> byWriter =
            new Long2ObjectLinkedOpenHashMap<>();

    /** The request's receipt. Without one the request was not committed, if {@link #isComplete} for the writer. */
    public @Nullable T find(long writer, long request) {
        Long2ObjectMap<T> issued = byWriter.get(writer);
        return issued == null ? null : issued.get(request);
    }

    /** False if the writer's receipts may have been forgotten. */
    public boolean isComplete(long writer) {
        return byWriter.containsKey(writer) || byWriter.size() < MAX_WRITERS;
    }

    /** Keeps a receipt, and drops the writer's receipts for requests below {@code answeredBelow}. */
    public void add(long writer, long request, long answeredBelow, T receipt) {
        Long2ObjectLinkedOpenHashMap<T> issued = byWriter.getAndMoveToLast(writer);
        if (issued == null) {
            if (byWriter.size() == MAX_WRITERS) {
                byWriter.removeFirst();
            }
            issued = new Long2ObjectLinkedOpenHashMap<>();
            byWriter.put(writer, issued);
        }
        while (!issued.isEmpty() && issued.firstLongKey() < answeredBelow) {
            issued.removeFirst();
        }
        issued.put(request, receipt);
    }

    /** Drops the writer's receipts for requests below {@code below}, except those in {@code open}, which is sorted. */
    public void retain(long writer, long below, long[] open) {
        Long2ObjectMap<T> issued = byWriter.get(writer);
        if (issued != null) {
            issued.keySet().removeIf(request -> request < below && Arrays.binarySearch(open, request) < 0);
        }
    }

    /** In an order in which adding them rebuilds this. */
    public List<T> all() {
        List<T> all = new ArrayList<>();
        byWriter.values().forEach(issued -> all.addAll(issued.values()));
        return all;
    }
}
