package io.freshet.source.voter;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.Env;
import io.freshet.source.BigTransaction;
import io.freshet.source.execute.Workspace;
import io.freshet.source.log.Changes;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.source.log.Receipt;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Logs one big transaction's changes as pieces, between other commits. */
final class PieceLog {
    /** A transaction that is just big enough to be prepared has this many pieces at least. */
    private static final int LEAST_PIECES = 10;

    /** For a commit that is too short to be paced, and so never waits for a long one's pieces. */
    private static final int MOST_UNPACED_IN_FLIGHT = 6;

    private final Env env;
    private final Proposer proposer;
    private final Preparations preparations;
    private final Workspace workspace;
    private final boolean isPrepared;

    private final RowBuilder piece = new RowBuilder();
    private @Nullable PiecePace pace;
    private Runnable onNews = () -> {};
    private Preparations.@Nullable Preparation preparation;

    /** The sequence number of its first entry, once that is committed. */
    private long start;

    private int pieceRows;
    private int proposed;
    private int inFlight;
    private boolean hasEnded;

    /** Begins the transaction, whose workspace may yet grow. */
    PieceLog(Env env, PrimaryParts parts, Workspace workspace, boolean isPrepared) {
        this.env = env;
        this.proposer = parts.proposer();
        this.preparations = parts.preparations();
        this.workspace = workspace;
        this.isPrepared = isPrepared;
        proposer.log(new LogEntry.Begin(), this::onBegun);
    }

    /**
     * The workspace is final, and its changes follow.
     *
     * @param pacedBy null if they are too few to be paced
     * @param listener is run when there may be room for more, or the seal may go
     */
    void open(@Nullable PiecePace pacedBy, Runnable listener) {
        pace = pacedBy;
        onNews = listener;
        // A piece that is read ahead must lie behind every commit whose rows it starts from.
        proposer.flush();
        if (preparation != null) {
            preparation.onGrown(tables(), workspace.loggedRows());
        }
    }

    boolean hasRoom() {
        return start != 0 && (pace == null ? inFlight < MOST_UNPACED_IN_FLIGHT : pace.hasRoom());
    }

    void add(long tableId, Slice key, @Nullable Slice oldRow, @Nullable Slice newRow) {
        Changes.append(piece, tableId, key, oldRow, newRow);
        if (piece.length() >= PiecePace.PIECE_BYTES || ++pieceRows >= preparations.leastRows() / LEAST_PIECES) {
            proposePiece();
        }
    }

    /** There are no more changes. */
    void finish() {
        if (piece.length() > 0) {
            proposePiece();
        }
        if (preparation != null && proposed > 0) {
            propose(new LogEntry.Logged(start), 0);
        }
    }

    boolean isEmpty() {
        return proposed == 0;
    }

    /** Whether the pieces are all committed, and nobody has the seal wait. */
    boolean maySeal() {
        return inFlight == 0 && (preparation == null || isEmpty() || !preparation.holdsSeal());
    }

    LogEntry.Seal seal(Receipt receipt) {
        end();
        return new LogEntry.Seal(start, List.of(receipt), tables());
    }

    void abort() {
        end();
        if (start != 0) {
            proposer.propose(new LogEntry.Abort(start));
        }
    }

    private List<Long> tables() {
        List<Long> tables = new ArrayList<>();
        workspace.forEachWrittenTable(table -> tables.add(table.id()));
        return tables;
    }

    private void end() {
        hasEnded = true;
        if (preparation != null) {
            preparation.end();
            preparation = null;
        }
    }

    private void onBegun(LogPoint point) {
        start = point.sequence();
        if (hasEnded) {
            abort();
        } else if (isPrepared) {
            BigTransaction.Id id = new BigTransaction.Id(start, point.lineage());
            preparation = preparations.begin(id, tables(), workspace.loggedRows(), () -> onNews.run());
        }
        onNews.run();
    }

    private void proposePiece() {
        long[] emptied = proposed++ == 0 ? workspace.emptiedTables() : new long[0];
        propose(new LogEntry.Piece(emptied, piece.toBytes(), start), piece.length());
        piece.clear();
        pieceRows = 0;
    }

    private void propose(LogEntry entry, int bytes) {
        // A piece with a long row counts for several.
        int weight = Math.max(1, bytes / PiecePace.PIECE_BYTES);
        long proposedNanos = env.nanoTime();
        inFlight += weight;
        if (pace != null) {
            pace.onProposed(bytes);
        }
        proposer.log(entry, point -> {
            inFlight -= weight;
            if (pace != null) {
                pace.onCommitted(point.sequence(), bytes, env.nanoTime() - proposedNanos);
            }
            start = start == 0 ? point.sequence() : start;
            if (preparation != null) {
                preparation.onLogged(point.sequence(), bytes, entry instanceof LogEntry.Logged);
            }
            onNews.run();
        });
    }
}
