package io.freshet.source.state;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.List;

/** Where the staged rows of the latest joint transactions have landed. Their gateways ask afterwards, perhaps another primary. */
public final class Landings {
    private static final int KEPT = 1024;

    record Landing(long joint, long position) {}

    private final Long2LongLinkedOpenHashMap positions = new Long2LongLinkedOpenHashMap();

    public void add(long joint, long position) {
        positions.put(joint, position);
        if (positions.size() > KEPT) {
            positions.removeFirstLong();
        }
    }

    public void addAll(Landings others) {
        others.positions.forEach(this::add);
    }

    /** It is 0 if it is not known. */
    public long positionOf(long joint) {
        return positions.get(joint);
    }

    List<Landing> all() {
        return positions.long2LongEntrySet().stream()
                .map(entry -> new Landing(entry.getLongKey(), entry.getLongValue()))
                .toList();
    }
}
