package io.freshet.consensus.client;

import io.freshet.consensus.write.Stamp;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.net.Protocol;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Sends writes to whichever member leads a group, so that each takes effect at most once, and never late.
 *
 * <ul>
 *   <li>Unanswered requests are sent again in each new session. The leader logs a receipt with each commit, and answers
 *       a repeat from that.
 *   <li>The leader gives a commit its place in the log only under this writer's lease. To take a commit back, the
 *       writer says so before it next renews the lease. So once the lease of that moment has run out, the commit is
 *       ahead of whatever is sent later or will never land, wherever its copies are. Only then is 40003 reported.
 *   <li>A lease that has run out is never revived for the commits that were sent under it, since their clients may
 *       have gone unseen, and written again elsewhere. They are taken back.
 *   <li>A commit that has waited while this writer was out of touch says for how long, and the leader refuses it if a much
 *       later one has gone ahead. A proxy may have kept its client's connection open.
 * </ul>
 */
public final class LeaderWriter<Q, R extends LeaderWriter.Reply> {
    private static final Duration TICK = Duration.ofMillis(250);
    private static final Duration ROLL_CALL = Duration.ofMillis(200);
    private static final Duration CATCHING_UP = Duration.ofMillis(200);

    /** Among many gateways, each has too few requests in a turn to share a message. While some are under way, the next wait for more. */
    private static final Duration GATHERING = Duration.ofMillis(6);

    /** A commit isn't sent under a lease that has less than two thirds left. */
    private static final long FRESH_NANOS = WriteLease.TERM.toNanos() / 3;

    /** After a longer pause of this process, the lack of a receipt might only mean that it has been forgotten. */
    private static final long MAX_INQUIRY_NANOS = Duration.ofMinutes(1).toNanos();

    /** What a leader sends about a request. */
    public interface Reply {
        long id();

        /** What the reply means for the request, whatever else it says. */
        default Kind kind() {
            return Kind.ANSWER;
        }

        enum Kind {
            /** More follows. */
            PART,
            ANSWER,
            /** Nothing ran, and the caller will make the request anew unless it has been taken back. */
            TRY_AGAIN,
            /** It has no receipt, and was taken back or lacked the lease. */
            NOT_COMMITTED
        }
    }

    /** Hears the bookmarks of a leader's log. */
    public interface Witness {
        void note(long reign, long index, long life);
    }

    private record Reading(long leaderNanos, long receivedNanos) {}

    private final Env env;
    private final String leader;
    private final long patienceTicks;
    private final Runnable onNewSession;
    private final long writerId;
    private final LeaderLink<Q, R> link;
    private final Timer ticker;
    private final Duration gathering;
    private final Tenures tenures = new Tenures();
    private final Silences silences;

    /** In the order of their ids. */
    private final Long2ObjectLinkedOpenHashMap<WriteRequest<Q, R>> unanswered = new Long2ObjectLinkedOpenHashMap<>();

    private final Deque<WriteRequest<Q, R>> unsent = new ArrayDeque<>();
    private Witness witness = (_, _, _) -> {};
    private @Nullable Reading reading;
    private boolean readingEchoed;

    /** Roll calls, and readings that ended a silence since which the sockets have not been read. Nothing is sent meanwhile. */
    private int holds;

    /** By then every lease that this writer has asked for has run out. */
    private long leaseEndNanos;

    private long sessions;
    private long nextId;
    private boolean closed;

    /**
     * A writer to these voters, which call {@code ReplicatedGroup.serveWriters}. It connects at once.
     *
     * @param leader what errors call the leader
     * @param patience how long a request waits while there is none
     * @param onNewSession runs before anything is sent in a session
     */
    public LeaderWriter(
            Env env,
            List<String> members,
            Protocol<Q, R> protocol,
            String leader,
            Duration patience,
            Runnable onNewSession) {
        this.env = env;
        this.leader = leader;
        this.patienceTicks = patience.dividedBy(TICK);
        this.onNewSession = onNewSession;
        this.writerId = env.random().nextLong();
        this.leaseEndNanos = env.nanoTime();
        this.silences = new Silences(env.nanoTime(), TICK);
        int slowness = LeaderLink.slownessOfGateways(env);
        this.gathering = GATHERING.multipliedBy(slowness - 1L);
        this.link = new LeaderLink<>(env, members, protocol, new Session(), slowness);
        this.ticker = env.every(TICK, this::tick);
    }

    /** Sends a request once this turn's sockets have been read, so that one whose client has gone can still be cancelled. */
    public void send(WriteRequest<Q, R> request) {
        request.id = nextId++;
        unanswered.put(request.id, request);
        unsent.add(request);
        if (unsent.size() == 1 && unanswered.size() > 1 && gathering.isPositive()) {
            env.schedule(gathering, this::sendWaitingSoon);
        } else if (unsent.size() == 1) {
            env.execute(this::sendWaiting);
        }
    }

