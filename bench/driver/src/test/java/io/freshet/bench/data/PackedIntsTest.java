package io.freshet.bench.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedIntsTest {
    @Test
    void holdsWhatAPlainArrayDoesAsValuesOfEveryWidthArrive() {
        SplittableRandom random = new SplittableRandom(1);
        int columns = 5;
        int[] plain = new int[5000 * columns];
        Arrays.fill(plain, -1);
        PackedInts packed = new PackedInts(columns);
        for (int bits = 1; bits <= Integer.SIZE; bits++) {
            for (int i = 0; i < 2000; i++) {
                int at = random.nextInt(4000 * columns);
                plain[at] = random.nextInt() >>> (Integer.SIZE - bits);
                packed.set(at / columns, at % columns, plain[at]);
            }
            assertThat(IntStream.range(0, plain.length)
                            .map(at -> packed.get(at / columns, at % columns))
                            .toArray())
                    .isEqualTo(plain);
        }
    }
}
