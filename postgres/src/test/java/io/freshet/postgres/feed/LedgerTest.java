package io.freshet.postgres.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.codec.Codec;
import io.freshet.postgres.decode.Followed;
import java.util.List;
import org.junit.jupiter.api.Test;

class LedgerTest {
    /** As folders of format 3 have it. */
    record Earlier(long revision, String stamp, List<Followed> tables) {}

    @Test
    void theCopiesOfAnEarlierReleaseStaySuspectUntilASnapshotReplacesThem() {
        Codec<Ledger> codec = Codec.of(Ledger.class);
        Ledger earlier = codec.decode(Codec.of(Earlier.class).encode(new Earlier(7, "stamp", List.of())));
        assertThat(earlier.revision()).isEqualTo(7);
        assertThat(earlier.with(List.of()).isSuspect()).isTrue();
        assertThat(codec.decode(new Ledger(8, "stamp", List.of(), null, List.of()).encode())
                        .isSuspect())
                .isFalse();
    }
}
