package io.freshet.checker.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.checker.trial.Trials;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FaultsTest {
    @Test
    void everyFaultCanBeDrawn() {
        SplittableRandom random = new SplittableRandom(1);
        assertThat(Faults.names())
                .allMatch(name -> Faults.draw(List.of(name), random).equals(name));
    }

    /** Otherwise a new trial would change the faults that a seed stands for. */
    @Test
    void noRunByTheClockDrawsATrial() {
        SplittableRandom random = new SplittableRandom(1);

        assertThat(Stream.generate(() -> Faults.draw(Faults.byClock(), random)).limit(2000))
                .doesNotContainAnyElementsOf(Trials.all().keySet());
        assertThat(Faults.names()).containsAll(Trials.all().keySet());
    }
}
