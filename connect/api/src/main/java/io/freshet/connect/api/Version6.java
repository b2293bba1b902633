package io.freshet.connect.api;

import io.freshet.core.codec.Codec;
import io.freshet.core.codec.EarlierForm;

/**
 * This package's records as they were sent and stored up to cluster version 6, when PostgreSQL was the only upstream. The opaque
 * bytes that have replaced one are its own encoding, which that connector still reads.
 */
final class Version6 {
    private Version6() {}

    record Mark(long start, long end, int xid, long micros) implements EarlierForm<Cursor> {
        private static final Codec<Mark> CODEC = Codec.of(Mark.class);

        @Override
        public Cursor converted() {
            return new Cursor(CODEC.encode(this));
        }
    }

    record Timeline(long systemId, int number) implements EarlierForm<HistoryId> {
        private static final Codec<Timeline> CODEC = Codec.of(Timeline.class);

        @Override
        public HistoryId converted() {
            return new HistoryId(CODEC.encode(this));
        }
    }

    record Segment(long id, long layout) implements EarlierForm<Part.Segment> {

        @Override
        public Part.Segment converted() {
            return new Part.Segment(id, layout);
        }
    }
}
