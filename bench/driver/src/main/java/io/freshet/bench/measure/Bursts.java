package io.freshet.bench.measure;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.HdrHistogram.Histogram;

/** The acknowledgements of a range of positions. They come in bursts, and each burst is timed as the longest wait of any in it. */
final class Bursts {
    private static final long BURST_NANOS = Clock.MILLISECOND / 2;

    /** Every position in ({@code from}, {@code to}] that is a multiple of {@code step}, which stands for that many, and the first. */
    record Span(Acks times, long from, long to, int step) {}

    private final Span span;
    private final LongArrayList startsAndSizes = new LongArrayList();

    /** Keeps those of the span's commits that count in the window, as they are known now. */
    Bursts(Span span, Window window, long now) {
        this.span = span;
        int step = span.step;
        long start = 0;
        long size = 0;
        for (long position = span.from + 1; position <= span.to; position += step == 1 ? 1 : step - position % step) {
            long acknowledged = span.times.timeBy(position, now);
            if (!window.contains(acknowledged)) {
                continue;
            }
            if (size > 0 && Math.abs(acknowledged - start) > BURST_NANOS) {
                add(start, size);
                size = 0;
            }
            start = size == 0 ? acknowledged : Math.min(start, acknowledged);
            size += step == 1 || position % step != 0 ? 1 : step;
        }
        if (size > 0) {
            add(start, size);
        }
    }

    Span span() {
        return span;
    }

    /** Records their waits until this time. */
    void record(long until, Histogram histogram) {
        for (int i = 0; i < startsAndSizes.size(); i += 2) {
            histogram.recordValueWithCount(
                    Math.max(0, until - startsAndSizes.getLong(i)), startsAndSizes.getLong(i + 1));
        }
    }

    private void add(long start, long size) {
        startsAndSizes.add(start);
        startsAndSizes.add(size);
    }
}
