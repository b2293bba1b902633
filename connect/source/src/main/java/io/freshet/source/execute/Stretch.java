package io.freshet.source.execute;

import io.freshet.core.storage.RowMapView;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The places from {@code from} up to {@code to}. */
record Stretch(long from, long to) {
    /** Cuts the places from {@code start} on into so many stretches of all places, or up to twice as many. They end where pages do. */
    static Stream<Stretch> cut(long start, long count) {
        long width = Long.highestOneBit(Math.max(1, RowMapView.END / Math.max(1, count)));
        return LongStream.iterate(start, from -> from < RowMapView.END, from -> (from | (width - 1)) + 1)
                .mapToObj(from -> new Stretch(from, (from | (width - 1)) + 1));
    }
}
