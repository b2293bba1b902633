package io.freshet.gateway.session;

import io.freshet.gateway.statement.CachedStatement;
import io.freshet.gateway.wire.Frontend;
import io.freshet.sql.ast.Statement;
import java.util.Iterator;
import java.util.function.Predicate;

/** Whether what a session is running may lead to a commit of changes with no further word from its client. */
final class UnattendedCommit {
    private final Session session;
    private boolean writes;
    private boolean commits;
    private boolean streams;

    UnattendedCommit(Session session) {
        this.session = session;
    }

    /** The statement starts, or is part of the query string that does. */
    void note(CachedStatement statement) {
        writes |= PreparedStatement.mayWrite(statement)
                || statement.isDefinition()
                || statement.syntax() instanceof Statement.CopyIn;
        commits |= statement.commits();
    }

    /** A subscription sends long messages in slices, which no probe may come between. */
    void noteStream() {
        streams = true;
    }

    /** The client is told that it is its turn. */
    void noteAnswer() {
        writes &= session.transactions.inBlock();
        commits = false;
        streams = false;
    }

    boolean isAhead() {
        return session.isRunning()
                && !streams
                && !session.inbox.isAwaited()
                && (writes || mayBeWaiting(session.rerun::mayWrite))
                && (commits || !session.transactions.inBlock() || mayBeWaiting(session.rerun::commits));
    }

    private boolean mayBeWaiting(Predicate<Frontend.Request> kind) {
        if (session.inbox.mayHideAClose()) {
            return true;
        }
        for (Iterator<Frontend.Request> waiting = session.inbox.lookAhead(); waiting.hasNext(); ) {
            Frontend.Request request = waiting.next();
            if (request instanceof Frontend.Query || kind.test(request)) {
                return true;
            }
        }
        return false;
    }
}
