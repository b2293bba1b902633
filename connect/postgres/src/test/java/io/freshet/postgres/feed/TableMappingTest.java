package io.freshet.postgres.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.codec.Codec;
import io.freshet.postgres.decode.Followed;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableMappingTest {
    /** As folders of format 3 have it. */
    record Earlier(long revision, String stamp, List<Followed> tables) {}

    @Test
    void theCopiesOfAnEarlierReleaseStaySuspectUntilASnapshotReplacesThem() {
        Codec<TableMapping> codec = Codec.of(TableMapping.class);
        TableMapping earlier = codec.decode(Codec.of(Earlier.class).encode(new Earlier(7, "stamp", List.of())));
        assertThat(earlier.revision()).isEqualTo(7);
        assertThat(earlier.with(List.of()).isSuspect()).isTrue();
        assertThat(codec.decode(new TableMapping(8, "stamp", List.of(), null, List.of()).encode())
                        .isSuspect())
                .isFalse();
    }
}
