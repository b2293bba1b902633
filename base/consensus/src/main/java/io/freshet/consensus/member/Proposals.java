package io.freshet.consensus.member;

import io.freshet.consensus.raft.RaftEngine;
import io.freshet.consensus.storage.RaftLog;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.Outcome;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The undecided commands of one leadership. A small entry is made only when the last one has committed and the batch
 * interval has passed, so a lone command goes at once and a stream of them shares syncs.
 */
final class Proposals<R> {
    private static final int FULL_ENTRY_BYTES = 512 << 10;
    private static final int MOST_UNCOMMITTED_ENTRIES = 8;

    private record Proposal<R>(byte[] command, Consumer<Outcome<R>> callback) {}

    private final Env env;
    private final RaftEngine engine;
    private final RaftLog ledger;
    private final long intervalNanos;
    private final Queue<Proposal<R>> waiting = new ArrayDeque<>();
    private final Queue<Proposal<R>> inLog = new ArrayDeque<>();
    private long waitingBytes;
    private long backlogBytes;
    private long nextEntryNanos;
    private boolean scheduled;
    private boolean paused;

    Proposals(Env env, RaftEngine engine, RaftLog ledger, Duration interval) {
        this.env = env;
        this.engine = engine;
        this.ledger = ledger;
        this.intervalNanos = interval.toNanos();
        this.nextEntryNanos = env.nanoTime();
    }

    long backlogBytes() {
        return backlogBytes;
    }

    void add(byte[] command, Consumer<Outcome<R>> callback) {
        waiting.add(new Proposal<>(command, callback));
        waitingBytes += command.length;
        backlogBytes += command.length;
        if (engine.announce(command.length)) {
            env.afterNextPoll(this::wake); // The warning must leave before the copying starts.
        } else {
            wake();
        }
    }

    /** While it is paused, commands wait and the log doesn't grow. */
    void setPaused(boolean isPaused) {
        paused = isPaused;
        wake();
    }

    /** Sees to it that an entry is made when one is due. */
    void wake() {
        if (scheduled || !hasRoom()) {
            return;
        }
        scheduled = true;
        long wait = nextEntryNanos - env.nanoTime();
        if (wait <= 0 || waitingBytes >= FULL_ENTRY_BYTES) {
            env.execute(this::makeEntries);
        } else {
            env.schedule(Duration.ofNanos(wait), this::makeEntries);
        }
    }

    /** The oldest command in the log has been applied. */
    void applied(R result) {
        Proposal<R> proposal = inLog.remove();
        backlogBytes -= proposal.command().length;
        proposal.callback().accept(new Outcome.Done<>(result));
    }

    /** The leadership is over. */
    void abandon() {
        String reason = env.self().name() + " lost the lead";
        while (!inLog.isEmpty()) {
            inLog.remove().callback().accept(new Outcome.Unknown<>(reason));
        }
        while (!waiting.isEmpty()) {
            waiting.remove().callback().accept(new Outcome.NotExecuted<>(reason));
        }
    }

    private boolean hasRoom() {
        long uncommitted = ledger.last().index() - ledger.committed().index();
        return !paused
                && !waiting.isEmpty()
                && uncommitted < (waitingBytes >= FULL_ENTRY_BYTES ? MOST_UNCOMMITTED_ENTRIES : 1);
    }

    private void makeEntries() {
        while (hasRoom()) {
            List<byte[]> commands = new ArrayList<>();
            long bytes = 0;
            while (!waiting.isEmpty() && bytes < FULL_ENTRY_BYTES) {
                Proposal<R> proposal = waiting.remove();
                inLog.add(proposal);
                commands.add(proposal.command());
                bytes += proposal.command().length;
            }
            waitingBytes -= bytes;
            nextEntryNanos = env.nanoTime() + intervalNanos;
            engine.replicate(commands);
        }
        scheduled = false;
    }
}
