package io.freshet.gateway.limit;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Heap;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClaimTest {
    @Test
    void whatIsKeptOnlyInCaseLeavesRoomForWhatIsNeeded() {
        try (Claim history = new Claim();
                Claim call = new Claim()) {
            long kept = 0;
            while (history.tryKeep(kept + (1 << 20))) {
                kept += 1 << 20;
            }
            assertThat(kept).isGreaterThan(Claim.SHARED_BYTES / 2);
            assertThat(call.tryResize(Claim.SHARED_BYTES / 5)).isTrue();
        }
    }

    @Test
    void smallClaimsOutlastBigOnesButNotTheHeap() {
        List<Claim> claims = new ArrayList<>(List.of(new Claim()));
        try {
            claims.getFirst().add(Claim.SHARED_BYTES - Claim.takenBytes());
            assertThat(new Claim().tryResize(1 << 20)).isFalse();
            long small = 0;
            for (boolean granted = true; granted && small < Heap.BYTES; small += granted ? 200_000 : 0) {
                claims.add(new Claim());
                granted = claims.getLast().tryResize(200_000);
            }
            assertThat(small).isBetween(Heap.BYTES / 16, Heap.BYTES / 4);
            assertThat(new Claim().tryResize(1000)).isTrue();
        } finally {
            claims.forEach(Claim::close);
        }
    }
}
