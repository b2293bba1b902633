package io.freshet.consensus.member;

import io.freshet.consensus.Checkpoint;
import io.freshet.consensus.StateMachine;
import io.freshet.consensus.storage.CheckpointLog;
import io.freshet.consensus.storage.LogEntry;
import io.freshet.consensus.storage.LogPosition;
import io.freshet.consensus.storage.RaftLog;
import io.freshet.consensus.storage.Reigns;
import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.storage.Storage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a checkpoint in the background whenever the log has grown by {@linkplain CheckpointLog#logBytesDue enough}. Its
 * pieces hold only what was in memory, so that bounds a restart by the memory.
 */
final class Checkpointer {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

    /**
     * The checkpoint that follows a big delete keeps that delete's log, and may hold its last seconds too. Another one
     * after this long frees both, which a quiet group would otherwise keep until it had logged as much again.
     */
    private static final Duration AFTERMATH = Duration.ofSeconds(30);

    /** A checkpoint that is bigger than the last by half and by this much may have caught a burst, and is followed up too. */
    private static final long BURST_BYTES = 32 << 20;

    /** How long a peer's request keeps the checkpoint, and the log after it, from being replaced. */
    private static final Duration PIN = Duration.ofSeconds(5);

    /** A peer that is fetching gets until the log has grown by this many times the checkpoint. A slower one can't catch up. */
    private static final int HELD_LOG_FACTOR = 4;

    /** The log from one checkpoint to the next. */
    private record Stretch(long afterIndex, long bytes) {}

    private final Deque<Stretch> keptLog = new ArrayDeque<>();
    private final Env env;
    private final StateMachine<?> machine;
    private final Storage storage;
    private final Applier<?> applier;
    private final CheckpointLog checkpoints;
    private final RaftLog ledger;
    private final long leastLogBytes;
    private double stretch = 1;
    private long logBytes;
    private @Nullable Timer pin;
    private Timer retry = () -> {};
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
        storage.whenFiled(() -> {
            if (logBytes >= leastLogBytes / CheckpointLog.TIMES_SOONER_IF_CHEAP) {
                takeOne();
            }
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

    /** Puts the next checkpoint off for a little while, because a peer is fetching from this member's disk. */
    void pinForPeer() {
        if (pin != null) {
            pin.cancel();
        }
        pin = env.schedule(PIN, () -> {
            pin = null;
            startIfDue();
        });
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
        boolean due = requested || logBytes >= checkpoints.logBytesDue(leastLogBytes, machine.isLoading()) * stretch;
        if (!due || paused || writing || !applier.isBetweenEntries() || (latest != null && isHeld(latest))) {
            return;
        }
        Stretch covered = new Stretch(latest == null ? 0 : latest.position().index(), logBytes);
        // One that was asked for may be far smaller than the last, and nothing else frees that.
        boolean isHopeless = !requested && env.disk().freeBytes() < 2 * lastBytes;
        requested = false;
        logBytes = 0;
        if (isHopeless) {
            LOG.warn("No checkpoint is taken, because the disk has no room for one. Free some space.");
            return;
        }
        writing = true;
        Checkpoint source = machine.checkpoint();
        Writer writer = new Writer(source, applier.applied(), covered, lastBytes);
        checkpoints.addMaps(storage, source.maps(), writer::next);
    }

    private boolean isHeld(CheckpointLog.Manifest latest) {
        return pin != null && !urgent && logBytes < HELD_LOG_FACTOR * latest.totalBytes() && hasRoomToSpare(latest);
    }

    private boolean hasRoomToSpare(CheckpointLog.Manifest latest) {
        return env.disk().freeBytes() > 2 * latest.totalBytes() + logBytes;
    }

    /**
     * The log since the checkpoint before stays, so that a peer which was away briefly needs no checkpoint. Where there are
     * files, so does as much log as a quarter of them, which is far less to send.
     */
    private void trimLog(Stretch covered) {
        CheckpointLog.Manifest latest = Check.notNull(checkpoints.latest(), "the checkpoint that was just written");
        long wanted = hasRoomToSpare(latest) ? latest.fileBytes() / 4 : 0;
        keptLog.add(covered);
        while (keptLog.size() > 1
                && keptLog.stream().skip(1).mapToLong(Stretch::bytes).sum() >= wanted) {
            keptLog.removeFirst();
        }
        ledger.discardUpTo(keptLog.getFirst().afterIndex());
    }

    private final class Writer {
        private final Checkpoint source;
        private final LogPosition position;
        private final Reigns reigns = applier.reigns();
        private final Stretch covered;
        private final long lastBytes;

        /** A nearly full disk needs checkpoints to free its log, so one may use half of what is left. */
        private final long leastFreeBytes = Math.min(
                env.config().get(ClusterSetting.CONSENSUS_DISK_RESERVE_BYTES) / 2,
                env.disk().freeBytes() / 2);

        Writer(Checkpoint source, LogPosition position, Stretch covered, long lastBytes) {
            this.source = source;
            this.position = position;
            this.covered = covered;
            this.lastBytes = lastBytes;
        }

        void next() {
            if (paused) {
                abandon();
            } else if (source.isThreadSafe()) {
                env.<byte @Nullable []>offload(source::nextPiece, this::write);
            } else {
                env.execute(() -> write(source.nextPiece()));
            }
        }

        private void write(byte @Nullable [] piece) {
            if (piece == null) {
                source.close();
                checkpoints.finish(position, reigns, this::finished);
                return;
            }
            if (env.disk().freeBytes() - piece.length < leastFreeBytes) {
                LOG.warn("A checkpoint is given up, because the disk has no room for it. Free some space.");
                retry.cancel();
                retry = env.schedule(AFTERMATH, Checkpointer.this::takeOne);
                abandon();
                return;
            }
            checkpoints.add(piece);
            checkpoints.pace(urgent ? Long.MAX_VALUE : logBytes, this::next);
        }

        private void abandon() {
            source.close();
            checkpoints.abandon(this::end);
        }

        private void finished() {
            LOG.debug("Wrote a checkpoint at {}", position);
            trimLog(covered);
            long growth = Check.notNull(checkpoints.latest(), "the checkpoint").bytes() - lastBytes;
            if (growth > Math.max(lastBytes / 2, BURST_BYTES)) {
                env.schedule(AFTERMATH, Checkpointer.this::takeOne);
            }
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
