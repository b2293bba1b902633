package io.freshet.gateway.session;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.transaction.CommitGuard;
import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client that has gone from committing. Its close is seen only after all that it sent before, and much of that may
 * still wait in its own machine. But a closed socket answers any data with a reset, which overtakes everything. So while
 * much input waits behind a commit, the client is sent a message that means nothing, again and again.
 *
 * <p>A proxy acknowledges those for a client that has gone, and closes only once it has failed to pass one on. So after a gap in
 * them, a commit also gives it the time for that, or to deliver all that it has and the close behind it.
 *
 * <p>What a client sent during a cut stays in its own machine, even once it has closed, and may come ahead of the close. So a commit starts only
 * while the client's {@link Acknowledgements} are recent, and otherwise waits for that of a probe. It is taken back if they cease.
 *
 * <p>Some proxies don't watch a client that awaits an answer, and notice its close only then. So a slow transaction's commit is probed too.
 * The way from the proxy to the client may be long, and can't be seen from here. So those probes begin while the statements still run.
 */
final class Presence implements CommitGuard {
    private static final Duration PROBE_PERIOD = Duration.ofMillis(50);
    private static final Duration ANSWER_POLL = Duration.ofMillis(1);

    /** Of the 2 s for which a commit may outlive its client, this is what the writer's lease leaves. */
    private static final long LONGEST_GAP_NANOS = Duration.ofMillis(150).toNanos();

    /** Enough for a proxy to try three probes on a client that is far away. */
    static final long LONGEST_RELAY_NANOS = Duration.ofMillis(500).toNanos();

    /** A proxy that has input stored delivers it faster than this, so a backlog that stays smaller is all that there is. */
    static final long RELAY_NANOS_PER_BYTE = 1000;

    /** A client that was seen since then can't have been gone for 2 s. */
    private static final long SLOW_NANOS = Duration.ofSeconds(1).toNanos();

    /** Enough for a proxy to try three probes on a client that is near. */
    private static final long SLOW_RELAY_NANOS = Duration.ofMillis(200).toNanos();

    /** Probes that begin then leave a proxy the rest of the 2 s to find that its client has gone. */
    private static final long QUIET_NANOS = Duration.ofMillis(500).toNanos();

    /** With the term of an acknowledgement, this is within the 2 s. It counts probes, since a loop that is held up sends none. */
    private static final int MOST_UNANSWERED_PROBES = 14;

    private static final SqlError UNREACHABLE = new SqlError(
            SqlState.CANNOT_CONNECT_NOW,
            "contact with the client was lost during the commit",
            "Nothing was committed. It is safe to try again.");

    /** The connection to the client. */
    interface Line {
        boolean mayHideAClose();

        /** Whether the client awaits a statement, and a commit may follow with no further word from it. */
        boolean isCommitAhead();

        /** How much input waits. If no more is being read, that counts as endless. */
        long backlogBytes();

        /** The client had not gone before this. */
        long seenNanos();

        void probe();

        boolean hasAcknowledgedAll();

        long roundTripNanos();
    }

    private final Env env;
    private final Line line;
    private final Acknowledgements acknowledgements;
    private @Nullable Job committing;
    private int unansweredProbes;
    private boolean watching;
    private boolean confirming;
    private boolean awaitsQuiet;
    private long probedAt;

    /** Whether the probes had a gap, and none has been answered since. */
    private boolean inDoubt;

    /** When the probes began again, if a proxy has yet to have its time since. */
    private @Nullable Long resumedAt;

    private long polledAt;

    /** From when on a reset that the probes have drawn would be here. */
    private long coveredFrom;

    Presence(Env env, Line line, Acknowledgements acknowledgements) {
        this.env = env;
        this.line = line;
        this.acknowledgements = acknowledgements;
        this.probedAt = env.nanoTime() - LONGEST_GAP_NANOS;
        this.coveredFrom = probedAt;
    }

    @Override
    public CompletableFuture<Done> pass(Job job, Supplier<CompletableFuture<Done>> commit) {
        return isEvident() ? watched(job, commit) : confirm(job).thenCompose(_ -> watched(job, commit));
    }

    /** Whether a commit may start with no probe. */
    boolean isEvident() {
        return !line.mayHideAClose() && untilSlowNanos() > 0 && isAcknowledged();
    }

    private boolean isAcknowledged() {
        return acknowledgements.nanosLeft(env.nanoTime()) > 0;
    }

