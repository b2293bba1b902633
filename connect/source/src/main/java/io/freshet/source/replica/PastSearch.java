package io.freshet.source.replica;

import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.net.Link;
import io.freshet.source.wire.FeedProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Goes on looking for the kept log after a replica has had to start without it, since a peer that was away may have it. It ends when
 * every peer has answered, or when that log would no longer be kept.
 */
final class PastSearch {
    private static final Duration PERIOD = Duration.ofSeconds(3);

    /** An empty file, which is there for as long as a search goes on. */
    private static final String MARK = "seeking-past";

    private final Env env;
    private final ReplicaLog log;
    private final Predicate<String> fetchFrom;
    private final Set<String> unheard;
    private final List<Question> open = new ArrayList<>();
    private final long endNanos;
    private final Timer timer;

    /** How far the log had got a round ago. A peer that is behind that can't serve readers while this one fetches. */
    private long earlierEnd;

    /** {@code fetchFrom} is given a peer that has older commits, and says whether it has begun to fetch them. */
    PastSearch(Env env, ReplicaLog log, List<String> peers, Predicate<String> fetchFrom) {
        this.env = env;
        this.log = log;
        this.fetchFrom = fetchFrom;
        this.unheard = new LinkedHashSet<>(peers);
        this.endNanos = env.nanoTime()
                + env.config().get(ClusterSetting.SOURCE_RETENTION).toNanos();
        this.earlierEnd = log.received().sequence();
        this.timer = env.every(PERIOD, this::ask);
        env.disk().open(MARK).close();
    }

    /** Whether a restart has interrupted one. */
    static boolean wasInterrupted(Env env) {
        return env.disk().exists(MARK);
    }

    boolean isOver() {
        return unheard.isEmpty();
    }

    void end() {
        unheard.clear();
        timer.cancel();
        hangUp();
        env.disk().delete(MARK);
    }

    private void ask() {
        hangUp();
        if (isOver() || env.nanoTime() - endNanos > 0) {
            end();
            return;
        }
        unheard.forEach(peer -> open.add(new Question(peer, earlierEnd)));
        earlierEnd = log.received().sequence();
    }

    private void hangUp() {
        open.forEach(question -> question.link.close());
        open.clear();
    }

    private final class Question implements Link.Listener<FeedProtocol.Reply> {
        private final Link<FeedProtocol.Request> link;
        private final long wantedEnd;

        Question(String peer, long wantedEnd) {
            this.wantedEnd = wantedEnd;
            this.link = env.network().connect(peer, FeedProtocol.PROTOCOL, this);
            link.send(new FeedProtocol.Extent());
        }

        @Override
        public void onMessage(FeedProtocol.Reply reply) {
            link.close();
            if (reply instanceof FeedProtocol.Kept(long afterPosition, long lastSequence)
                    && unheard.contains(link.peer())
                    && (afterPosition >= log.marks().getFirst().head()
                            || (lastSequence >= wantedEnd && fetchFrom.test(link.peer())))) {
                unheard.remove(link.peer());
            }
        }
    }
}
