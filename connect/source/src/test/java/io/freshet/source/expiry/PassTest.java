package io.freshet.source.expiry;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.source.state.RangeTree;
import org.junit.jupiter.api.Test;

class PassTest {
    private static final long SECOND = 1_000_000;

    @Test
    void aRowThatFailsOnlyAfterMuchWorkIsNotSoonTriedAgain() {
        Pass first = new Pass(ExpirerTest.RULE, 0);
        first.leave(1, 100_000_000);
        first.reach(null);

        Pass soon = first.at(SECOND);
        assertThat(soon.next).isNotEqualTo(RangeTree.Spot.FIRST);
        assertThat(soon.stuck).isOne();
        soon.reach(null);
        assertThat(soon.at(10 * SECOND).next).isEqualTo(RangeTree.Spot.FIRST);
    }
}
