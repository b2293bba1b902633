package io.freshet.consensus.member;

import io.freshet.consensus.Checkpoint;
import io.freshet.consensus.StateMachine;
import io.freshet.consensus.storage.CheckpointLog;
import io.freshet.consensus.storage.Ledger;
import io.freshet.consensus.storage.LogEntry;
import io.freshet.consensus.storage.LogPosition;
import io.freshet.runtime.Env;
import io.freshet.storage.Storage;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a checkpoint in the background whenever the log has grown by about the size of the last one's pieces.
 * Those hold only what was in memory, so that bounds a restart by the memory, and at most doubles what is written.
 */
final class Checkpointer {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

    /**
     * The checkpoint that follows a big delete keeps that delete's log, and may hold its last seconds too. Another one
     * after this long frees both, which a quiet group would otherwise keep until it had logged as much again.
     */
    private static final Duration AFTERMATH = Duration.ofSeconds(30);

    private final Env env;
    private final StateMachine<?> machine;
    private final Storage storage;
    private final Applier<?> applier;
    private final CheckpointLog checkpoints;
    private final Ledger ledger;
    private final long leastLogBytes;
    private double stretch = 1;
    private long logBytes;
    private boolean requested;
    private boolean urgent;
    private boolean paused = true;
    private boolean writing;
    private Runnable onPaused = () -> {};

    Checkpointer(Env env, Recovery parts, long leastLogBytes) {
        this.env = env;
        this.machine = parts.machine();
        this.storage = parts.storage();
        this.applier = parts.applier();
        this.checkpoints = parts.checkpoints();
        this.ledger = parts.ledger();
        this.leastLogBytes = leastLogBytes;
        storage.whenShrunk(() -> {
            takeOne();
            env.schedule(AFTERMATH, this::takeOne);
        });
    }

    void onEntryApplied(LogEntry entry) {
        logBytes += entry.sizeBytes();
        startIfDue();
    }

    /** Asks for a checkpoint soon, because a peer needs something that this member's disk has spoiled. */
    void request() {
        requested = !writing;
        urgent = true;
        startIfDue();
    }

    /** Gives up any checkpoint that is being written, and calls back once the machine and the files are free. */
    void pause(Runnable done) {
        paused = true;
        if (writing) {
            onPaused = done;
        } else {
            done.run();
        }
    }

    void resume() {
        paused = false;
        // Members that checkpointed together would all be slow together.
        stretch = env.random().nextDouble(1, 1.5);
    }

    private void takeOne() {
        requested = true;
        startIfDue();
    }

    private void startIfDue() {
        CheckpointLog.Manifest latest = checkpoints.latest();
        long lastBytes = latest == null ? 0 : latest.bytes();
        boolean due = requested || logBytes >= Math.max(leastLogBytes, lastBytes) * stretch;
        if (!due || paused || writing || !applier.isBetweenEntries()) {
            return;
        }
        requested = false;
        logBytes = 0;
        if (env.disk().freeBytes() < 2 * lastBytes) {
            LOG.warn("No checkpoint is taken, because the disk has no room for one. Free some space.");
            return;
        }
        writing = true;
        Checkpoint source = machine.checkpoint();
        Writer writer = new Writer(source, applier.applied(), latest == null ? LogPosition.START : latest.position());
        checkpoints.addMaps(storage, source.maps(), writer::next);
    }

    private final class Writer {
        private final Checkpoint source;
        private final LogPosition position;
        private final LogPosition previous;

        Writer(Checkpoint source, LogPosition position, LogPosition previous) {
            this.source = source;
            this.position = position;
            this.previous = previous;
        }

        void next() {
            if (paused) {
                source.close();
                checkpoints.abandon(this::end);
            } else if (source.isThreadSafe()) {
                env.<byte @Nullable []>offload(source::nextPiece, this::write);
            } else {
                env.execute(() -> write(source.nextPiece()));
            }
        }

        private void write(byte @Nullable [] piece) {
            if (piece == null) {
                source.close();
                checkpoints.finish(position, this::finished);
                return;
            }
            checkpoints.add(piece);
            checkpoints.pace(urgent ? Long.MAX_VALUE : logBytes, this::next);
        }

        private void finished() {
            LOG.debug("Wrote a checkpoint at {}", position);
            // The log since the checkpoint before stays, so that a peer which was away briefly needs no checkpoint.
            ledger.discardUpTo(previous.index());
            end();
        }

        private void end() {
            writing = false;
            urgent = false;
            Runnable done = onPaused;
            onPaused = () -> {};
            done.run();
            if (requested) {
                startIfDue();
            }
        }
    }
}
