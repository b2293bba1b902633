package io.freshet.consensus.member;

import io.freshet.consensus.storage.CheckpointLog;
import io.freshet.consensus.storage.CheckpointLog.Manifest;
import io.freshet.consensus.storage.FilePart;
import io.freshet.consensus.storage.LogEntry;
import io.freshet.consensus.storage.RaftLog;
import io.freshet.runtime.Env;
import io.freshet.runtime.admin.CatchUpBudget;
import io.freshet.runtime.disk.DiskException;
import io.freshet.runtime.net.Calls;
import io.freshet.runtime.net.Calls.Responder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Serves {@link Transfer}. It gives only what is committed, so it need not be the leader. If it finds its own files
 * damaged, it writes a new checkpoint from memory, which serves the peer's next try and mends the disk. Memory has no
 * copy of a map on disk, so if one of those is damaged the node stops, and starts again by fetching from the others.
 */
final class TransferServer implements Calls.Handler<Transfer.Request, Transfer.Reply> {
    private static final int PAGE_BYTES = 2 << 20;
    private static final String REPLACED = "it has replaced the checkpoint";

    private final Env env;
    private final RaftLog ledger;
    private final CheckpointLog checkpoints;
    private final Checkpointer checkpointer;
    private final Map<String, CatchUpBudget> budgets = new HashMap<>();

    TransferServer(Env env, RaftLog ledger, CheckpointLog checkpoints, Checkpointer checkpointer) {
        this.env = env;
        this.ledger = ledger;
        this.checkpoints = checkpoints;
        this.checkpointer = checkpointer;
    }

    @Override
    public void handle(Transfer.Request request, Responder<Transfer.Reply> responder) {
        checkpointer.pinForPeer();
        switch (request) {
            case Transfer.EntriesAfter entries -> sendEntries(entries.index(), responder);
            case Transfer.PiecesFrom pieces -> sendPieces(pieces.checkpoint(), pieces.piece(), responder);
            case Transfer.FileOf file -> sendFile(file.checkpoint(), file.part(), responder);
            case Transfer.Damaged damaged -> verify(damaged.checkpoint(), responder);
        }
    }

    private void sendEntries(long afterIndex, Responder<Transfer.Reply> responder) {
        long committed = ledger.committed().index();
        if (afterIndex >= committed) {
            responder.accept(new Transfer.Entries(List.of(), committed));
            return;
        }
        ledger.read(afterIndex, PAGE_BYTES, page -> {
            Manifest checkpoint = checkpoints.latest();
            if (page != null) {
                List<LogEntry> entries = page.stream()
                        .map(RaftLog.Stored::entry)
                        .filter(entry -> entry.index() <= committed)
                        .toList();
                long bytes = entries.stream().mapToLong(LogEntry::sizeBytes).sum();
                budgetFor(responder)
                        .spendOnLog(
                                bytes,
                                entries.size(),
                                committed,
                                () -> responder.accept(new Transfer.Entries(entries, committed)));
            } else if (checkpoint != null && checkpoint.position().index() > afterIndex) {
                responder.accept(new Transfer.UseCheckpoint(checkpoint));
            } else {
                checkpointer.request();
                responder.refuse("its log is damaged");
            }
        });
    }

    private void sendPieces(Manifest checkpoint, long first, Responder<Transfer.Reply> responder) {
        checkpoints.read(checkpoint, first, pieces -> {
            if (pieces != null) {
                long bytes = pieces.stream().mapToLong(piece -> piece.length).sum();
                budgetFor(responder)
                        .spend(bytes, () -> responder.accept(new Transfer.Pieces(checkpoint, first, pieces)));
            } else if (checkpoint.equals(checkpoints.latest())) {
                checkpointer.request();
                responder.refuse("its checkpoint is damaged");
            } else {
                responder.refuse(REPLACED);
            }
        });
    }

    private void sendFile(Manifest checkpoint, FilePart part, Responder<Transfer.Reply> responder) {
        checkpoints.read(checkpoint, part, bytes -> {
            if (bytes == null) {
                verify(checkpoint, responder);
            } else {
                budgetFor(responder).spend(bytes.length, () -> responder.accept(new Transfer.FileBytes(bytes)));
            }
        });
    }

    private CatchUpBudget budgetFor(Responder<Transfer.Reply> responder) {
        return budgets.computeIfAbsent(responder.peer(), peer -> new CatchUpBudget(env, peer));
    }

    private void verify(Manifest checkpoint, Responder<Transfer.Reply> responder) {
        if (!checkpoint.equals(checkpoints.latest())) {
            responder.refuse(REPLACED);
            return;
        }
        checkpoints.verifyMaps(checkpoint, sound -> {
            if (!sound && checkpoint.equals(checkpoints.latest())) {
                throw new DiskException("the disk has spoiled the files of a checkpoint", null);
            }
            responder.refuse(sound ? "its checkpoint was damaged on the way" : REPLACED);
        });
    }
}
