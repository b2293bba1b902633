package io.freshet.cli.machines;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClientMovesTest {
    private static final int ALL = 12_000;

    @Test
    void aColdGatewaysClientsAtMostDoubleInARound() {
        List<Integer> taken = Stream.iterate(0, cold -> ALL - keptOf(ALL - cold, cold, ALL / 2))
                .limit(7)
                .toList();

        assertThat(taken).containsExactly(0, 500, 1000, 2000, 4000, 6000, 6000);
    }

    @Test
    void aFewClientsGoInOneRound() {
        assertThat(keptOf(400, 0, 0)).isZero();
    }

    @Test
    void gatewaysThatLeaveTogetherShareARound() {
        assertThat(ClientMoves.nextRound(Map.of("a", 3000, "b", 3000, "c", 3000), List.of("a", "b"), 0))
                .isEqualTo(Map.of("a", 2000, "b", 2000));
    }

    @Test
    void theOnlyGatewayHasNobodyToWaitFor() {
        assertThat(ClientMoves.nextRound(Map.of("a", ALL), List.of("a"), 0)).isEqualTo(Map.of("a", 0));
    }

    @Test
    void aSmallSurplusStays() {
        assertThat(ClientMoves.crowded(Map.of("a", 1200, "b", 800))).isEmpty();
        assertThat(ClientMoves.crowded(Map.of("a", 1300, "b", 700))).containsExactly("a");
    }

    private static int keptOf(int giver, int taker, int goal) {
        return ClientMoves.nextRound(Map.of("giver", giver, "taker", taker), List.of("giver"), goal)
                .getOrDefault("giver", -1);
    }
}
