package io.freshet.postgres.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AlternationTest {
    private static final long SETTLING = Alternation.SETTLING.toNanos();

    private final Alternation address = new Alternation();

    @Test
    void restartsAndALateSwitchBackAreFollowedAtOnce() {
        assertThat(address.isSettledOn(1, 0)).isTrue();
        assertThat(address.isSettledOn(2, 1)).isTrue();
        assertThat(address.isSettledOn(3, 2)).isTrue();
        assertThat(address.isSettledOn(2, 2 + SETTLING)).isTrue();
    }

    @Test
    void anAddressThatComesBackToAServerMustStayThereForAWhile() {
        address.isSettledOn(1, 0);
        address.isSettledOn(2, 1);

        assertThat(address.isSettledOn(1, 2)).isFalse();
        assertThat(address.isSettledOn(3, SETTLING)).isFalse();
        assertThat(address.isSettledOn(3, 2 * SETTLING - 1)).isFalse();
        assertThat(address.isSettledOn(3, 2 * SETTLING)).isTrue();
    }
}
