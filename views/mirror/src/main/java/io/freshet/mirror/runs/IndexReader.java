package io.freshet.mirror.runs;

import io.freshet.core.Check;
import io.freshet.plan.read.Stretch;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/** Reads one index of several runs, on one thread. A row has the same entry in each, so a span has all of its counts or none. */
public final class IndexReader {
    private final List<Run> runs;
    private final IndexKey key;
    private final Entries.Cursor[] cursors;

    /** The entries of a stretch of keys, by their numbers in each run. */
    public static final class Span {
        private final long[] from;
        private final long[] to;

        private Span(long[] from, long[] to) {
            this.from = from;
            this.to = to;
        }

        public long size() {
            long size = 0;
            for (int run = 0; run < from.length; run++) {
                size += to[run] - from[run];
            }
            return size;
        }
    }

    /** A span in two. */
    public record Split(Span taken, Span rest) {}

    /** Each run must have the index. */
    public IndexReader(List<Run> runs, IndexKey key) {
        this.runs = runs;
        this.key = key;
        this.cursors = new Entries.Cursor[runs.size()];
        Arrays.setAll(cursors, run -> new Entries.Cursor(runs.get(run).index(key)));
    }

    /** The entries of a stretch that has been cut to {@link IndexKey#MOST_BYTES}. */
    public Span find(Stretch stretch) {
        Span span = new Span(new long[cursors.length], new long[cursors.length]);
        for (int run = 0; run < cursors.length; run++) {
            span.from[run] =
                    key.isHashed() ? cursors[run].searchHashed(stretch.from()) : cursors[run].search(stretch.from(), 0);
            span.to[run] = cursors[run].search(stretch.to(), span.from[run]);
        }
        return span;
    }

    /** Gives the rows of each run in turn, and returns how many runs had any. */
    public int read(Span span, RowSink sink) {
        int found = 0;
        for (int run = 0; run < cursors.length; run++) {
            if (span.from[run] < span.to[run]) {
                found++;
                new EntryRows(runs.get(run).walk(), key).give(cursors[run], span.from[run], span.to[run], sink);
            }
        }
        return found;
    }

    /** Takes the first entries: so many of some run and no more of any other, or else all. */
    public Split split(Span span, long entries) {
        return split(span, entries, false, run -> cursors[run].copy());
    }

    /**
     * The same from either end, and no row that is left comes before one that is taken.
     *
     * @param order gives the start of a row's key that decides its order
     * @param ties whether the rows that equal the last one in that are taken too. They always are if the index has cut it short.
     */
    public Split splitInOrder(Span span, long entries, boolean backwards, IndexKey.Encoder order, boolean ties) {
        return split(span, entries, backwards, run -> {
            byte[] start = startOfKey(run, order);
            return ties || start.length == IndexKey.MOST_BYTES ? start : cursors[run].copy();
        });
    }

    /** @param lastTaken gives what the last entry that is taken starts with, when a run's cursor is on one such */
    private Split split(Span span, long entries, boolean backwards, IntFunction<byte[]> lastTaken) {
        int lastRun = -1;
        for (int run = 0; run < cursors.length; run++) {
            if (span.to[run] - span.from[run] > entries) {
                cursors[run].moveTo(backwards ? span.to[run] - entries : span.from[run] + entries - 1);
                if (lastRun < 0 || (cursors[run].compareTo(cursors[lastRun]) > 0) == backwards) {
                    lastRun = run;
                }
            }
        }
        if (lastRun < 0) {
            return new Split(span, new Span(span.to, span.to));
        }
        byte[] last = lastTaken.apply(lastRun);
        byte[] bound = backwards ? last : Stretch.after(last);
        long[] cut = new long[cursors.length];
        Arrays.setAll(cut, run -> Math.min(cursors[run].search(bound, span.from[run]), span.to[run]));
        Span low = new Span(span.from, cut);
        Span high = new Span(cut, span.to);
        return backwards ? new Split(high, low) : new Split(low, high);
    }

    private byte[] startOfKey(int run, IndexKey.Encoder start) {
        ByteArrayList bytes = new ByteArrayList();
        new EntryRows(runs.get(run).walk(), key).give(cursors[run], (_, data, offset, _) -> {
            bytes.clear();
            start.append(data, offset, bytes);
        });
        Check.that(!bytes.isEmpty(), "an entry of an index has no row");
        return Arrays.copyOf(bytes.elements(), Math.min(bytes.size(), IndexKey.MOST_BYTES));
    }
}
