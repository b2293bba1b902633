package io.freshet.bench.drive;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.bench.measure.Acks;
import io.freshet.bench.measure.Clock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Positions 1 and 4 were acknowledged, and 2 and 3 were not. */
class GapsTest {
    private final Gaps gaps = new Gaps("orders");

    @BeforeEach
    void acknowledge() {
        Acks acks = new Acks(0, 100);
        acks.record(1, Clock.now());
        acks.record(4, Clock.now());
        gaps.update(acks, 4);
    }

    @Test
    void aGapIsReadOnlyOnce() {
        gaps.add(2, "row");
        assertThat(gaps.unread(Long.MAX_VALUE)).containsExactly(3L);
    }

    @Test
    void anAttemptThatWasGivenUpIsLateIfItLands() {
        gaps.giveUp("row", "which had 40003");
        gaps.add(2, "row");
        gaps.add(3, "another row");
        assertThat(gaps.strays(Long.MAX_VALUE))
                .containsExactly(
                        new Stray(true, "orders:2 holds a late commit, which had 40003: row"),
                        new Stray(false, "orders:3 holds a commit that was refused or repeated: [another row]"));
        assertThat(gaps.strays(Long.MAX_VALUE)).isEmpty();
    }

    @Test
    void onlyAnotherClientsCommitNeedsNoAttempt() {
        gaps.add(2, Gaps.FOREIGN);
        gaps.add(3, "row");
        assertThat(gaps.strays(Long.MAX_VALUE)).singleElement().asString().startsWith("orders:3 ");
    }
}
