package io.freshet.postgres.feed;

import io.freshet.connect.api.Confidential;
import io.freshet.connect.api.SourceStatus;
import io.freshet.connect.api.Standing;
import io.freshet.connect.capture.log.Command;
import io.freshet.connect.capture.log.Feeder;
import io.freshet.connect.capture.log.Intake;
import io.freshet.controller.client.ControllerClient;
import io.freshet.core.Check;
import io.freshet.plan.Catalog;
import io.freshet.plan.SourceDef;
import io.freshet.postgres.decode.Outbox;
import io.freshet.postgres.decode.Streaming;
import io.freshet.postgres.server.Hold;
import io.freshet.postgres.server.LeaderMark;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds a source's log from its servers for one leadership, trying again whatever goes wrong. */
public final class PostgresFeeder implements Feeder {
    private static final Logger LOG = LoggerFactory.getLogger(PostgresFeeder.class);
    private static final Duration REPORT_PERIOD = Duration.ofMillis(100);
    private static final Duration SURVEY_PATIENCE = Duration.ofMillis(700);
    /** After a stall, for the sake of a server that is only far away. */
    private static final Duration LONG_SURVEY_PATIENCE = Duration.ofSeconds(4);

    private static final Duration BETWEEN_TRIES = Duration.ofMillis(10);
    private static final Duration FIRST_RETRY = Duration.ofMillis(25);
    private static final Duration RETRY = Duration.ofMillis(200);
    private static final Duration LONGEST_RETRY = Duration.ofSeconds(2);
    /** A snapshot is heavy on the server, so one that fails is not repeated at once. */
    private static final Duration LONGEST_SNAPSHOT_RETRY = Duration.ofMinutes(1);

    private static final String DISKS_FULL =
            "the capture nodes' disks are nearly full. Free some space on their machines, and it goes on by itself";

    private interface Task {
        void run() throws InterruptedException;
    }

    /** The server that is being followed, and the sessions with it. */
    private record Try(SourceDef.Server server, Sessions sessions) {}

    private final Env env;
    private final Intake intake;
    private final Workbench bench;
    private final Sessions watching;
    private final SourceMeters meters;
    private final Timer reporter;
    private final Relapses relapses = new Relapses();
    private final List<Thread> threads = new ArrayList<>();
    private volatile Progress progress = Progress.STARTING;
    private volatile List<String> leftOut = List.of();
    private volatile @Nullable Try current;
    private volatile boolean hasDiskRoom = true;
    private long followedAtNanos = System.nanoTime();
    private boolean checkedAge;

    // The loop's own.
    private List<String> failures = List.of();
    private long failuresVersion = -1;

    /**
     * Starts.
     *
     * @param cluster the node's own configuration, which unlike the loop's knows the cluster's history
     * @param shortage says, on any thread, why the node has no room for more rows, or gives null
     */
    public PostgresFeeder(
            Env env,
            ClusterConfig cluster,
            SourceDef source,
            Intake intake,
            ControllerClient controller,
            Supplier<@Nullable String> shortage) {
        this.env = env;
        this.intake = intake;
        Slot slot = Slot.of(source, cluster);
        LogWriter log = new LogWriter(env, intake);
        LeaderMark mark = LeaderMark.of(source, cluster, log::confirmLead);
        this.watching = new Sessions(env.config(), mark);
        Servers servers =
                new Servers(source, watching, slot, mark, Hold.of(source, cluster), log::standing, this::onLost);
        Hastener hastener = new Hastener(watching, servers);
        this.bench = new Workbench(
                env,
                source,
                slot,
                mark,
                log,
                new Outbox(),
                new Streaming(),
                servers,
                hastener,
                new CatalogSync(source, controller),
                () -> hasDiskRoom ? shortage.get() : DISKS_FULL,
                this::onProgress,
                latest -> leftOut = latest);
        this.meters = new SourceMeters(env.metrics(), source.name());
        this.reporter = env.every(REPORT_PERIOD, this::report);
        servers.lookouts().forEach(lookout -> start("lookout", lookout::watch));
        start("spares", () -> new SpareSlots(watching, bench).keep(this::streamingFrom, log::standing));
        start("restart", () -> new RestartPoint(watching, servers).keepNear(() -> streamingFrom() != null));
        start("feed", this::feed);
    }

    @Override
    public void want(long ticket, long position) {
        bench.outbox().want(ticket, position);
    }

    @Override
    public void stop() {
        bench.log().stop();
        reporter.cancel();
        meters.close();
        threads.forEach(Thread::interrupt);
        watching.close();
        Try last = current;
        if (last != null) {
            last.sessions().close();
        }
    }

