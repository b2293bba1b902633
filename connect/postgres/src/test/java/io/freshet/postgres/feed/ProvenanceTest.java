package io.freshet.postgres.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.capture.log.EarlierOrigin;
import io.freshet.core.codec.Codec;
import io.freshet.postgres.server.Timeline;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ProvenanceTest {
    private static final long PRIMARY = 1;
    private static final long FIRST = 2;
    private static final long SECOND = 3;
    private static final Timeline TIMELINE = new Timeline(7, 1);

    private final Provenance origin = new Provenance(TIMELINE, 0, 10, new byte[0], null)
            .seeing(List.of(PRIMARY))
            .readFrom(FIRST, 10)
            .seeing(SECOND, 20);

    /** As folders of format 3 have it. */
    @SuppressWarnings("ArrayRecordComponent") // None is compared.
    record Earlier(
            Timeline timeline,
            long resyncs,
            byte[] layout,
            long describedAt,
            byte @Nullable [] ledger,
            @Nullable List<Long> runs) {}

    @Test
    void aStandbyValidatesOnlyAsFarAsItWasReadOrCompared() {
        assertThat(origin.validates(SECOND, true, 20)).isTrue();
        assertThat(origin.validates(SECOND, true, 21)).isFalse();
        assertThat(origin.validates(SECOND, false, 21)).as("once promoted").isFalse();
        assertThat(origin.validates(FIRST, true, 99)).isTrue();

        Codec<Provenance> codec = Codec.of(Provenance.class);
        Provenance moved = codec.decode(codec.encode(origin.readFrom(SECOND, 30)));
        assertThat(moved.validates(FIRST, true, 30)).isTrue();
        assertThat(moved.validates(FIRST, true, 31)).isFalse();
        assertThat(moved.validates(SECOND, true, 99)).isTrue();
        assertThat(moved.validates(PRIMARY, false, 99)).isTrue();
    }

    @Test
    void ofAnEarlierReleasesRunsOnlyPrimariesValidate() {
        Provenance earlier = Provenance.of(Codec.of(EarlierOrigin.class)
                .decode(Codec.of(Earlier.class)
                        .encode(new Earlier(TIMELINE, 0, new byte[0], 10, new byte[0], List.of(PRIMARY, FIRST))))
                .converted());
        assertThat(earlier.validates(PRIMARY, false, 10)).isTrue();
        assertThat(earlier.validates(FIRST, true, 10)).isFalse();
    }

    @Test
    void theRunThatIsReadOutlastsAnyNumberOfOthers() {
        Provenance later = origin;
        for (long run = 100; run < 200; run++) {
            later = later.seeing(run, 20);
        }
        assertThat(later.hasSeen(SECOND)).isFalse();
        assertThat(later.validates(FIRST, true, 99)).isTrue();
    }
}
