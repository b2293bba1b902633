package io.freshet.consensus.member;

import io.freshet.consensus.Restore;
import io.freshet.consensus.StateMachine;
import io.freshet.consensus.storage.CheckpointLog;
import io.freshet.consensus.storage.CheckpointLog.Manifest;
import io.freshet.consensus.storage.LogPosition;
import io.freshet.consensus.storage.RaftLog;
import io.freshet.consensus.storage.Reigns;
import io.freshet.runtime.disk.DiskException;
import io.freshet.storage.Storage;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the state machine and the ledger to what the disk holds: the latest checkpoint, then the log. What is damaged
 * is dropped, which leaves the member as if its disk were an old copy.
 */
record Recovery(
        StateMachine<?> machine,
        Storage storage,
        Applier<?> applier,
        CheckpointLog checkpoints,
        RaftLog ledger,
        Runnable onLoss) {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
    private static final int PAGE_BYTES = 1 << 20;

    /** Recovers. The applier must be idle. */
    void run(Runnable done) {
        Manifest checkpoint = checkpoints.latest();
        if (checkpoint == null) {
            rewind(LogPosition.START, Reigns.NONE, done);
        } else {
            LOG.info(
                    "Loading a checkpoint of {} MB, with {} MB of files",
                    checkpoint.bytes() >> 20,
                    checkpoint.fileBytes() >> 20);
            Restore restore = machine.restore();
            restore.open(checkpoints.takeMaps());
            Runnable unwatch = storage.watch(restore);
            checkpoints.readAll(storage, restore::accept, sound -> {
                if (!sound) {
                    throw new DiskException(
                            "the disk spoiled a checkpoint that was sound a moment ago; replace it", null);
                }
                unwatch.run();
                restore.finish();
                rewind(checkpoint.position(), Objects.requireNonNullElse(checkpoint.reigns(), Reigns.NONE), done);
            });
        }
    }

    private void rewind(LogPosition position, Reigns reigns, Runnable done) {
        if (ledger.keptAfter() > position.index()) {
            LOG.warn("The checkpoint is damaged or missing. Its contents will be fetched from another member."
                    + " Check the disk.");
            onLoss.run();
        }
        LOG.info("Replaying the log after entry {}", position.index());
        applier.restoredTo(position, reigns);
        ledger.rewind(position, () -> replay(done));
    }

    /** Each page is read while the one before it is applied. */
    private void replay(Runnable done) {
        ledger.read(
                ledger.last().index(),
                PAGE_BYTES,
                page -> applier.whenIdle(() -> {
                    if (page == null) {
                        LOG.warn(
                                "The log is damaged after entry {}. The rest will be fetched from another member. Check the disk.",
                                ledger.last().index());
                        onLoss.run();
                        ledger.dropUnreadable();
                        done.run();
                    } else if (page.isEmpty()) {
                        done.run();
                    } else {
                        page.forEach(ledger::reload);
                        replay(done);
                    }
                }));
    }
}