    private void start(String job, Task task) {
        String name = env.self().name() + "/" + bench.source().name() + "-" + job;
        threads.add(Thread.ofPlatform().daemon().name(name).start(() -> {
            try {
                task.run();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            } catch (RuntimeException e) {
                bench.log().post(_ -> {
                    throw e;
                });
            }
        }));
    }

    private void feed() throws InterruptedException {
        for (Duration pause = FIRST_RETRY; ; ) {
            Stall stall;
            try {
                LOG.info(
                        "Looking at source {} afresh, because {}",
                        bench.source().name(),
                        Confidential.shown(follow(pause.compareTo(RETRY) >= 0)));
                Thread.sleep(BETWEEN_TRIES);
                continue;
            } catch (RuntimeException e) {
                // One source's odd server must not stop a node that hosts them all. The log's own checks are on the
                // loop.
                LOG.error("Following source {} failed", bench.source().name(), e);
                stall = Stall.stopped("capture failed (" + Confidential.mark(e) + ")");
            } catch (Stall e) {
                stall = e;
            } catch (SQLException e) {
                relapses.onFailure(e);
                stall = Stall.waiting("reading "
                        + Confidential.mark(Check.notNull(current, "the try").server()) + " failed ("
                        + Confidential.mark(Sessions.describe(e)) + ")");
            }
            boolean copied = progress.state() == SourceStatus.State.SNAPSHOTTING && progress.copier() != null;
            boolean relapsed = relapses.isOnProbation(bench.log().standing().head());
            pause = progress.state() == SourceStatus.State.STREAMING && !relapsed ? FIRST_RETRY : pause;
            if (!Objects.equals(stall.getMessage(), progress.activity())) {
                LOG.warn(
                        "Source {} can't go on: {}",
                        bench.source().name(),
                        Confidential.shown(String.valueOf(stall.getMessage())));
            }
            if (stall.isForGood()) {
                bench.log().append(new Command.Stop(String.valueOf(stall.getMessage())));
                bench.log().flush();
            }
            progress = Progress.stalled(stall);
            bench.log().append(new Command.Discard());
            Thread.sleep(copied && stall.needsOperator() ? LONGEST_SNAPSHOT_RETRY : pause);
            pause = Collections.min(List.of(
                    pause.multipliedBy(2),
                    copied ? LONGEST_SNAPSHOT_RETRY : stall.needsOperator() || relapsed ? LONGEST_RETRY : RETRY));
        }
    }

    private String follow(boolean hasStalled) throws SQLException, Stall, InterruptedException {
        bench.log().append(new Command.Discard());
        Standing log = bench.log().flush();
        // Old folders may come with a slot that can continue them, and would then catch up with the evidence.
        if (!checkedAge && log.origin() != null && bench.catalog().isAheadOf(log)) {
            bench.log().append(new Command.Invalidate(CatalogSync.FORGOTTEN));
            log = bench.log().flush();
        }
        checkedAge = true;
        relapses.onTry(log.head());
        if (relapses.isSlotBroken() && log.origin() != null && log.invalid() == null) {
            bench.log().append(new Command.Invalidate("the server can't decode what its slot holds"));
            log = bench.log().flush();
        }
        long patience = env.config().get(ClusterSetting.POSTGRES_SLOT_PATIENCE).toNanos();
        Survey.Choice choice = bench.servers()
                .ask(hasStalled ? LONG_SURVEY_PATIENCE : SURVEY_PATIENCE)
                .choose(log, System.nanoTime() - followedAtNanos < patience);
        try (Sessions sessions = bench.newSessions()) {
            current = new Try(choice.from().server(), sessions);
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            return new Follower(bench, sessions, choice.from().server()).run(choice.snapshotReason(), this::report);
        } finally {
            followedAtNanos = progress.state() == SourceStatus.State.STREAMING ? System.nanoTime() : followedAtNanos;
        }
    }

    private void onProgress(Progress latest) {
        if (latest.state() != SourceStatus.State.STREAMING
                || !relapses.isOnProbation(bench.log().standing().head())) {
            progress = latest;
        }
    }

    private SourceDef.@Nullable Server streamingFrom() {
        Progress now = progress;
        return now.state() == SourceStatus.State.STREAMING ? now.server() : null;
    }

    private void onLost(SourceDef.Server server) {
        Try last = current;
        if (last != null && last.server().equals(server)) {
            last.sessions().close();
        }
    }

    private void report() {
        hasDiskRoom = intake.hasDiskRoom();
        Catalog catalog = bench.catalog().latest();
        if (catalog.version() != failuresVersion) {
            failuresVersion = catalog.version();
            failures = CatalogSync.failures(catalog, bench.source());
        }
        SourceStatus status = progress.toStatus(
                bench.servers().within(LONGEST_RETRY),
                bench.servers().latest(),
                Stream.concat(leftOut.stream(), failures.stream()).toList());
        meters.show(status, intake.standing().head());
        intake.report(status);
    }
}
