package io.freshet.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.source.RandomFaultsTest.Run;
import io.freshet.source.RandomFaultsTest.Traffic;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@link RandomFaultsTest} with a reader that takes big transactions ahead, and must have the model's rows from each seal on. */
class ReadAheadFaultsTest {
    static LongStream seeds() {
        return RandomFaultsTest.seeds();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void readingAheadEndsOnTheSameRows(long seed) {
        new Run(seed, seed % 3 == 0 ? Traffic.PREPARED : Traffic.SIDE_BY_SIDE).runAndCheck();
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(new Run(99, Traffic.SIDE_BY_SIDE).runAndCheck())
                .isEqualTo(new Run(99, Traffic.SIDE_BY_SIDE).runAndCheck());
    }
}
