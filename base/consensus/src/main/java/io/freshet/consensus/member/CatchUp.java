package io.freshet.consensus.member;

import io.freshet.consensus.raft.RaftMessage;
import io.freshet.consensus.storage.CheckpointLog;
import io.freshet.consensus.storage.CheckpointLog.Manifest;
import io.freshet.consensus.storage.FilePart;
import io.freshet.consensus.storage.LogEntry;
import io.freshet.consensus.storage.RaftLog;
import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.CallClient;
import io.freshet.runtime.net.Outcome;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to fetch what a member lacks from another, while its engine is stopped. Every step leaves a state that
 * the engine can start from, so an attempt that fails just ends early.
 */
final class CatchUp {
    private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** A page ends with a file of the log, so a sync for each could be slower than the log grows. */
    private static final long BYTES_PER_SYNC = 2 << 20;

    /** How the attempt hands the member back. */
    interface Listener {
        /** A newer checkpoint is on disk, and the member must recover from it. */
        void onCheckpointFetched();

        /** The member has fetched what it could. */
        void onCatchUpEnded();
    }

    private final Env env;
    private final String source;
    private final RaftLog ledger;
    private final CheckpointLog checkpoints;
    private final Applier<?> applier;
    private final Checkpointer checkpointer;
    private final Listener listener;
    private final CallClient<Transfer.Request, Transfer.Reply> client;
    private Deque<FilePart> missingParts = new ArrayDeque<>();
    private @Nullable Manifest downloading;
    private long unsyncedBytes;
    private long heardNanos;
    private boolean isVoteWanted;

    CatchUp(Env env, String source, Recovery parts, Checkpointer checkpointer, Listener listener) {
        this.env = env;
        this.source = source;
        this.heardNanos = env.nanoTime();
        this.ledger = parts.ledger();
        this.checkpoints = parts.checkpoints();
        this.applier = parts.applier();
        this.checkpointer = checkpointer;
        this.listener = listener;
        this.client = new CallClient<>(env, source, Transfer.PROTOCOL);
    }

    /** Asks for the next entries. */
    void fetch() {
        call(new Transfer.EntriesAfter(ledger.committed().index()));
    }

    void onMessage(String member, PeerMessage message) {
        if (message instanceof PeerMessage.Raft(RaftMessage.Canvass _)) {
            isVoteWanted = true;
        } else if (member.equals(source)) {
            heardNanos = env.nanoTime();
        }
    }

    /** A stopped engine can't vote, so the attempt ends once its source is lost and another member stands for election. */
    void giveWayToElection(Duration failureTimeout) {
        if (isVoteWanted && env.nanoTime() - heardNanos > failureTimeout.toNanos()) {
            client.giveUp("it is silent, and the group needs a leader");
        }
    }

    private void call(Transfer.Request request) {
        client.call(request, TIMEOUT, outcome -> {
            switch (outcome) {
                case Outcome.Done(Transfer.Reply reply) -> handle(reply);
                case Outcome.NotExecuted(String reason) -> fail(reason);
                case Outcome.Unknown(String reason) -> fail(reason);
            }
        });
    }

    private void handle(Transfer.Reply reply) {
        heardNanos = env.nanoTime();
        switch (reply) {
            case Transfer.Entries entries -> take(entries);
            case Transfer.UseCheckpoint(Manifest checkpoint) -> {
                LOG.info("Fetching a checkpoint of {} MB from {}", checkpoint.totalBytes() >> 20, source);
                downloading = checkpoint;
                checkpointer.pause(() -> checkpoints.missingParts(checkpoint, missing -> {
                    missingParts = new ArrayDeque<>(missing);
                    downloadFiles();
                }));
            }
            case Transfer.FileBytes(byte[] bytes) ->
                checkpoints.add(downloading(), missingParts.remove(), bytes, this::downloadFiles);
            case Transfer.Pieces pieces -> {
                pieces.pieces().forEach(checkpoints::add);
                long next = pieces.first() + pieces.pieces().size();
                checkpoints.sync(() -> downloadPieces(next));
            }
        }
    }

    private void take(Transfer.Entries page) {
        for (LogEntry entry : page.entries()) {
            ledger.put(entry);
            ledger.commitUpTo(entry.index());
            unsyncedBytes += entry.sizeBytes();
        }
        if (page.entries().isEmpty() || ledger.committed().index() >= page.committed()) {
            end();
        } else if (unsyncedBytes < BYTES_PER_SYNC) {
            fetch();
        } else {
            unsyncedBytes = 0;
            ledger.whenDurable(() -> applier.whenIdle(this::fetch));
        }
    }

    /** The files go first, since only they are of use to another attempt. */
    private void downloadFiles() {
        if (missingParts.isEmpty()) {
            downloadPieces(0);
        } else {
            call(new Transfer.FileOf(downloading(), missingParts.element()));
        }
    }

    private void downloadPieces(long next) {
        Manifest checkpoint = downloading();
        if (next < checkpoint.pieces()) {
            call(new Transfer.PiecesFrom(checkpoint, next));
            return;
        }
        checkpoints.openMaps(checkpoint, sound -> {
            if (sound) {
                client.close();
                checkpoints.finish(
                        checkpoint.position(),
                        checkpoint.reigns(),
                        () -> applier.whenIdle(listener::onCheckpointFetched));
            } else {
                call(new Transfer.Damaged(checkpoint));
            }
        });
    }

    private Manifest downloading() {
        return Check.notNull(downloading, "the checkpoint that is being fetched");
    }

    private void fail(String reason) {
        LOG.info("Could not catch up from {}: {}", source, reason);
        if (downloading == null) {
            end();
        } else {
            checkpoints.abandon(this::end);
        }
    }

    private void end() {
        client.close();
        listener.onCatchUpEnded();
    }
}
