package io.freshet.gateway.session;

import io.freshet.core.SqlState;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.limit.Claim;
import io.freshet.gateway.wire.Frontend;
import io.freshet.sql.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The way back to the start of a transaction that writes, for as long as its client has been sent nothing of it. Such a
 * transaction is run again when it conflicts, so writes that arrive together with their commit never do.
 */
final class Rerun {
    private static final int MAX_RERUNS = 20;
    private static final long MAX_REQUEST_BYTES = Math.min(32 << 20, Claim.SHARED_BYTES / 16);

    private static final Pattern NO_WRITE = Pattern.compile(
            "\\s*(select|values|table|show|set|begin|commit|declare|fetch|close)\\b", Pattern.CASE_INSENSITIVE);

    private final Session session;
    private final List<Frontend.Request> requests = new ArrayList<>();
    private final Claim memory = new Claim();
    private @Nullable Runnable restart;
    private @Nullable Boolean writeFollows;
    private long requestBytes;
    private boolean possible;
    private boolean writes;
    private long flushes;
    private int outputSize;
    private long heldCursorUses;
    private long catalogVersion;
    private int reruns;
    private long firstConflictNanos;
    private boolean rewound;

    Rerun(Session session) {
        this.session = session;
    }

    /**
     * Call it before each request or statement. If no transaction is open, this is where the next would start again. So it is
     * for a block whose BEGIN has been answered, and nothing else.
     */
    boolean markIfIdle() {
        boolean idle = session.transactions.isIdle();
        if (!idle && (isPossible() || !session.transactions.isInFreshBlock() || !session.portals.areHeldOrSpent())) {
            return false;
        }
        forget();
        restart = idle ? null : session.transactions.restart();
        possible = true;
        flushes = session.output.flushes();
        outputSize = session.output.size();
        heldCursorUses = session.portals.heldUses();
        catalogVersion = session.cluster.catalog().version();
        session.prepared.mark();
        reruns = rewound ? reruns : 0;
        rewound = false;
        return true;
    }

    /** Keeps a message of the extended protocol. */
    void record(Frontend.Request request) {
        if (isPossible()) {
            requestBytes += Inbox.weight(request);
            requests.add(request);
        }
        if (!isPossible() || requestBytes > MAX_REQUEST_BYTES || !memory.tryKeep(requestBytes)) {
            forget();
        } else if (request instanceof Frontend.Execute && isWriteAhead()) {
            noteWrite();
        }
    }

    /** The transaction writes, or has a write among the statements that have arrived. */
    void noteWrite() {
        writes = true;
        if (isPossible()) {
            session.output.hold();
        }
    }

    /** Whether a Flush should be left to the Sync, which has arrived. Nothing could be taken back after it. */
    boolean defersFlush() {
        return isPossible() && session.inbox.hasSync() && (writes || isWriteAhead());
    }

    private boolean isWriteAhead() {
        if (!writes && writeFollows == null && session.inbox.hasSync()) {
            writeFollows = session.inbox.upToSync().anyMatch(this::mayWrite);
        }
        return Boolean.TRUE.equals(writeFollows);
    }

    /** This goes by a text's first word, since a wrong guess only delays an answer. */
    boolean mayWrite(Frontend.Request request) {
        return switch (request) {
            case Frontend.Parse parse -> !NO_WRITE.matcher(parse.sql()).lookingAt();
            case Frontend.Bind bind -> session.prepared.mayWrite(bind.statement());
            case Frontend.Execute execute -> {
                Portal portal = session.portals.find(execute.portal());
                yield portal != null && !portal.started && portal.statement.mayWrite();
            }
            default -> false;
        };
    }

    /** There is no way back from here. */
    void forget() {
        possible = false;
        writes = false;
        writeFollows = null;
        requests.clear();
        session.prepared.forgetMark();
        if (requestBytes > 0) {
            requestBytes = 0;
            memory.release();
        }
    }

    /**
     * Call it before {@link #rewind}. A moment that lacked a source is worth another try only once the source is back.
     *
     * @param commitFollows whether a COMMIT is among the statements that have arrived, or may be arriving
     * @return the failure, or what ended the wait for the source
     */
    CompletableFuture<Throwable> outlastAbsence(Throwable failure, BooleanSupplier commitFollows) {
        String absent = session.transactions.absentSource();
        if (absent == null
                || !mayRewind(failure)
                || (session.transactions.inBlock() && !commitFollows.getAsBoolean())) {
            return CompletableFuture.completedFuture(failure);
        }
        return session.step(job -> session.transactions.awaitReturn(job, absent))
                .handle((_, ended) -> ended != null ? ended : failure);
    }

    /** Whether a COMMIT is among the pipeline's messages that have arrived. */
    boolean isCommitAhead() {
        return session.inbox.upToSync().anyMatch(this::commits);
    }

    boolean commits(Frontend.Request request) {
        return switch (request) {
            case Frontend.Parse parse -> Sql.startsWithCommit(parse.sql());
            case Frontend.Bind bind -> session.prepared.commits(bind.statement());
            default -> false;
        };
    }

    /** Whether the pipeline's end has yet to be read, and its client has asked for no answer. A long one's COMMIT is out of sight. */
    boolean isMoreToCome() {
        return !session.inbox.hasSync() && session.inbox.upToSync().noneMatch(Frontend.Flush.class::isInstance);
    }

    /** If this is a conflict that the client needn't see, takes the session back to the mark, and says so. */
    boolean rewind(Throwable failure) {
        if (!mayRewind(failure)) {
            return false;
        }
        if (restart == null) {
            session.transactions.rollback();
        } else {
            restart.run();
        }
        session.output.cut(outputSize);
        session.prepared.restore();
        session.inbox.putBack(requests);
        if (reruns == 0) {
            firstConflictNanos = session.cluster.env().nanoTime();
        }
        session.transactions.expectRerun(awaitsALaggard() ? reruns : ++reruns);
        rewound = true;
        forget();
        return true;
    }

    /** A try that gave way doesn't count, for as long as a statement would wait. */
    private boolean awaitsALaggard() {
        long timeout = TimeUnit.MILLISECONDS.toNanos(session.settings.statementTimeoutMillis());
        return session.transactions.lastGaveWay()
                && (timeout == 0 || session.cluster.env().nanoTime() - firstConflictNanos < timeout);
    }

    private boolean mayRewind(Throwable failure) {
        return mayPass(failure) && writes && isPossible() && reruns != MAX_RERUNS;
    }

    /** A source also refuses a plan that DDL has overtaken, though the statement may suit the new catalog. */
    private boolean mayPass(Throwable failure) {
        boolean missing = Futures.hasState(failure, SqlState.UNDEFINED_TABLE)
                || Futures.hasState(failure, SqlState.UNDEFINED_COLUMN);
        return missing
                ? catalogVersion != session.cluster.catalog().version()
                : Futures.hasState(failure, SqlState.SERIALIZATION_FAILURE);
    }

    private boolean isPossible() {
        return possible && flushes == session.output.flushes() && heldCursorUses == session.portals.heldUses();
    }
}
