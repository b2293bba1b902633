package io.freshet.capture.log;

import java.util.ArrayList;
import java.util.List;

/**
 * A set of addresses.
 *
 * @param bounds ascending: where a stretch starts, where it ends, where the next starts, and so on
 */
public record Spans(List<Long> bounds) {
    public static final long END = Long.MAX_VALUE;
    public static final Spans NONE = new Spans(List.of());

    /** With those in {@code [from, to)}. */
    public Spans with(long from, long to) {
        if (from >= to) {
            return this;
        }
        List<Long> joined =
                new ArrayList<>(bounds.stream().filter(bound -> bound < from).toList());
        List<Long> later = bounds.stream().filter(bound -> bound > to).toList();
        if (joined.size() % 2 == 0) {
            joined.add(from);
        }
        if (later.size() % 2 == 0) {
            joined.add(to);
        }
        joined.addAll(later);
        return new Spans(List.copyOf(joined));
    }

    /** The lowest address that it lacks, or {@link #END}. */
    public long gapStart() {
        return bounds.isEmpty() || bounds.getFirst() > 0 ? 0 : bounds.get(1);
    }

    /** The next that it has after that one, or {@link #END}. */
    public long gapEnd() {
        long start = gapStart();
        return bounds.stream().filter(bound -> bound > start).findFirst().orElse(END);
    }

    /** Where the stretch starts that has no end, or {@link #END} if there is none. */
    public long tail() {
        return !bounds.isEmpty() && bounds.getLast() == END ? bounds.get(bounds.size() - 2) : END;
    }

    /** How many it lacks. */
    public long missing() {
        long count = END;
        for (int i = 0; i < bounds.size(); i += 2) {
            count -= bounds.get(i + 1) - bounds.get(i);
        }
        return count;
    }
}
