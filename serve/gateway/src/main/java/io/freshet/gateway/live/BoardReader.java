package io.freshet.gateway.live;

import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.mirror.Subscription;
import io.freshet.mirror.Update;
import io.freshet.runtime.Env;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A board's client, on that client's loop. Only the newest page waits for it, so a reader that is slow gets its steps merged, and takes no
 * more room than one that keeps up.
 */
final class BoardReader implements Subscription {
    private final boolean inOrder;
    private final Runnable onReady;
    private final AtomicBoolean isWaiting = new AtomicBoolean(true);
    private final Board board;
    private final Env env;
    private volatile @Nullable Page newest;
    private volatile @Nullable SqlError end;

    /** The board sets it before its first page, if the client resumes. From then on it is the reader's. */
    private List<Answer> had;

    private @Nullable Page taken;
    private boolean hasAnswers;

    BoardReader(LiveQueries hub, LiveRequest request, Runnable onReady) {
        this.inOrder = request.inOrder();
        this.onReady = onReady;
        this.had = Collections.nCopies(request.queries().size(), Answer.EMPTY);
        this.env = hub.cluster().env();
        this.board = new Board(hub, request, this);
    }

    void start() {
        env.execute(board::start);
    }

    void resumeWith(List<Answer> answers) {
        had = answers;
        hasAnswers = true;
    }

    void offer(Page page) {
        newest = page;
        wake();
    }

    void end(SqlError error) {
        end = error;
        wake();
    }

    private void wake() {
        if (isWaiting.getAndSet(false)) {
            onReady.run();
        }
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // A quiet board repeats its page.
    public @Nullable Update poll() {
        isWaiting.set(true);
        SqlError error = end;
        Page page = newest;
        if (page == null || page == taken) {
            if (error != null) {
                throw error.toException();
            }
            return null;
        }
        PageTurn turn = new PageTurn(had, page, !hasAnswers);
        hasAnswers = true;
        taken = page;
        had = page.answers();
        if (inOrder) {
            return turn;
        }
        Edit edit = turn.edit(0);
        return edit == null ? new Update(page.moment(), List.of()) : edit.asUpdate(page.moment());
    }

    @Override
    public @Nullable Moment latest() {
        return board.reached();
    }

    @Override
    public boolean isSlowed() {
        return board.isSlowed();
    }

    @Override
    public void close() {
        env.execute(board::close);
    }
}
