package io.freshet.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoreClaimsTest {
    private final List<Integer> moves = new ArrayList<>();

    /** Every task begins on core 5, and may use 4 to 6. */
    private final CoreClaims.Cores cores = new CoreClaims.Cores() {
        @Override
        public int current() {
            return 5;
        }

        @Override
        public BitSet allowed() {
            return BitSet.valueOf(new long[] {0b111_0000});
        }

        @Override
        public void moveTo(int core) {
            moves.add(core);
        }
    };

    @ParameterizedTest
    @ValueSource(strings = {"cores", "no-such-folder/cores"})
    void aTaskMovesOnlyFromAClaimedCoreToAFreeOne(String file, @TempDir Path folder) {
        CoreClaims claims = new CoreClaims(cores, folder.resolve(file).toString());
        runAtOnce(claims, 4);
        assertThat(moves).containsExactly(6, 4);

        runAtOnce(claims, 2);
        assertThat(moves).containsExactly(6, 4, 6);
    }

    @Test
    void aThreadThatHasMovedMayStillUseAllItsCores() {
        Affinity affinity = new Affinity();
        BitSet before = affinity.allowed();
        affinity.moveTo(before.nextSetBit(0));
        assertThat(affinity.allowed()).isEqualTo(before);
        assertThat(before.get(affinity.current())).isTrue();
    }

    private static void runAtOnce(CoreClaims claims, int tasks) {
        if (tasks > 0) {
            claims.run(() -> runAtOnce(claims, tasks - 1));
        }
    }
}
