package io.freshet.worker;

import io.freshet.consensus.client.LeaderLink;
import io.freshet.controller.protocol.Schedule;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Role;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.function.Consumer;

/** The moments of the schedule that a run has heard of, and has yet to step to. */
final class Timetable {
    /** @param awaited whether a reader was given it */
    record Pending(Moment moment, boolean awaited, long arrivedNanos) {}

    private final Env env;
    private final ReplayHorizon horizon;
    private final Runnable onNews;
    private final LeaderLink<Schedule.Follow, Schedule.Event> schedule;
    private final ArrayDeque<Pending> backlog = new ArrayDeque<>();
    private Moment end;
    private long endNanos;
    private boolean isOutOfLog;
    private Schedule.StillAwaited stillAwaited = new Schedule.StillAwaited(0, new long[0]);

    Timetable(Env env, Moment start, ReplayHorizon horizon, Runnable onNews) {
        this.env = env;
        this.horizon = horizon;
        this.onNews = onNews;
        this.end = start;
        this.endNanos = env.nanoTime();
        this.schedule = new LeaderLink<>(env, env.config().names(Role.CONTROLLER), Schedule.PROTOCOL, new Follower());
    }

    int size() {
        return backlog.size();
    }

    Pending oldest() {
        return backlog.getFirst();
    }

    /** The end of the schedule, as far as it has heard. */
    Moment end() {
        return end;
    }

    /** How far a moment is behind the schedule, which has gone on since it was last heard. */
    long microsBehind(Moment moment) {
        return (env.nanoTime() - endNanos) / 1000 + end.tickMicros() - moment.tickMicros();
    }

    /** Whether the controller no longer has the moments that come next. */
    boolean isOutOfLog() {
        return isOutOfLog;
    }

    boolean hasAwaited() {
        return backlog.stream().anyMatch(this::isAwaited);
    }

    /** Whether a reader was given the moment, and may still have it. */
    boolean isAwaited(Pending pending) {
        return pending.awaited() && !stillAwaited.excludes(pending.moment().seq());
    }

    boolean nextIsWithin(long seq) {
        return !backlog.isEmpty() && oldest().moment().seq() <= seq;
    }

    /** The time from the oldest moment to the last, or to this tick if that is sooner. */
    long spanMicros(long tick) {
        return Math.min(tick, end.tickMicros()) - oldest().moment().tickMicros();
    }

    /** The first moment of this time or later. */
    Optional<Moment> firstFrom(long nowMicros) {
        return backlog.stream()
                .map(Pending::moment)
                .filter(moment -> moment.nowMicros() >= nowMicros)
                .findFirst();
    }

    /**
     * Takes the next moment, and with it as many as are within the limit and before the tick. It doesn't pass a frontier that a reader
     * awaits, unless the stores already have.
     *
     * @return the last of them
     */
    Moment take(Frontier from, long limit, long endTick, long published, Consumer<Pending> onTaken) {
        Pending last = backlog.remove();
        onTaken.accept(last);
        boolean isAwaited = false;
        while (nextIsWithin(limit) && oldest().moment().tickMicros() < endTick) {
            Frontier reached = last.moment().frontier();
            isAwaited |= isAwaited(last) && last.moment().seq() > published && !reached.equals(from);
            if (isAwaited && !reached.equals(oldest().moment().frontier())) {
                break;
            }
            last = backlog.remove();
            onTaken.accept(last);
        }
        return last.moment();
    }

    void close() {
        schedule.close();
    }

    private final class Follower implements LeaderLink.Listener<Schedule.Event> {
        @Override
        public void onConnected(String leader) {
            schedule.send(new Schedule.Follow(end));
        }

        @Override
        public void onMessage(Schedule.Event event) {
            switch (event) {
                case Schedule.Moments next -> {
                    endNanos = env.nanoTime();
                    for (Schedule.Entry entry : next.entries()) {
                        backlog.add(new Pending(entry.moment(), entry.awaited(), endNanos));
                        horizon.scheduled(entry.moment());
                    }
                    end = backlog.getLast().moment();
                    onNews.run();
                }
                case Schedule.StillAwaited rest -> stillAwaited = rest;
                case Schedule.NotKept _ -> isOutOfLog = true;
            }
        }
    }
}
