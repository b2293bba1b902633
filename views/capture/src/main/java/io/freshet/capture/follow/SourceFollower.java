package io.freshet.capture.follow;

import io.freshet.capture.log.Command;
import io.freshet.capture.log.Feeder;
import io.freshet.capture.log.Intake;
import io.freshet.capture.log.Revision;
import io.freshet.catalog.Catalog;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Confidential;
import io.freshet.connect.api.Connector;
import io.freshet.connect.api.Likeness;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.ProbeReadings;
import io.freshet.connect.api.ReusedPositions;
import io.freshet.connect.api.SourceStatus;
import io.freshet.connect.api.Stall;
import io.freshet.connect.api.Standing;
import io.freshet.controller.client.ControllerClient;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds a source's log from its upstream for one leadership, trying again whatever goes wrong. */
public final class SourceFollower implements Feeder {
    private static final Logger LOG = LoggerFactory.getLogger(SourceFollower.class);
    private static final Duration REPORT_PERIOD = Duration.ofMillis(100);
    private static final Duration BETWEEN_TRIES = Duration.ofMillis(10);
    private static final Duration FIRST_RETRY = Duration.ofMillis(25);
    private static final Duration RETRY = Duration.ofMillis(200);
    private static final Duration LONGEST_RETRY = Duration.ofSeconds(2);
    private static final String DISKS_FULL =
            "the capture nodes' disks are nearly full. Free some space on their machines, and it goes on by itself";

    private final Env env;
    private final SourceDef source;
    private final Intake intake;
    private final CatalogSync catalog;
    private final Supplier<@Nullable String> shortage;
    private final Connector connector;
    private final Connector.Link link;
    private final SourceMeters meters;
    private final Timer reporter;
    private final Relapses relapses;
    private volatile Standing standing;
    private Progress progress = Progress.starting();
    private Duration pause = FIRST_RETRY;
    private Try current;
    private boolean checkedAge;

    /**
     * Whether the log has part of an earlier leader's transaction. That stays until a server is reached, since one that is shutting
     * down can send the rest only to that leader.
     */
    private boolean hasLeftovers;

    /**
     * Starts.
     *
     * @param shortage says why the node has no room for more rows, or gives null
     */
    public SourceFollower(
            Env env,
            SourceDef source,
            Intake intake,
            Connector connector,
            ControllerClient controller,
            FrozenViews stores,
            Supplier<@Nullable String> shortage) {
        this(env, source, intake, connector, new CatalogSync(env, source, controller, stores), shortage, null);
    }

    private SourceFollower(
            Env env,
            SourceDef source,
            Intake intake,
            Connector connector,
            CatalogSync catalog,
            Supplier<@Nullable String> shortage,
            Connector.@Nullable Link last) {
        this.env = env;
        this.connector = connector;
        this.source = source;
        this.intake = intake;
        this.catalog = catalog;
        this.shortage = shortage;
        this.standing = intake.standing();
        this.relapses = new Relapses(env);
        this.link = last == null
                ? connector.link(env, source, new Host())
                : connector.relink(last, env, source, new Host());
        this.meters = new SourceMeters(env.metrics(), source, connector.hasSlots());
        this.reporter = env.every(REPORT_PERIOD, this::report);
        this.hasLeftovers = intake.isInTransaction();
        this.current = newTry();
        begin();
    }

    @Override
    public ProbeReadings probe(long ticket, byte[] readings) {
        return link.probe(ticket, readings);
    }

    @Override
    public void checkHistory(Consumer<@Nullable ReusedPositions> answer) {
        link.checkHistory(reused -> env.execute(() -> answer.accept(reused)));
    }

    @Override
    public void checkAwaited(Consumer<Boolean> answer) {
        link.checkAwaited(awaited -> env.execute(() -> answer.accept(awaited)));
    }

    @Override
    public Feeder redefine(SourceDef latest) {
        stopFeeding();
        return new SourceFollower(env, latest, intake, connector, catalog.of(latest), shortage, link);
    }

    @Override
    public void stop() {
        stopFeeding();
        link.close();
    }

    private void stopFeeding() {
        current.close();
        reporter.cancel();
        meters.close();
    }

