package io.freshet.consensus.storage;

import io.freshet.consensus.Bookmark;
import java.util.List;
import java.util.stream.Stream;

/** The latest leaderships that a log has been through, oldest first. */
public record Reigns(List<Reign> latest) {
    public static final Reigns NONE = new Reigns(List.of());

    private static final int KEPT = 256;

    /** A leadership's random id, and the index of its first entry. */
    public record Reign(long id, long firstIndex) {}

    /** The leaderships once this entry has been applied. */
    public Reigns after(LogEntry entry) {
        Long id = entry.reign();
        if (id == null) {
            return this;
        }
        Stream<Reign> kept = latest.stream().skip(latest.size() < KEPT ? 0 : 1);
        return new Reigns(
                Stream.concat(kept, Stream.of(new Reign(id, entry.index()))).toList());
    }

    /** The end of a log that has been through a leadership, and has been applied up to this index. */
    public Bookmark at(long applied) {
        return new Bookmark(latest.getLast().id(), applied);
    }

    /** Whether the log, which ends at this index, leads through the bookmark. */
    public boolean leadThrough(Bookmark bookmark, long applied) {
        long end = applied;
        for (Reign reign : latest.reversed()) {
            if (reign.id() == bookmark.reign()) {
                return bookmark.index() <= end;
            }
            end = reign.firstIndex() - 1;
        }
        return latest.size() == KEPT && bookmark.index() <= end;
    }
}
