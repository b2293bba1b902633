package io.freshet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.source.SourceChanges;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplayHorizonTest {
    @Test
    void itReachesFurtherOnlyWhileAReplicaGainsSeconds() {
        Map<String, SourceChanges.Replayed> heard = new HashMap<>();
        ReplayHorizon horizon = new ReplayHorizon(Frontier.parse("a:0"), heard::get);
        for (long second = 1; second <= 100; second++) {
            horizon.scheduled(new Moment(second, 0, 1_000_000 * second, Frontier.of(Map.of("a", second))));
        }
        heard.put("a", new SourceChanges.Replayed(9, 0));
        assertThat(horizon.reachMicros(0)).isEqualTo(10_000_000);
        heard.put("a", new SourceChanges.Replayed(10, 100_000_000));
        assertThat(horizon.reachMicros(100_000_000)).isEqualTo(11_000_000);
        heard.put("a", new SourceChanges.Replayed(13, 200_000_000));
        assertThat(horizon.reachMicros(200_000_000)).isGreaterThan(40_000_000);
        assertThat(horizon.reachMicros(1_300_000_000)).isEqualTo(15_100_000);
    }

    @Test
    void itEndsAtTheFirstMomentThatAReplicaLackedAndMovesOnInRealTime() {
        Map<String, SourceChanges.Replayed> heard = new HashMap<>();
        ReplayHorizon horizon = new ReplayHorizon(Frontier.parse("a:0,b:0"), heard::get);
        for (long seq = 1; seq <= 100; seq++) {
            horizon.scheduled(new Moment(seq, 0, 25_000 * seq, Frontier.of(Map.of("a", seq, "b", seq / 50))));
        }
        assertThat(horizon.tickMicros(0)).isEqualTo(Long.MAX_VALUE);

        heard.put("a", new SourceChanges.Replayed(9, 0));
        heard.put("b", new SourceChanges.Replayed(0, 0));
        assertThat(horizon.tickMicros(0)).isEqualTo(250_000);
        assertThat(horizon.tickMicros(30_000_000)).isEqualTo(280_000);

        assertThat(horizon.laggingSource(2_500_000, 0)).hasValue("a");
        assertThat(horizon.laggingSource(1_200_000, 0)).isEmpty();

        heard.put("a", new SourceChanges.Replayed(100, 0));
        assertThat(horizon.laggingSource(2_500_000, 0)).hasValue("b");
        assertThat(horizon.tickMicros(0)).isEqualTo(1_250_000);
        heard.put("b", new SourceChanges.Replayed(2, 0));
        assertThat(horizon.tickMicros(0)).isEqualTo(Long.MAX_VALUE);
    }
}
