package io.freshet.postgres.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.postgres.server.Hold;
import io.freshet.postgres.server.LeaderMark;
import io.freshet.postgres.server.PostgresSourceOptions;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import io.freshet.postgres.server.Urls;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.servers.PostgresServer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LookoutTest {
    private final ClusterConfig config = ClusterConfig.of(List.of());

    @Test
    void aServerIsSeenThoughAnEarlierLeaderHasAllItsSenders() throws Exception {
        try (PostgresServer postgres = PostgresServer.start("max_wal_senders = 1")) {
            ServerUrl server = Urls.parse("primary", postgres.url("postgres"), config);
            SourceDef source = PostgresSourceOptions.define(1, "s", List.of(server), "p");
            LeaderMark mark = LeaderMark.of(source, config, () -> true);
            try (Sessions paused = new Sessions(config, LeaderMark.of(source, config, () -> false));
                    Sessions sessions = new Sessions(config, mark)) {
                paused.openForReplication(server, Duration.ZERO);
                Lookout lookout =
                        new Lookout(server, sessions, Slot.of(source, config), mark, Hold.of(source, config), () -> {});
                Thread watching = Thread.ofPlatform().daemon().start(() -> {
                    try {
                        lookout.watch();
                    } catch (InterruptedException e) {
                        Thread.currentThread().interrupt();
                    }
                });
                long deadline = System.nanoTime() + Duration.ofSeconds(30).toNanos();
                while (lookout.latest() == null && System.nanoTime() - deadline < 0) {
                    lookout.polling.await(System.nanoTime(), deadline);
                }
                watching.interrupt();

                assertThat(lookout.latest()).as(lookout.silence()).isNotNull();
            }
        }
    }
}
