package io.freshet.source.client;

import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.source.BigTransaction;
import io.freshet.source.Selection;
import io.freshet.source.SourceChanges;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.source.log.LogWalk;
import io.freshet.source.wire.ReadProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log with one big transaction's pieces ahead of its seal. No commit changes a row between its piece and the transaction's end, so
 * a piece may take effect at any time after the commits that precede it, and from the seal on the rows are the real ones.
 *
 * <p>It has two places in the log: one among the commits, and one, which may be far behind, among the pieces. Between them they see
 * every entry in order, so no commit that follows a discard is given.
 */
final class ReadAhead {
    private static final long NO_SEAL = Long.MAX_VALUE;
    private static final int STEP_BYTES = 1 << 20;
    private static final long QUIET_NANOS = Duration.ofMillis(300).toNanos();

    /** One read's changes, a megabyte or so at a time. */
    interface Walk {
        /** If there are none and it has not finished, the reader is told when to ask again. */
        List<LogWalk.Span> next();

        boolean isFinished();
    }

    private final Env env;
    private final BigTransaction.Id id;
    private final Selection selection;
    private final PushedLog.Cursor pushed;
    private final FetchedEntries commits;
    private final FetchedEntries pieces;
    private final Runnable onLost;
    private boolean hasAskedToLocate;

    /** The sequence number at which the first read begins, once a replica has said that the transaction had not ended there. */
    private @Nullable Long located;

    /** The furthest entry that has been looked at. */
    private @Nullable LogPoint seen;

    /** Every piece up to this entry has been given. */
    private @Nullable LogPoint taken;

    private long takenNanos;
    private boolean hasLastPiece;
    private long sealPosition = NO_SEAL;
    private SourceChanges.Progress progress;
    private boolean isLost;

    ReadAhead(
            Env env,
            String source,
            Selection selection,
            PushedLog.Cursor pushed,
            BigTransaction.Id id,
            Runnable onNews,
            Runnable onLost) {
        this.env = env;
        this.id = id;
        this.selection = selection;
        this.pushed = pushed;
        this.onLost = onLost;
        this.commits = new FetchedEntries(env, source, selection, pushed, onNews, this::lose);
        this.pieces = new FetchedEntries(env, source, selection, pushed, onNews, this::lose);
        this.takenNanos = env.nanoTime();
        this.progress = new SourceChanges.Progress(through(), false, NO_SEAL);
    }

    SourceChanges.Progress progress() {
        return progress;
    }

    /** Whether reads can go on from this position. The first must wait to hear that the seal is not behind it. */
    boolean isLocatedAt(long position) {
        if (!hasAskedToLocate) {
            hasAskedToLocate = true;
            commits.ask(new ReadProtocol.Locate(position, id.start()), chunk -> {
                ReadProtocol.Located answer = (ReadProtocol.Located) chunk;
                if (answer.hasEnded()) {
                    lose();
                } else {
                    located = answer.sequence();
                }
            });
        }
        return located != null;
    }

    Walk changes(long after, long upto) {
        long start = seen != null && seen.head() > after ? seen.sequence() - 1 : seenSequence();
        LogWalk walk = new LogWalk(new Watched(upto), start, new ReadProtocol.LogRange(after, 0, upto))
                .onlyOf(selection)
                .without(id.start(), hasLastPiece ? Long.MAX_VALUE : through());
        return new Walk() {
            @Override
            public List<LogWalk.Span> next() {
                return walk.next();
            }

            @Override
            public boolean isFinished() {
                return walk.isFinished();
            }
        };
    }

    Walk pieces(long upto, long maxBytes) {
        return new Pieces(upto, maxBytes);
    }

    /** A read that ends at this position has been delivered. */
    void onComplete(long upto) {
        boolean isSealed = sealPosition <= upto;
        progress = isSealed
                ? new SourceChanges.Progress(seenSequence(), true, sealPosition)
                : new SourceChanges.Progress(through(), hasLastPiece, NO_SEAL);
        if (isSealed) {
            close();
        } else {
            pushed.keepAfter(hasLastPiece ? seenSequence() : through(), seenSequence() - 1);
        }
        pushed.pass(upto);
    }