    /** Has each bookmark that the leader {@linkplain WriterLink#tellReached tells} passed on, ahead of the replies that rest on it. */
    public void setWitness(Witness witness) {
        this.witness = witness;
    }

    /** Says that its whole process has been paused since then. */
    public void notePause(long sinceNanos) {
        silences.notePause(sinceNanos, reading == null);
    }

    /** Sends a message that needs no answer. Without a session it is dropped. */
    public void tell(Q message) {
        link.send(message);
    }

    /**
     * Stops a request, unless it has been answered. Within two seconds it gets its answer after all, or this error, or
     * 40003.
     */
    public void cancel(WriteRequest<Q, R> request, SqlError reason) {
        if (!isUnanswered(request)) {
            return;
        }
        if (!request.mayHaveCommitted()) {
            fail(request, reason);
            return;
        }
        revoke(request, reason);
        request.deadline.cancel();
        request.deadline = env.schedule(
                Duration.ofNanos(Math.max(0, request.fencedNanos - env.nanoTime())),
                () -> fail(request, unknown(reason)));
    }

    /** Takes a request back, and passes on nothing more about it. */
    public void drop(WriteRequest<Q, R> request) {
        if (isUnanswered(request) && request.mayHaveCommitted()) {
            revoke(request, lapsed());
        }
        remove(request);
        unsent.remove(request);
    }

    /** Disconnects for good. No request hears anything after this. */
    public void close() {
        closed = true;
        link.close();
        ticker.cancel();
        unanswered.values().forEach(request -> request.deadline.cancel());
        unanswered.clear();
        unsent.clear();
    }

    /** How many requests wait for their answers. */
    public int unanswered() {
        return unanswered.size();
    }

    /** In ascending order. */
    public long[] unansweredIds() {
        return unanswered.keySet().toLongArray();
    }

    /** Every request so far has a lower id. */
    public long nextId() {
        return nextId;
    }

    public boolean isClosed() {
        return closed;
    }

    /** The error for a commit that was given up on for this reason, and may have taken effect. */
    public static SqlError unknown(SqlError reason) {
        return new SqlError(
                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                "the transaction may or may not have committed: " + reason.message());
    }

    private boolean isUnanswered(WriteRequest<Q, R> request) {
        return request.equals(unanswered.get(request.id));
    }

    private void remove(WriteRequest<Q, R> request) {
        unanswered.remove(request.id, request);
        request.deadline.cancel();
    }

    private void fail(WriteRequest<Q, R> request, SqlError error) {
        drop(request);
        request.onFailure(error);
    }

    private void sendWaiting() {
        revokeLapsed();
        if (reading == null || isStale(reading) || holds > 0) {
            return;
        }
        silences.end(env.nanoTime());
        if (unanswered.isEmpty()) {
            return;
        }
        if (!readingEchoed) {
            readingEchoed = true;
            leaseEndNanos = reading.receivedNanos() + WriteLease.OUTLASTED.toNanos();
            link.sendFrame(new SessionFrame.Renew(reading.leaderNanos()));
        }
        while (!unsent.isEmpty() && link.isWritable()) {
            transmit(unsent.removeFirst());
        }
    }

    /** A reading that was slow to come makes the client seem gone for longer, which is safe. */
    private Stamp.@Nullable Delay delayOf(WriteRequest<Q, R> request) {
        Requester client = request.requester;
        return client != null && reading != null && silences.hasHeldUp(client, env.nanoTime())
                ? new Stamp.Delay(
                        reading.leaderNanos() - (reading.receivedNanos() - client.seenNanos()),
                        env.nanoTime() - client.arrivedNanos())
                : null;
    }

    /** After a pause or a cut, the sockets get another look first: clients may have left meanwhile. */
    private void sendWaitingSoon() {
        if (!unanswered.isEmpty()) {
            env.afterNextPoll(this::sendWaiting);
        }
    }

    private boolean isStale(Reading last) {
        return env.nanoTime() - last.receivedNanos() > FRESH_NANOS;
    }

    private void transmit(WriteRequest<Q, R> request) {
        Stamp.Attempt attempt;
        if (!request.commits()) {
            attempt = Stamp.Attempt.HARMLESS;
        } else if (request.revoked != null) {
            attempt = Stamp.Attempt.INQUIRY;
        } else {
            attempt = request.sent ? Stamp.Attempt.REPEAT : Stamp.Attempt.FIRST;
        }
        request.sent = true;
        request.noteSentTo(tenures.current());
        link.send(request.message(new Stamp(request.id, unanswered.firstLongKey(), attempt, delayOf(request))));
    }

