package io.freshet.worker;

import io.freshet.consensus.client.LeaderLink;
import io.freshet.controller.placement.RangeReport.Phase;
import io.freshet.controller.placement.Run;
import io.freshet.controller.protocol.Schedule;
import io.freshet.controller.protocol.Watch;
import io.freshet.controller.protocol.Work;
import io.freshet.core.Moment;
import io.freshet.plan.ViewDef;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.Role;
import io.freshet.store.ViewRef;
import io.freshet.store.publish.Publisher;
import io.freshet.store.publish.PublisherStatus;
import io.freshet.store.publish.RangeOutput;
import io.freshet.store.rows.RowDigest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What range 0 does for the whole run: it follows the schedule, sets the pace, and publishes every range's output. */
final class Lead {
    private static final Logger LOG = LoggerFactory.getLogger(Lead.class);

    /** How many steps may be read and computed ahead of the slowest range. */
    private static final int WINDOW = 8;
    /** The same for a run whose steps are slow. Any more would only queue. */
    private static final int SLOW_WINDOW = 2;
    /** A run that has no more steps than this left to do is level with the schedule. */
    private static final int LEVEL = 4;
    /** How long a standby leaves a moment to the holder. It must outlast a step and the stores' next report of it. */
    private static final Duration REST = Duration.ofMillis(300);

    private record Pending(Moment moment, boolean awaited, long arrivedNanos) {}

    private final Env env;
    private final Moment start;
    private final Publisher publisher;
    private final LeaderLink<Schedule.Follow, Schedule.Event> schedule;
    private final Runnable onProgress;
    private final ArrayDeque<Pending> backlog = new ArrayDeque<>();
    private final RunPace pace;
    private final StepLength length;
    private final Overrun overrun = new Overrun();
    private final Set<Long> dropped = new TreeSet<>();
    /** How many steps each slice of the run has yet to deliver, of those released. The fill is the first. */
    private final int[] owed;

    private Moment scheduled;
    private long scheduledNanos;
    private int filledBranches;
    private Phase phase = Phase.FILLING;
    private boolean outOfLog;
    private long rank;
    private boolean alarmIsSet;

    Lead(Env env, Run run, List<ViewDef> views, int branches, Runnable onProgress) {
        this.env = env;
        this.onProgress = onProgress;
        this.pace = new RunPace(env);
        this.length = new StepLength(env.config().get(ClusterSetting.MOMENTS_INTERVAL));
        this.scheduled = run.start();
        this.scheduledNanos = env.nanoTime();
        this.owed = IntStream.range(0, branches).map(_ -> 1).toArray();
        this.publisher =
                new Publisher(env, run.id(), views.stream().map(ViewRef::of).toList(), owed.length, onProgress);
        this.start = run.start();

        this.schedule = new LeaderLink<>(env, env.config().names(Role.CONTROLLER), Schedule.PROTOCOL, new Follower());
    }

    /** The run goes on from a checkpoint at which its views had these digests. */
    void resume(Map<Long, RowDigest> digests) {
        publisher.resume(digests);
    }

    /** Gives the views' digests once every range has delivered the step to this moment. */
    void whenComputed(Moment moment, Consumer<Map<Long, RowDigest>> callback) {
        publisher.whenComputed(moment.seq(), callback);
    }

    /** The steps that the ranges may now start on. */
    List<Moment> release() {
        if (backlog.isEmpty() || !publisher.hasRoom()) {
            return List.of();
        }
        List<Moment> released = new ArrayList<>();
        boolean standsBy =
                rank == 0 && phase == Phase.READY && publisher.status().leased() == 0;
        boolean paced = phase == Phase.READY && pace.isSlow() && publisher.leapLimit(0) == Long.MAX_VALUE;
        for (int room = (paced || length.isLong() ? SLOW_WINDOW : WINDOW) - mostOwed();
                room > 0 && !backlog.isEmpty();
                room--) {
            if (standsBy && !publisher.hasDesertedViews() && rests()) {
                break;
            }
            if (paced && backlog.stream().noneMatch(Pending::awaited) && waits(pace.left())) {
                break;
            }
            pace.stepped();
            released.add(standsBy ? leapOverPublished() : nextStep());
        }
        if (owed[0] == 0) {
            length.begin(env.nanoTime());
        }
        if (phase == Phase.CATCHING_UP && length.isLong() && !released.isEmpty() && hasReleasedAllItMay()) {
            phase = Phase.READY;
        }
        for (int branch = 0; branch < owed.length; branch++) {
            owed[branch] += released.size();
        }
        return released;
    }

    /**
     * A run with long steps is never level with the schedule, nor with a holder. It is as close as it can get once the steps
     * in hand reach the last moment, or the last that it may leap to.
     */
    private boolean hasReleasedAllItMay() {
        PublisherStatus status = publisher.status();
        return status.storeVersion() > start.seq()
                && status.rebuildReason() == null
                && !nextIsWithin(publisher.leapLimit(0));
    }

    /** Whether the oldest moment is still the holder's to publish. If so, the run wakes when it no longer is. */
    private boolean rests() {
        return waits(REST.minusNanos(env.nanoTime() - backlog.getFirst().arrivedNanos()));
    }

