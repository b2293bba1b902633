package io.freshet.postgres.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.ReusedPositions;
import io.freshet.connect.api.Standing;
import io.freshet.postgres.server.Hold;
import io.freshet.postgres.server.LeaderMark;
import io.freshet.postgres.server.PostgresSourceOptions;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import io.freshet.postgres.server.Urls;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresServer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each check comes at once after the change, before a lookout would see that by itself. */
class HistoryChecksTest {
    private static final long HEAD = 1L << 40;

    private final ClusterConfig config = ClusterConfig.of(List.of());
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Sessions sessions = new Sessions(config);
    private volatile Standing log = Standing.EMPTY;

    @AfterEach
    void stop() {
        threads.shutdownNow();
        sessions.close();
    }

    @Test
    void aPromotionIsSeenByTheNextCheck() throws Exception {
        try (PostgresCluster cluster = new PostgresCluster()) {
            HistoryChecks checks = follow(cluster.primary(), cluster.standby());
            assertThat(check(checks)).isNull();

            cluster.primary().stop("immediate");
            cluster.standby().promote();

            assertThat(check(checks).past(HEAD - 2)).isEqualTo(HEAD + 1);
        }
    }

    private static ReusedPositions check(HistoryChecks checks) throws Exception {
        CompletableFuture<ReusedPositions> answer = new CompletableFuture<>();
        checks.add(answer::complete);
        return answer.get(2, TimeUnit.MINUTES);
    }

    private HistoryChecks follow(PostgresServer... all) throws InterruptedException {
        List<ServerUrl> listed = Stream.of(all)
                .map(server -> Urls.parse("primary", server.url("postgres"), config))
                .toList();
        SourceDef source = PostgresSourceOptions.define(1, "s", listed, "p");
        Servers servers = new Servers(
                source,
                sessions,
                Slot.of(source, config),
                LeaderMark.of(source, config, () -> true),
                Hold.of(source, config),
                () -> log,
                _ -> {});
        for (Lookout lookout : servers.lookouts()) {
            var _ = threads.submit(() -> {
                lookout.watch();
                return null;
            });
        }
        Survey survey = servers.ask(Duration.ZERO);
        while (survey.answering().size() < all.length) {
            survey = servers.ask(Duration.ofSeconds(1));
        }
        Sighting primary = survey.primary();
        Provenance origin =
                new Provenance(primary.timeline(), 0, 0, new byte[0], null).readFrom(primary.startedAt(), 0);
        log = new Standing(HEAD, HEAD, origin.toOrigin(), null, Map.of(), null, null, null);
        HistoryChecks checks = new HistoryChecks(servers, () -> log);
        var _ = threads.submit(() -> {
            checks.serve();
            return null;
        });
        return checks;
    }
}
