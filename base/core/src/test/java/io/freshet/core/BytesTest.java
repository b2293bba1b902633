package io.freshet.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BytesTest {
    @Test
    void everyByteOfARunCountsAndNoneAroundIt() {
        byte[] bytes = new byte[40];
        new SplittableRandom(1).nextBytes(bytes);
        for (int start = 0; start <= bytes.length; start++) {
            for (int length = 0; start + length <= bytes.length; length++) {
                byte[] run = Arrays.copyOfRange(bytes, start, start + length);
                assertThat(Bytes.equal(bytes, start, run, 0, length)).isTrue();
                assertThat(Hashing.hash(bytes, start, length)).isEqualTo(Hashing.hash(run));
                for (int changed = 0; changed < length; changed++) {
                    byte[] other = run.clone();
                    other[changed] ^= Byte.MIN_VALUE;
                    assertThat(Bytes.equal(bytes, start, other, 0, length)).isFalse();
                }
            }
        }
    }
}
