package io.freshet.consensus.storage;

import io.freshet.runtime.Env;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which history a member's folder holds. Terms and indexes are comparable only within one. It is kept as the name of an
 * empty file, which no torn write or flipped bit can change.
 *
 * @param ticket drawn when the folder was first seen without a history: new, restored, or of an earlier release
 * @param history the tickets of the members that began it, in order; empty until the folder has one
 */
public record Origin(long ticket, List<Long> history) {
    private static final String FOLDER = "raft/origin";

    /** Reads the folder's origin, or gives it a ticket. */
    public static Origin load(Env env) {
        List<String> files = env.disk().list(FOLDER);
        if (files.isEmpty()) {
            Origin blank = new Origin(env.random().nextLong(), List.of());
            env.disk().open(blank.path()).close();
            return blank;
        }
        if (files.size() > 1) {
            throw new DiskException("this folder is a mix of several: put back one whole, or empty it", null);
        }
        List<Long> numbers = Stream.of(files.getFirst().split("-", -1))
                .map(HexFormat::fromHexDigitsToLong)
                .toList();
        return new Origin(numbers.getFirst(), numbers.subList(1, numbers.size()));
    }

    /** Durably leaves the folder without a history, and with its data. */
    public static void erase(Disk disk) {
        disk.list(FOLDER).forEach(file -> disk.delete(FOLDER + "/" + file));
    }

    public boolean isBlank() {
        return history.isEmpty();
    }

    /**
     * Durably makes the folder one of the history that comes of reading its log as the release of that format did. Members that
     * were converted alike still share theirs, and any that read the same log otherwise become strangers.
     */
    public Origin readAs(int format, Disk disk) {
        return isBlank() || history.getLast() == format
                ? this
                : become(new Origin(~ticket, reading(history, format)), disk);
    }

    /** Whether {@link #readAs} made the folder's history out of that one. */
    public boolean isReadingOf(List<Long> other, int format) {
        return history.equals(reading(other, format));
    }

    /** The two share no ticket, since a member joins any history that has its own. */
    private static List<Long> reading(List<Long> history, long format) {
        return Stream.concat(history.stream().map(ticket -> ~ticket), Stream.of(format))
                .toList();
    }

    /** Durably makes the folder one of this history. */
    public Origin join(List<Long> joined, Disk disk) {
        return become(new Origin(ticket, joined), disk);
    }

    private Origin become(Origin next, Disk disk) {
        disk.rename(path(), next.path());
        return next;
    }

    private String path() {
        return Stream.concat(Stream.of(ticket), history.stream())
                .map(HexFormat.of()::toHexDigits)
                .collect(Collectors.joining("-", FOLDER + "/", ""));
    }
}