    private boolean waits(Duration left) {
        if (left.isPositive() && !alarmIsSet) {
            alarmIsSet = true;
            env.schedule(left, () -> {
                alarmIsSet = false;
                onProgress.run();
            });
        }
        return left.isPositive();
    }

    /** Nobody will ask a standby for versions that the stores have, so one step does for all of them. */
    private Moment leapOverPublished() {
        long published = publisher.leapLimit(0);
        Pending end = backlog.remove();
        for (int taken = 1; taken < length.leap() && nextIsWithin(published); taken++) {
            end = backlog.remove();
        }
        return end.moment();
    }

    private boolean nextIsWithin(long seq) {
        return !backlog.isEmpty() && backlog.getFirst().moment().seq() <= seq;
    }

    /** Short of the last, leaps end on multiples of their length, so that two runs that both leap mostly stop at the same moments. */
    private Moment nextStep() {
        Pending end = backlog.remove();
        int leap = length.leap();
        long bound = backlog.size() < leap
                ? Long.MAX_VALUE
                : Math.ceilDiv(end.moment().seq(), leap) * leap;
        long limit = backlog.isEmpty() ? 0 : Math.min(publisher.leapLimit(0), bound);
        while (!end.awaited() && nextIsWithin(limit)) {
            end = backlog.remove();
        }
        return end.moment();
    }

    void deliver(int branch, RangeOutput piece) {
        for (long view : piece.evicted()) {
            if (dropped.add(view)) {
                LOG.warn(
                        "View {} leaves its group. Unless it was dropped, it took too long in one step, or a join of its gave too many rows (worker.join_rows)",
                        view);
                publisher.drop(view);
            }
        }
        publisher.offer(branch, piece);
        if (piece.last()) {
            owed[branch]--;
            if (branch == 0) {
                if (phase == Phase.FILLING) {
                    length.begin(env.nanoTime());
                } else {
                    length.end(env.nanoTime());
                }
                long unreadMicros = (env.nanoTime() - scheduledNanos) / 1000;
                overrun.stepFinished(
                        env.nanoTime(),
                        unreadMicros + scheduled.tickMicros() - piece.moment().tickMicros());
            }
            if (piece.moment().seq() == start.seq() && ++filledBranches == owed.length) {
                phase = Phase.CATCHING_UP;
            }
        }
    }

    void onInputTaken() {
        overrun.inputTaken(env.nanoTime());
    }

    void observeSteps(Duration usual) {
        pace.observe(usual);
    }

    void setStanding(Work.Standing standing) {
        standing.dropped().stream().filter(dropped::add).forEach(publisher::drop);
        if (standing.rank() != rank) {
            rank = standing.rank();
            if (rank > 0) {
                publisher.prefer(rank);
            } else {
                publisher.standBy();
            }
            onProgress.run();
        }
    }

    Phase phase() {
        if (phase == Phase.CATCHING_UP
                && pending() <= LEVEL
                && publisher.status().caughtUp()) {
            phase = Phase.READY;
        }
        return phase;
    }

    /** How many of the scheduled steps some range has yet to deliver. */
    private int pending() {
        return backlog.size() + mostOwed();
    }

    /** The views that it no longer publishes. */
    List<Long> dropped() {
        dropped.addAll(publisher.evicted());
        return List.copyOf(dropped);
    }

    /** Whether readers wait for its output, rather than for another run's. */
    boolean isUrgent() {
        return rank > 0 || publisher.status().leased() > 0 || (phase != Phase.FILLING && publisher.hasDesertedViews());
    }

    boolean holdsLeases() {
        return publisher.status().holdsAllLeases();
    }

    /** Why the run is behind, given the replicas that its gate is stalled on, if any. */
    @Nullable
    String waitingFor(@Nullable String replicas) {
        if (replicas != null || phase != Phase.READY) {
            overrun.excuse();
        }
        if (replicas != null) {
            return replicas;
        }
        if (overrun.holds(env.nanoTime())) {
            return Watch.OVERRUN;
        }
        return publisher.hasRoom() ? null : "the view stores, which are behind or out of reach";
    }

    /** Why the run can never publish again, if so. */
    @Nullable
    String rebuildReason() {
        return outOfLog
                ? "it fell behind the kept log of moments"
                : publisher.status().rebuildReason();
    }

    boolean isTooBig() {
        return publisher.isTooBig();
    }

    void close() {
        schedule.close();
        publisher.close();
    }

    private int mostOwed() {
        int most = 0;
        for (int steps : owed) {
            most = Math.max(most, steps);
        }
        return most;
    }

    private final class Follower implements LeaderLink.Listener<Schedule.Event> {
        @Override
        public void onConnected(String leader) {
            schedule.send(new Schedule.Follow(scheduled));
        }

        @Override
        public void onMessage(Schedule.Event event) {
            switch (event) {
                case Schedule.Moments next -> {
                    long now = env.nanoTime();
                    next.entries().forEach(entry -> backlog.add(new Pending(entry.moment(), entry.awaited(), now)));
                    scheduled = backlog.getLast().moment();
                    scheduledNanos = env.nanoTime();
                    onProgress.run();
                }
                case Schedule.NotKept _ -> outOfLog = true;
            }
        }
    }
}
