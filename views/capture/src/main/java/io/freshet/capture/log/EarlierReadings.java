package io.freshet.capture.log;

import io.freshet.core.codec.Codec;
import io.freshet.core.codec.EarlierForm;
import java.util.List;

/** A {@link CaptureProtocol.Judge} up to cluster version 6. All but its id, as one record, are what PostgreSQL's connector now reads. */
record EarlierReadings(long id, Timeline timeline, long first, long othersFirst, Visibility visibility, long second)
        implements EarlierForm<CaptureProtocol.Judge> {
    private static final Codec<Rest> REST = Codec.of(Rest.class);

    record Timeline(long systemId, int number) {}

    record Visibility(int next, List<Integer> running) {}

    private record Rest(Timeline timeline, long first, long othersFirst, Visibility visibility, long second) {}

    @Override
    public CaptureProtocol.Judge converted() {
        return new CaptureProtocol.Judge(id, REST.encode(new Rest(timeline, first, othersFirst, visibility, second)));
    }
}
