package io.freshet.source.state;

import io.freshet.source.log.Receipt;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commits that their writers may still ask about. With them a request that is sent twice takes effect once. */
public final class Receipts {
    /** There is a writer for each gateway loop and each of its restarts. The longest silent ones are forgotten. */
    private static final int MAX_WRITERS = 16_384;

    /** A receipt, and the position that its transaction took. */
    public record Issued(Receipt receipt, long position) {}

    private final Long2ObjectLinkedOpenHashMap<Long2ObjectLinkedOpenHashMap<Issued>> byWriter =
            new Long2ObjectLinkedOpenHashMap<>();

    /** The request's receipt. Without one the request was not committed, if {@link #isComplete} for the writer. */
    public @Nullable Issued find(long writer, long request) {
        Long2ObjectMap<Issued> issued = byWriter.get(writer);
        return issued == null ? null : issued.get(request);
    }

    /** False if the writer's receipts may have been forgotten. */
    public boolean isComplete(long writer) {
        return byWriter.containsKey(writer) || byWriter.size() < MAX_WRITERS;
    }

    void add(Issued added) {
        Receipt receipt = added.receipt();
        Long2ObjectLinkedOpenHashMap<Issued> issued = byWriter.getAndMoveToLast(receipt.writer());
        if (issued == null) {
            if (byWriter.size() == MAX_WRITERS) {
                byWriter.removeFirst();
            }
            issued = new Long2ObjectLinkedOpenHashMap<>();
            byWriter.put(receipt.writer(), issued);
        }
        while (!issued.isEmpty() && issued.firstLongKey() < receipt.answeredBelow()) {
            issued.removeFirst();
        }
        issued.put(receipt.request(), added);
    }

    /** In an order in which adding them rebuilds this. */
    List<Issued> all() {
        List<Issued> all = new ArrayList<>();
        byWriter.values().forEach(issued -> all.addAll(issued.values()));
        return all;
    }
}
