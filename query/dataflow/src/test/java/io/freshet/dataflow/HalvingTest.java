package io.freshet.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HalvingTest {
    @Test
    void viewsOfOneShapeStayTogether() {
        BitSet half = Halving.of(
                5,
                List.of(
                        cost(10, 0, 1, 2, 3, 4),
                        cost(100, 0, 2, 4),
                        cost(90, 1, 3),
                        cost(5, 0),
                        cost(5, 1),
                        cost(5, 2)));

        assertThat(half.stream()).containsExactly(0, 2, 4);
    }

    @Test
    void aGroupIsNotSplitIfBothHalvesWouldDoMostOfItsWork() {
        assertThat(Halving.of(2, List.of(cost(100, 0, 1), cost(20, 0), cost(20, 1))).stream())
                .isEmpty();
    }

    @Test
    void norIfOneShapeIsMostOfIt() {
        assertThat(Halving.of(3, List.of(cost(100, 0), cost(5, 1), cost(5, 2))).stream())
                .isEmpty();
        assertThat(Halving.of(2, List.of(cost(0, 0), cost(0, 1))).stream()).isEmpty();
    }

    private static Halving.Cost cost(long amount, int... views) {
        BitSet places = new BitSet();
        IntStream.of(views).forEach(places::set);
        return new Halving.Cost(places, amount);
    }
}
