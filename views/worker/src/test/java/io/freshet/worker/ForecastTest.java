package io.freshet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.controller.placement.Foreseen;
import io.freshet.dataflow.operator.Surge;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ForecastTest {
    private static final long SECOND = 1_000_000;

    @Test
    void aShadowStartsEarlierForMoreRows() {
        assertThat(Forecast.choose(List.of(new Surge(20 * SECOND, 25_000)), 4, 0))
                .isNull();
        assertThat(Forecast.choose(List.of(new Surge(20 * SECOND, 250_000)), 4, 0))
                .isEqualTo(new Foreseen(20 * SECOND, 1_000_000));
    }

    @Test
    void aSurgeIsPassedOverOnlyForAFarBiggerOneThatFollowsClosely() {
        Surge first = new Surge(5 * SECOND, 100_000);
        assertThat(Forecast.choose(List.of(first, new Surge(10 * SECOND, 900_000)), 1, 0))
                .isEqualTo(new Foreseen(10 * SECOND, 900_000));
        assertThat(Forecast.choose(List.of(first, new Surge(10 * SECOND, 200_000)), 1, 0))
                .isEqualTo(new Foreseen(5 * SECOND, 100_000));
        assertThat(Forecast.choose(List.of(first, new Surge(50 * SECOND, 900_000)), 1, 0))
                .isEqualTo(new Foreseen(5 * SECOND, 100_000));
    }

    @Test
    void aSteadyFlowIsNoSurge() {
        List<Surge> flow = new ArrayList<>(LongStream.range(0, 15)
                .mapToObj(at -> new Surge(at * SECOND, 60_000 + at))
                .toList());
        assertThat(Forecast.choose(flow, 1, 0)).isNull();
        flow.add(new Surge(15 * SECOND, 900_000));
        assertThat(Forecast.choose(flow, 1, 0)).isEqualTo(new Foreseen(15 * SECOND, 900_000));
    }
}
