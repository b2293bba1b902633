package io.freshet.postgres.feed;

import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Connection;
import io.freshet.connect.api.Connector;
import io.freshet.connect.api.Description;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.ProbeReadings;
import io.freshet.connect.api.ReusedPositions;
import io.freshet.connect.api.SourceStatus;
import io.freshet.connect.api.Standing;
import io.freshet.postgres.decode.BlockFile;
import io.freshet.postgres.decode.Outbox;
import io.freshet.postgres.decode.Streaming;
import io.freshet.postgres.probe.PrimaryReadings;
import io.freshet.postgres.server.Hold;
import io.freshet.postgres.server.LeaderMark;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.disk.Disk;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Watches a source's servers and keeps their slots, for one leadership. */
public final class PostgresLink implements Connector.Link {
    private static final Duration LATELY = Duration.ofSeconds(2);
    private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(5);

    /** Where an earlier release kept transactions that had not ended. */
    private static final String EARLIER_SPOOLS = "spool";

    private interface Task {
        void run() throws InterruptedException;
    }

    private final Workbench bench;
    private final Sessions watching;
    private final HistoryChecks checks;
    private final List<Thread> threads = new ArrayList<>();

    /** One thread serves all connections, so each has let go of the outbox before the next begins. */
    private final ExecutorService feeding;

    /**
     * Starts to watch.
     *
     * @param cluster the node's own configuration
     * @param last the link of the source's earlier definition, which this one closes
     */
    public PostgresLink(
            Env env, ClusterConfig cluster, SourceDef source, Connector.Host host, @Nullable PostgresLink last) {
        Slot slot = Slot.of(source, cluster);
        LeaderMark mark = LeaderMark.of(source, cluster, () -> confirmLead(host));
        Activity activity = new Activity();
        this.watching = new Sessions(env.config(), mark);
        Servers servers =
                new Servers(source, watching, slot, mark, Hold.of(source, cluster), host::log, activity::onLost);
        if (last != null) {
            servers.inherit(last.bench.servers());
            last.close();
        }
        this.bench = new Workbench(
                env,
                source,
                slot,
                mark,
                host,
                new Outbox(),
                new Streaming(),
                servers,
                new WalHeartbeat(watching, servers),
                new Waymarks(source.name(), watching, servers),
                activity);
        this.checks = new HistoryChecks(servers, host::log);
        this.feeding = Executors.newSingleThreadExecutor(threadFor("feed").factory());
        feeding.execute(() -> deleteLeftovers(env.disk()));
        servers.lookouts().forEach(lookout -> start("lookout", lookout::watch));
        start("checks", checks::serve);
        start("spares", () -> new SpareSlots(watching, bench).keep(activity::streamingFrom, host::log));
        start("waymarks", () -> bench.waymarks().keep(activity::streamingFrom, host::log));
        start("restart", () -> new RestartPoint(watching, servers).keepNear(() -> activity.streaming));
    }

    @Override
    public Connection connect(Standing log, Consumer<Observation> observer) {
        return new PostgresConnection(bench, feeding, log, observer);
    }

    @Override
    public Optional<Description> describe(Origin origin) {
        return Optional.ofNullable(origin.tables()).map(TableMapping::decode);
    }

    @Override
    public ProbeReadings probe(long ticket, byte[] encoded) {
        PrimaryReadings readings = new PrimaryReadings(encoded);
        bench.outbox().want(ticket, readings.second());
        return readings;
    }

    @Override
    public void checkHistory(Consumer<@Nullable ReusedPositions> answer) {
        checks.add(answer);
    }

    @Override
    public void checkAwaited(Consumer<Boolean> answer) {
        ServerUrl server = bench.activity().streamingFrom();
        if (server == null) {
            answer.accept(false);
            return;
        }
        threadFor("awaited").start(() -> {
            try (Session _ = watching.open(server, LOGIN_TIMEOUT)) {
                answer.accept(false);
            } catch (SQLException e) {
                answer.accept(watching.isShuttingDown(server, e));
            }
        });
    }

    @Override
    public SourceStatus.Servers servers() {
        Survey survey = bench.servers().within(LATELY);
        Sighting primary = survey.primary();
        List<Sighting> latest = bench.servers().latest();
        Activity.Reading reading = bench.activity().reading;
        ServerUrl server = reading == null ? null : reading.server();
        return new SourceStatus.Servers(
                primary == null
                        ? null
                        : new SourceStatus.Primary(
                                primary.server(),
                                primary.timeline().toId(),
                                primary.position(),
                                primary.hasHold(),
                                survey.answering().contains(primary)),
                server == null ? null : server.toString(),
                latest.stream()
                        .filter(seen -> seen.server().equals(server))
                        .mapToLong(Sighting::position)
                        .max()
                        .orElse(0),
                latest.stream()
                        .map(Sighting::slot)
                        .filter(Objects::nonNull)
                        .mapToLong(Slot.State::keptBytes)
                        .max()
                        .orElse(0),
                bench.activity().leftOut,
                Stream.concat(
                                Stream.ofNullable(survey.lackOfPrimary()),
                                bench.servers().lookouts().stream().map(Lookout::heldBack))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null));
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        watching.close();
        feeding.shutdown();
    }

    /** No answer within a second counts as no. */
    private static boolean confirmLead(Connector.Host host) throws InterruptedException {
        CountDownLatch confirmed = new CountDownLatch(1);
        host.whenLeadConfirmed(confirmed::countDown);
        return confirmed.await(1, TimeUnit.SECONDS);
    }

    private static void deleteLeftovers(Disk disk) {
        for (String folder : List.of(BlockFile.FOLDER, EARLIER_SPOOLS)) {
            disk.list(folder).forEach(left -> disk.delete(folder + "/" + left));
        }
    }

    private Thread.Builder threadFor(String job) {
        return Thread.ofPlatform()
                .daemon()
                .name(bench.env().self().name() + "/" + bench.source().name() + "-" + job);
    }

    private void start(String job, Task task) {
        threads.add(threadFor(job).start(() -> {
            try {
                task.run();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            } catch (RuntimeException e) {
                bench.env().execute(() -> {
                    if (!feeding.isShutdown()) {
                        throw e;
                    }
                });
            }
        }));
    }
}