    private Try newTry() {
        return new Try(env, source, intake, catalog, new Try.Owner() {
            @Override
            public void onApplied() {
                standing = intake.standing();
            }

            @Override
            public @Nullable String shortage() {
                return intake.hasDiskRoom() ? shortage.get() : DISKS_FULL;
            }

            @Override
            public void show(Progress latest) {
                if (latest.state() != SourceStatus.State.STREAMING || !relapses.isOnProbation(standing.head())) {
                    progress = latest;
                }
            }

            @Override
            public void beforeVerdicts() {
                report();
            }

            @Override
            public void onOpened(Runnable next) {
                if (hasLeftovers) {
                    hasLeftovers = false;
                    discard();
                }
                current.whenApplied(next);
            }

            @Override
            public void onEnded(Stall stall) {
                recover(stall);
            }
        });
    }

    private void begin() {
        discard();
        current.whenApplied(() -> {
            standing = intake.standing();
            Origin origin = standing.origin();
            if (checkedAge || origin == null) {
                connect();
                return;
            }
            // Old folders may come with a stream that can continue them, and would then catch up with the evidence.
            current.await(catalog.confirm(), _ -> {
                if (catalog.isAheadOf(standing, link)) {
                    current.append(new Command.Invalidate(CatalogSync.FORGOTTEN));
                }
                connect();
            });
        });
    }

    private void discard() {
        if (!hasLeftovers) {
            current.append(new Command.Discard());
        }
    }

    private void connect() {
        checkedAge = true;
        relapses.onTry(standing.head());
        if (relapses.isUnreadable() && standing.origin() != null && standing.invalid() == null) {
            current.append(new Command.Invalidate("the server can't decode what it keeps for the source"));
        }
        current.whenApplied(() -> new Opening(current, link));
    }

    private void recover(Stall stall) {
        current = newTry();
        hasLeftovers &= stall.kind() == Stall.Kind.WAITING;
        if (stall.kind() == Stall.Kind.INVALID) {
            current.append(new Command.Invalidate(stall.reason()));
        } else if (stall.kind() == Stall.Kind.STOPPED_FOR_GOOD && hasShownNothing()) {
            current.append(new Command.Abandon());
        } else if (stall.kind() != Stall.Kind.MOVING_ON) {
            if (stall.kind() == Stall.Kind.STOPPED_FOR_GOOD) {
                current.append(new Command.Stop(stall.reason()));
            } else {
                discard();
            }
            current.whenApplied(() -> rest(stall));
            return;
        }
        LOG.info("Looking at source {} afresh, because {}", source.name(), Confidential.shown(stall.reason()));
        current.after(BETWEEN_TRIES, this::begin);
    }

    private boolean hasShownNothing() {
        return standing.origin() != null
                && (intake.snapshot() == Revision.Snapshot.FIRST || intake.snapshot() == Revision.Snapshot.ASKED);
    }

    private void rest(Stall stall) {
        relapses.onFailure(stall.kind());
        boolean relapsed = relapses.isOnProbation(standing.head());
        pause = progress.state() == SourceStatus.State.STREAMING && !relapsed ? FIRST_RETRY : pause;
        if (!stall.reason().equals(progress.activity())) {
            LOG.warn("Source {} can't go on: {}", source.name(), Confidential.shown(stall.reason()));
        }
        progress = Progress.stalled(stall);
        current.after(pause, this::begin);
        pause = Collections.min(
                List.of(pause.multipliedBy(2), stall.needsOperator() || relapsed ? LONGEST_RETRY : RETRY));
    }

    private void report() {
        SourceStatus status =
                progress.toStatus(link.servers(), catalog.failures()).orTroubledBy(link.heldBack());
        meters.show(status, standing.head());
        intake.report(status);
    }

    private final class Host implements Connector.Host {
        @Override
        public Standing log() {
            return standing;
        }

        @Override
        public Catalog catalog() {
            return catalog.latest();
        }

        @Override
        public OptionalLong tickMicros() {
            return catalog.tickMicros();
        }

        @Override
        public CompletableFuture<Catalog> confirmSource() {
            return catalog.confirm();
        }

        @Override
        public CompletableFuture<Set<Likeness>> compare(byte[] edits) {
            CompletableFuture<Set<Likeness>> found = new CompletableFuture<>();
            env.execute(() ->
                    current.guarded(() -> found.complete(intake.compare(edits))).run());
            return found;
        }

        @Override
        public void whenLeadConfirmed(Runnable task) {
            env.execute(() -> current.guarded(() -> intake.whenConfirmed(task)).run());
        }
    }
}