    void close() {
        pushed.keepAfter(Long.MAX_VALUE, Long.MAX_VALUE);
        commits.close();
        pieces.close();
    }

    private long through() {
        return taken == null ? id.start() - 1 : taken.sequence();
    }

    private long seenSequence() {
        return seen == null ? Check.notNull(located, "where reading ahead begins") : seen.sequence();
    }

    /** Looks at an entry for the first time, and says whether the transaction may still commit. */
    private boolean see(CommittedEntry next) {
        if (seen != null && !next.follows(seen)) {
            return false;
        }
        seen = next.point();
        if (sealPosition != NO_SEAL || seen.sequence() < id.start()) {
            return true;
        }
        if (next.entry() instanceof LogEntry.Sealing seal && seal.firstPiece() == id.start()) {
            sealPosition = seen.head();
        }
        return !next.entry().discards(id.start());
    }

    private void lose() {
        if (!isLost) {
            isLost = true;
            onLost.run();
        }
    }

    /** The entries of a read of changes. */
    private final class Watched implements LogWalk.Entries {
        private final long upto;

        Watched(long upto) {
            this.upto = upto;
        }

        @Override
        public @Nullable CommittedEntry get(long sequence) {
            CommittedEntry entry = commits.get(sequence, upto);
            // A replica that has proved the position and lacks the entry has another history.
            if (entry == null ? !commits.fetch(sequence, upto) : sequence > seenSequence() && !see(entry)) {
                lose();
            }
            return isLost ? null : entry;
        }

        @Override
        public boolean isMissing() {
            return false;
        }
    }

    /** The next pieces that lie before the commit after a position. */
    private final class Pieces implements Walk {
        private final long upto;
        private long bytesLeft;
        private boolean isAtEnd;

        Pieces(long upto, long maxBytes) {
            this.upto = upto;
            this.bytesLeft = maxBytes;
        }

        @Override
        public boolean isFinished() {
            return isAtEnd || bytesLeft <= 0;
        }

        @Override
        public List<LogWalk.Span> next() {
            List<LogWalk.Span> spans = new ArrayList<>();
            long stopAt = bytesLeft - STEP_BYTES;
            while (!isFinished() && bytesLeft > stopAt && !isLost) {
                // After the last piece, only a discard is looked for.
                CommittedEntry next = entry((hasLastPiece ? seenSequence() : through()) + 1);
                if (next == null) {
                    break;
                }
                if (next.point().head() > upto) {
                    isAtEnd = true;
                } else if (!take(next)) {
                    lose();
                } else if (next.entry() instanceof LogEntry.Piece piece && piece.isOf(id.start())) {
                    spans.add(LogWalk.Span.of(piece, upto));
                    bytesLeft -= piece.changes().length;
                }
            }
            return spans;
        }

        private @Nullable CommittedEntry entry(long sequence) {
            CommittedEntry entry = pieces.get(sequence, upto);
            if (entry != null) {
                takenNanos = env.nanoTime();
            } else if (!pushed.endsBefore(sequence)) {
                isAtEnd = !pieces.fetch(sequence, upto);
            } else {
                isAtEnd = true;
                if (env.nanoTime() - takenNanos > QUIET_NANOS) {
                    takenNanos = env.nanoTime();
                    pieces.poll(sequence, upto);
                }
            }
            return entry;
        }

        /** Passes an entry, and says whether the transaction may still commit. */
        private boolean take(CommittedEntry next) {
            if (hasLastPiece) {
                return see(next);
            }
            if (taken == null ? next.point().lineage() != id.lineage() : !next.follows(taken)) {
                return false;
            }
            taken = next.point();
            hasLastPiece = next.entry() instanceof LogEntry.Logged(long start) && start == id.start();
            if (taken.sequence() <= seenSequence()) {
                return true;
            }
            if (taken.sequence() == id.start()) {
                // The entries before it take no position that has not been read, and end no part of it.
                seen = null;
            }
            return see(next);
        }
    }
}
