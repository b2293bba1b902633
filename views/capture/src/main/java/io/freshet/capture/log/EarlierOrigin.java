package io.freshet.capture.log;

import io.freshet.connect.api.HistoryId;
import io.freshet.connect.api.Origin;
import io.freshet.core.codec.Codec;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An {@link Origin} as folders up to format 4 have it. Its last three fields, as one record, are what is now its history. */
@SuppressWarnings("ArrayRecordComponent") // None is compared.
public record EarlierOrigin(
        HistoryId historyId,
        long resyncs,
        byte[] unused,
        long describedAt,
        byte @Nullable [] tables,
        @Nullable List<Long> runs,
        @Nullable List<Promotion> promotions,
        @Nullable Map<Long, Long> reaches) {
    private static final Codec<Rest> REST = Codec.of(Rest.class);

    public record Promotion(
            int left, int entered, long position, @Nullable Long digest) {}

    private record Rest(
            @Nullable List<Long> runs,
            @Nullable List<Promotion> promotions,
            @Nullable Map<Long, Long> reaches) {}

    public Origin converted() {
        return new Origin(historyId, resyncs, describedAt, tables, REST.encode(new Rest(runs, promotions, reaches)));
    }
}