    private long untilSlowNanos() {
        return SLOW_NANOS - (env.nanoTime() - line.seenNanos());
    }

    /** Says which job is committing, or with null that none is any more. */
    void setCommitting(@Nullable Job job) {
        committing = job;
        unansweredProbes = 0;
        watch();
    }

    private CompletableFuture<Done> watched(Job job, Supplier<CompletableFuture<Done>> commit) {
        setCommitting(job);
        return Futures.andFinally(Futures.attempt(commit), () -> setCommitting(null));
    }

    /** Call it when input has arrived, or a statement has to wait. What is under way is cancelled if the client turns out to have gone. */
    void watch() {
        if (watching || confirming || !(committing != null || line.isCommitAhead())) {
            return;
        }
        long untilQuiet = QUIET_NANOS - (env.nanoTime() - line.seenNanos());
        if (committing != null && !isEvident()) {
            keepProbing(this::probeIfDue);
        } else if (untilQuiet <= 0) {
            // Nobody awaits their answers, so these spare no commit its own probes.
            keepProbing(this::send);
        } else if (!awaitsQuiet) {
            awaitsQuiet = true;
            long untilDoubt = committing == null ? untilQuiet : acknowledgements.nanosLeft(env.nanoTime());
            env.schedule(Duration.ofNanos(Math.min(untilQuiet, untilDoubt)), () -> {
                awaitsQuiet = false;
                watch();
            });
        }
        if (committing != null) {
            judge(committing);
        }
    }

    /** A job may wait for much else than its commits, and goes on with that. */
    private void judge(Job job) {
        unansweredProbes = isAcknowledged() ? 0 : unansweredProbes + 1;
        boolean isLost =
                unansweredProbes > MOST_UNANSWERED_PROBES + acknowledgements.roundTripNanos() / PROBE_PERIOD.toNanos();
        job.barCommits(isLost ? UNREACHABLE : null);
    }

    private void keepProbing(Runnable probe) {
        watching = true;
        probe.run();
        env.schedule(PROBE_PERIOD, () -> {
            watching = false;
            watch();
        });
    }

    /** Completes once a commit may start. It fails only if the job is cancelled. */
    CompletableFuture<Done> confirm(Job job) {
        confirming = true;
        inDoubt |= !isAcknowledged();
        probeIfDue();
        polledAt = env.nanoTime();
        return Futures.andFinally(
                Futures.repeat(() -> inDoubt || polledAt - coveredFrom < 0 || awaitsRelay() || !isAcknowledged()
                        ? Futures.againAfter(job.sleep(ANSWER_POLL).thenRun(this::poll))
                        : Futures.stop()),
                () -> confirming = false);
    }

    private boolean awaitsRelay() {
        long backlog = Math.min(line.backlogBytes(), LONGEST_RELAY_NANOS / RELAY_NANOS_PER_BYTE);
        long relay = Math.max(backlog * RELAY_NANOS_PER_BYTE, untilSlowNanos() > 0 ? 0 : SLOW_RELAY_NANOS);
        if (resumedAt != null && polledAt - resumedAt >= relay) {
            resumedAt = null;
        }
        return resumedAt != null;
    }

    /** The kernel tells only whether everything has been acknowledged, so no probe follows one that is awaited. */
    private void poll() {
        long now = env.nanoTime();
        boolean wasHeldUp = now - polledAt >= LONGEST_GAP_NANOS;
        polledAt = now;
        if (wasHeldUp || !inDoubt) {
            probeIfDue();
        } else if (line.hasAcknowledgedAll()) {
            inDoubt = false;
            resumedAt = now;
            long silence = now - probedAt;
            if (silence >= LONGEST_GAP_NANOS) {
                // The client may have closed during that silence.
                coveredFrom = now + Math.min(silence + PROBE_PERIOD.toNanos(), line.roundTripNanos());
            }
            if (silence >= PROBE_PERIOD.toNanos()) {
                probe(now);
            }
        }
    }

    private void probeIfDue() {
        long now = env.nanoTime();
        if (now - probedAt >= PROBE_PERIOD.toNanos()) {
            inDoubt |= now - probedAt >= LONGEST_GAP_NANOS;
            probe(now);
        }
    }

    private void probe(long now) {
        probedAt = now;
        send();
    }

    private void send() {
        acknowledgements.look(env.nanoTime());
        line.probe();
    }
}
