package io.freshet.checker.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.checker.trial.Trials;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FaultsTest {
    /** Otherwise a new trial would change the faults that a seed stands for. */
    @Test
    void noRandomRunDrawsATrial() {
        SplittableRandom random = new SplittableRandom(1);

        assertThat(Stream.generate(() -> Faults.draw(random)).limit(2000))
                .doesNotContainAnyElementsOf(Trials.all().keySet());
        assertThat(Faults.names()).containsAll(Trials.all().keySet());
    }
}
