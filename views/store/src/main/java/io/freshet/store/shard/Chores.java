package io.freshet.store.shard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What a shard's differences leave to the {@link DifferenceKeeper}. No result depends on whether or when it is done. */
final class Chores {
    private final Set<Difference> toNet = new LinkedHashSet<>();
    private final Deque<Part> toFile = new ArrayDeque<>();
    private long unfiledBytes;

    void net(Difference difference) {
        toNet.add(difference);
    }

    void file(Part part) {
        toFile.addLast(part);
        unfiledBytes += part.byteSize();
    }

    boolean hasNetting() {
        return !toNet.isEmpty();
    }

    List<Difference> takeNetting() {
        List<Difference> due = List.copyOf(toNet);
        toNet.clear();
        return due;
    }

    /** Forgets the parts of differences that have ended. */
    void keepUnfiled(Set<Part> inUse) {
        toFile.retainAll(inUse);
        unfiledBytes = toFile.stream().mapToLong(Part::byteSize).sum();
    }

    long unfiledBytes() {
        return unfiledBytes;
    }

    /** The oldest parts, until they have at least this size or none is left. */
    List<Part> takeUnfiled(long leastBytes) {
        List<Part> taken = new ArrayList<>();
        for (long bytes = 0; bytes < leastBytes && !toFile.isEmpty(); ) {
            Part part = toFile.removeFirst();
            taken.add(part);
            bytes += part.byteSize();
            unfiledBytes -= part.byteSize();
        }
        return taken;
    }
}
