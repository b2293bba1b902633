package io.freshet.e2e.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HexFormat;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class FuzzTest {
    private static final long SEED = Long.getLong("fuzz.seed", 1);
    private static final int CASES = Integer.getInteger("fuzz.cases", 10_000);

    @ParameterizedTest
    @FieldSource("io.freshet.e2e.fuzz.Target#NAMES")
    @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void damagedInputIsTakenOrRefused(String name) throws IOException {
        Target target = Target.named(name);
        Mutator mutator = new Mutator(SEED, target.samples());
        int accepted = 0;
        for (int i = 0; i < CASES; i++) {
            byte[] input = mutator.next();
            try {
                accepted += target.check(input) ? 1 : 0;
            } catch (RuntimeException | AssertionError | StackOverflowError e) {
                throw new AssertionError(
                        name + " failed on " + HexFormat.of().formatHex(input) + ": " + new String(input, UTF_8), e);
            }
        }
        assertThat(accepted).as("inputs that got all the way through").isStrictlyBetween(0, CASES);
    }
}
