package io.freshet.mysql.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ServerUrl;
import io.freshet.mysql.server.Channels;
import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.server.Settings;
import io.freshet.mysql.server.Sighting;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PaceTest {
    private final Pace pace = new Pace();

    @Test
    void withoutReplicasNothingWaits() {
        assertThat(List.of(allows(1, 0), allows(2, 0))).containsOnly(true);
    }

    @Test
    void aCommitWaitsUntilOneReplicaHasReceivedIt() {
        assertThat(allows(5, 0, 5, 5)).isTrue();
        assertThat(allows(6, 0, 5, 5)).isFalse();
        assertThat(allows(6, 900)).isFalse();
        assertThat(allows(6, 950, 5, 6)).isTrue();
    }

    @Test
    void aReplicaThatFallsBehindIsWaitedForOnceUntilItHasCaughtUp() {
        assertThat(allows(5, 0, 5)).isTrue();
        assertThat(allows(6, 1001, 5)).isTrue();
        assertThat(allows(7, 0, 5)).isTrue();
        assertThat(allows(8, 0, 7)).isTrue();
        assertThat(allows(9, 0, 8)).isFalse();
    }

    private boolean allows(int taken, long waitedMillis, int... received) {
        return pace.allows(
                upTo(taken),
                IntStream.of(received).mapToObj(PaceTest::replica).toList(),
                Duration.ofMillis(waitedMillis));
    }

    private static Gtids upTo(int last) {
        return Gtids.parse("aaaaaaaa-0000-0000-0000-000000000000:1-" + last);
    }

    private static Sighting replica(int received) {
        Channels channels = new Channels(true, false, upTo(received));
        return new Sighting(
                new ServerUrl("replica", 3306, "shop", "freshet", "", Map.of()),
                "replica",
                false,
                true,
                upTo(1),
                upTo(1),
                Gtids.NONE,
                new Settings(true, List.of(), List.of(), true, true, false, "", channels),
                channels,
                0,
                0);
    }
}