    /** The inquiry goes at once, however full the link, so that it is ahead of every later renewal. */
    private void revoke(WriteRequest<Q, R> request, SqlError reason) {
        if (request.revoked == null) {
            request.revoked = reason;
            request.fencedNanos = leaseEndNanos;
            unsent.remove(request);
            transmit(request);
        }
    }

    private void revokeLapsed() {
        if (env.nanoTime() - leaseEndNanos >= 0) {
            for (WriteRequest<Q, R> request : unanswered.values()) {
                if (request.mayHaveCommitted()) {
                    revoke(request, lapsed());
                }
            }
        }
    }

    /** Ticks are counted rather than time, so that a pause of this process is not blamed on the leader. */
    private void tick() {
        silences.tick();
        revokeLapsed();
        if (link.isResponsive()) {
            return;
        }
        for (WriteRequest<Q, R> request : List.copyOf(unanswered.values())) {
            if (++request.ticksWithoutLeader == patienceTicks) {
                cancel(
                        request,
                        new SqlError(
                                SqlState.CANNOT_CONNECT_NOW,
                                leader + " can't be reached",
                                "Nothing was committed. It needs a majority of its voters."));
            }
        }
    }

    private SqlError lapsed() {
        return new SqlError(
                SqlState.CANNOT_CONNECT_NOW,
                "contact with " + leader + " was lost during the commit",
                "Nothing was committed. It is safe to try again.");
    }

    private void answer(WriteRequest<Q, R> request, R reply) {
        if (reply.kind() == Reply.Kind.TRY_AGAIN) {
            revokeLapsed();
        }
        SqlError revoked = request.revoked;
        if (reply.kind() != Reply.Kind.PART) {
            remove(request);
        }
        if (reply.kind() == Reply.Kind.NOT_COMMITTED || (reply.kind() == Reply.Kind.TRY_AGAIN && revoked != null)) {
            SqlError reason = revoked == null ? lapsed() : revoked;
            boolean stale = revoked != null && env.nanoTime() - request.fencedNanos > MAX_INQUIRY_NANOS;
            request.onFailure(stale ? unknown(reason) : reason);
        } else {
            request.onReply(reply);
        }
    }

    private final class Session implements LeaderLink.Listener<R> {
        @Override
        public void onConnected(String member) {
            link.sendFrame(new SessionFrame.Identify(writerId, ++sessions));
            onNewSession.run();
            unsent.clear();
            tenures.onConnected(member);
            for (WriteRequest<Q, R> request : unanswered.values()) {
                if (request.revoked != null) {
                    transmit(request);
                } else {
                    unsent.add(request);
                }
            }
            // If this process was held up too, the earlier leaders have not had the chance to show that they live.
            if (unsent.stream().anyMatch(request -> suspicion(request).isPresent())) {
                holds++;
                link.callRoll();
                env.schedule(ROLL_CALL, () -> env.afterNextPoll(this::cancelSuspects));
            }
        }

        private Optional<SqlError> suspicion(WriteRequest<Q, R> request) {
            return Tenures.suspicion(leader, request.leadersBesides(tenures.current()));
        }

        private void cancelSuspects() {
            List.copyOf(unsent).forEach(request -> suspicion(request).ifPresent(reason -> cancel(request, reason)));
            holds--;
            sendWaiting();
        }

        @Override
        public void onGreeting(String member, long run) {
            tenures.onGreeting(member, run);
        }

        @Override
        public void onReached(long reign, long index, long life) {
            witness.note(reign, index, life);
        }

        @Override
        public void onDisconnected() {
            reading = null;
            tenures.onDisconnected();
        }

        @Override
        public void onReading(long leaderNanos) {
            // The clock is read first. Otherwise a pause just after the check would end no silence.
            Reading latest = new Reading(leaderNanos, env.nanoTime());
            boolean endsSilence = reading == null || isStale(reading);
            if (silences.hear(latest.receivedNanos()) && reading != null) {
                awaitNewerReadings();
            }
            reading = latest;
            readingEchoed = false;
            if (endsSilence) {
                holds++;
                env.afterNextPoll(() -> {
                    holds--;
                    sendWaiting();
                });
            } else {
                sendWaitingSoon();
            }
        }

        /** In a session that has outlasted a silence, the first readings are those that were held up. */
        private void awaitNewerReadings() {
            holds++;
            env.schedule(
                    CATCHING_UP,
                    () -> env.afterNextPoll(() -> {
                        holds--;
                        sendWaiting();
                    }));
        }

        @Override
        public void onWritable() {
            sendWaitingSoon();
        }

        @Override
        public void onMessage(R reply) {
            WriteRequest<Q, R> request = unanswered.get(reply.id());
            if (request != null) {
                answer(request, reply);
            }
        }
    }
}
