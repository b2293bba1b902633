package io.freshet.store.serve;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PieceGateTest {
    private static final long PIECE = 128 << 10;

    private final PieceGate gate = new PieceGate();

    @ParameterizedTest
    @CsvSource({"0,32", "1000000,20", "7000000,3", "500000000,1"})
    void fewerPiecesAreLetInTheMoreTheyCost(long nanosEach, int expected) {
        gate.noteApplied(8 * PIECE, 8 * nanosEach);
        int pieces = 0;
        for (; gate.isOpen(); pieces++) {
            gate.enter(PIECE);
        }
        assertThat(pieces).isEqualTo(expected);
    }

    @Test
    void sessionsTakeTurns() {
        gate.noteApplied(8 * PIECE, 1_000_000_000);
        gate.enter(PIECE);
        List<String> turns = new ArrayList<>();
        for (String name : List.of("a", "b")) {
            gate.await(new Runnable() {
                @Override
                public void run() {
                    turns.add(name);
                    gate.enter(PIECE);
                    gate.await(this);
                }
            });
        }
        for (int i = 0; i < 4; i++) {
            gate.leave(PIECE);
        }
        assertThat(turns).containsExactly("a", "b", "a", "b");
    }
}
