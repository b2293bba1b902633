package io.freshet.runtime.disk;

import io.freshet.runtime.disk.SegmentLog.Entry;
import io.freshet.runtime.disk.SegmentLog.Page;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** The blocking half of a {@link SegmentLog}, used by one thread at a time. Each file is named by its base key. */
final class SegmentFiles {
    private static final String SUFFIX = ".log";
    private static final int ZEROED_SHARE = 64;

    private final Disk disk;
    private final String folder;
    private final int segmentBytes;
    private final int compressedFromBytes;
    private final TreeMap<Long, Segment> segments = new TreeMap<>();
    private final List<Entry> unwritten = new ArrayList<>();
    private long unwrittenBytes;
    private long lastWrittenKey;

    /** The size of all segments but the last, or -1 if one has come or gone since it was added up. */
    private long earlierBytes = -1;

    SegmentFiles(Disk disk, String folder, int segmentBytes, int compressedFromBytes) {
        this.disk = disk;
        this.folder = folder;
        this.segmentBytes = segmentBytes;
        this.compressedFromBytes = compressedFromBytes;
        baseKeys(disk, folder).forEach(this::openSegment);
        if (segments.isEmpty()) {
            openSegment(0);
        }
        // This also syncs what an earlier process wrote and did not sync, which is about to be taken as durable.
        truncateAfter(last().lastKey());
    }

    /** The first sound record of any segment. It changes no file. */
    static Optional<Entry> peek(Disk disk, String folder) {
        for (long baseKey : baseKeys(disk, folder)) {
            try (DiskFile file = disk.open(path(folder, baseKey))) {
                List<Entry> entries = new Segment(baseKey, file).read(baseKey, 1);
                if (!entries.isEmpty()) {
                    return Optional.of(entries.getFirst());
                }
            }
        }
        return Optional.empty();
    }

    long baseKey() {
        return segments.firstKey();
    }

    long lastKey() {
        return last().lastKey();
    }

    long sizeBytes() {
        if (earlierBytes < 0) {
            earlierBytes = segments.headMap(segments.lastKey()).values().stream()
                    .mapToLong(Segment::size)
                    .sum();
        }
        return earlierBytes + last().size();
    }

    void append(Entry entry) {
        if (last().size() + unwrittenBytes >= segmentBytes) {
            // Only the last segment may ever have a torn tail.
            sync();
            openSegment(lastWrittenKey);
        }
        unwritten.add(entry);
        unwrittenBytes += Segment.sizeOf(entry);
    }

    void write() {
        if (!unwritten.isEmpty()) {
            last().append(lastWrittenKey, unwritten, compressedFromBytes);
            lastWrittenKey = unwritten.getLast().key();
            unwritten.clear();
            unwrittenBytes = 0;
        }
    }

    /**
     * A sync that makes a file longer must write its metadata too, which takes about three times as long. So when syncs
     * are small, one in many makes room for those that follow.
     */
    void sync() {
        int room = segmentBytes / ZEROED_SHARE;
        boolean isSmall = unwrittenBytes > 0 && unwrittenBytes < room / 4;
        write();
        if (isSmall) {
            last().zeroAhead(room);
        }
        last().sync();
    }

    Page read(long afterKey, int maxBytes) {
        write();
        if (afterKey < baseKey()) {
            return new Page.Discarded();
        }
        List<Entry> entries = segments.floorEntry(afterKey).getValue().read(afterKey, maxBytes);
        return entries.isEmpty() && afterKey < lastWrittenKey ? new Page.Damaged() : new Page.Entries(entries);
    }

    boolean isSound(long afterKey, long upToKey) {
        write();
        if (afterKey < baseKey()) {
            return false;
        }
        long reached = segments.floorKey(afterKey);
        for (Segment segment : segments.subMap(reached, upToKey).values()) {
            if (segment.baseKey() != reached) {
                return false;
            }
            reached = segment.lastKey();
        }
        return reached >= upToKey;
    }

    void truncateAfter(long key) {
        write();
        while (last().baseKey() > key) {
            delete(last());
        }
        last().truncateAfter(key);
        lastWrittenKey = key;
    }

    void discardUpTo(long key) {
        while (segments.size() > 1 && segments.higherKey(baseKey()) <= key) {
            delete(segments.firstEntry().getValue());
        }
    }

    void reset(long key) {
        unwritten.clear();
        unwrittenBytes = 0;
        while (!segments.isEmpty()) {
            delete(last());
        }
        openSegment(key);
        lastWrittenKey = key;
    }

    private Segment last() {
        return segments.lastEntry().getValue();
    }

    private void openSegment(long baseKey) {
        segments.put(baseKey, new Segment(baseKey, disk.open(path(folder, baseKey))));
        earlierBytes = -1;
    }

    private void delete(Segment segment) {
        segment.close();
        disk.delete(path(folder, segment.baseKey()));
        segments.remove(segment.baseKey());
        earlierBytes = -1;
    }

    private static List<Long> baseKeys(Disk disk, String folder) {
        return disk.list(folder).stream()
                .filter(name -> name.matches("\\d{19}\\" + SUFFIX))
                .map(name -> Long.valueOf(name.substring(0, name.length() - SUFFIX.length())))
                .toList();
    }

    private static String path(String folder, long baseKey) {
        return "%s/%019d%s".formatted(folder, baseKey, SUFFIX);
    }
}
