package io.freshet.controller.moments;

import io.freshet.controller.protocol.Schedule;
import io.freshet.core.Moment;
import io.freshet.runtime.net.Link;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sends each run the logged moments that serve its sources. */
public final class ScheduleFeeds {
    /** A feed whose sources are out of reach must keep its place in the log too. */
    private static final int ENTRIES_A_SWEEP = 1000;

    private final MomentLog log;
    private final AwaitedMoments awaited = new AwaitedMoments();
    /** By the sources that they follow. Among many sources, most entries serve few of them. */
    private final Map<List<String>, Set<Feed>> feeds = new LinkedHashMap<>();

    public ScheduleFeeds(MomentLog log) {
        this.log = log;
    }

    public Link.Listener<Schedule.Follow> accept(Link<Schedule.Event> link) {
        return new Feed(link);
    }

    /** A reader was given the moment of this number, or still has it. */
    public void markAwaited(long seq) {
        awaited.mark(seq);
    }

    public void tick(Duration elapsed) {
        awaited.tick(elapsed)
                .ifPresent(rest -> feeds.values().forEach(alike -> alike.forEach(feed -> feed.tell(rest))));
    }

    /** The log has grown by this entry. */
    public void logged(Moment entry) {
        awaited.keepOnlyWithin(log);
        boolean isEverybodysTurn = entry.seq() % ENTRIES_A_SWEEP == 0;
        feeds.forEach((sources, alike) -> {
            if (isEverybodysTurn || entry.frontier().hasAll(sources)) {
                alike.forEach(Feed::send);
            }
        });
    }

    private final class Feed implements Link.Listener<Schedule.Follow> {
        private final Link<Schedule.Event> link;
        private @Nullable Moment served;
        private long examined;
        private List<String> sources = List.of();

        Feed(Link<Schedule.Event> link) {
            this.link = link;
        }

        @Override
        public void onMessage(Schedule.Follow follow) {
            served = follow.last();
            examined = served.seq();
            sources = served.frontier().sources();
            feeds.computeIfAbsent(sources, _ -> new LinkedHashSet<>()).add(this);
            if (!log.keepsAfter(examined)
                    && served.equals(log.latest(served.frontier().sources()))) {
                // Its sources have been out of reach for longer than the log is kept, so it has missed nothing.
                examined = log.lastSeq();
            }
            send();
        }

        /** Each says all that earlier ones did, and a run that misses the last only takes more steps. */
        void tell(Schedule.StillAwaited rest) {
            if (link.isWritable()) {
                link.send(rest);
            }
        }

        void send() {
            Moment last = served;
            if (last == null || !link.isWritable()) {
                return;
            }
            if (!log.keepsAfter(examined)) {
                served = null;
                link.send(new Schedule.NotKept());
                return;
            }
            List<Schedule.Entry> next = new ArrayList<>();
            for (Moment entry : log.after(examined)) {
                examined = entry.seq();
                if (MomentLog.serves(entry, last)) {
                    last = entry.restrict(last.frontier().sources());
                    next.add(new Schedule.Entry(last, awaited.contains(entry.seq())));
                }
            }
            served = last;
            if (!next.isEmpty()) {
                link.send(new Schedule.Moments(next));
            }
        }

        @Override
        public void onWritable() {
            send();
        }

        @Override
        public void onClosed() {
            feeds.computeIfPresent(sources, (_, alike) -> {
                alike.remove(this);
                return alike.isEmpty() ? null : alike;
            });
        }
    }
}
