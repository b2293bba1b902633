package io.freshet.gateway.live;

import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.Effort;
import io.freshet.gateway.async.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One query of a board, or a subquery of that. It uses the series of what the query is, given its subqueries' present answers. */
final class Binding {
    /** How often it may change its series on the way to one page. A subquery that changes at every step would outrun any new series. */
    private static final int MOST_CHANGES = 2;

    private final LiveQueries hub;
    private final Board board;
    private final LiveQuery query;
    private final Track track;
    private final List<Subquery> subqueries;
    private final List<Binding> inner;
    private List<Answer> innerAnswers = List.of();
    private @Nullable Series series;
    private @Nullable Answer answer;
    private @Nullable Moment answeredAt;
    private int changes;
    private @Nullable Moment fetchedFor;
    private @Nullable CompletableFuture<Answer> fetched;

    Binding(LiveQueries hub, Board board, LiveQuery query, Set<Track> tracks) {
        this.hub = hub;
        this.board = board;
        this.query = query;
        this.track = hub.trackOf(query, board.catalog());
        this.subqueries = query.subqueries();
        tracks.add(track);
        this.inner = subqueries.stream()
                .map(subquery -> new Binding(hub, board, subquery.rows(), tracks))
                .toList();
    }

    /** The answers of these at a moment, or null if any is not at hand yet. The board will then be told to look again. */
    static @Nullable List<Answer> answersAt(List<Binding> bindings, Moment moment) {
        List<Answer> answers = new ArrayList<>(bindings.size());
        for (Binding binding : bindings) {
            Answer found = binding.answerAt(moment);
            if (found != null) {
                answers.add(found);
            }
        }
        return answers.size() == bindings.size() ? answers : null;
    }

    @SuppressWarnings("ReferenceEquality") // A board keeps the instance of its target.
    private @Nullable Answer answerAt(Moment moment) {
        // Its series may forget it while the board waits for another.
        if (answer != null && moment == answeredAt && board.isWaiting()) {
            return answer;
        }
        answer = null;
        answeredAt = moment;
        List<Answer> given = inner.isEmpty() ? List.of() : answersAt(inner, moment);
        if (given == null) {
            return null;
        }
        Series own = seriesFor(given);
        answer = switch (own.at(moment)) {
            case Series.Known known -> known.answer();
            case Series.Later _ -> {
                own.await(board);
                board.awaitTick();
                yield null;
            }
            case Series.Skipped skipped ->
                board.doesWithout(own, skipped.next(), changes > MOST_CHANGES) ? null : fetch(own, moment);
        };
        return answer;
    }

    private Series seriesFor(List<Answer> given) {
        Series old = series;
        if (old != null && given.equals(innerAnswers)) {
            return old;
        }
        Series next = hub.seriesOf(
                track,
                new Effort()
                        .ifLight(() -> Allowance.within(() -> query.closed(subqueries, given)))
                        .orElseThrow(
                                () -> new SqlException(
                                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                                        "the live query computes too much from the rows of a subquery: compute that in the subquery's own columns")));
        innerAnswers = given;
        if (!next.equals(old)) {
            leaveSeries();
            next.add(this);
            series = next;
            fetched = null;
            changes++;
        }
        return next;
    }

    private @Nullable Answer fetch(Series from, Moment moment) {
        if (fetched == null || !moment.equals(fetchedFor)) {
            fetched = from.fetch(moment);
            fetchedFor = moment;
            if (!fetched.isDone()) {
                Futures.onDone(fetched, () -> hub.attend(board));
            }
        }
        if (fetched.isCompletedExceptionally()) {
            throw Futures.toError(fetched.exceptionNow()).toException();
        }
        return fetched.isDone() ? fetched.resultNow() : null;
    }

    /** Whether the answer that it last gave holds until its series says otherwise. */
    boolean isSettled() {
        boolean isSettled = series != null && answer != null && series.endsWith(answer);
        for (int i = 0; isSettled && i < inner.size(); i++) {
            isSettled = inner.get(i).isSettled();
        }
        return isSettled;
    }

    boolean isSlowed() {
        return (series != null && series.isSlowed()) || inner.stream().anyMatch(Binding::isSlowed);
    }

    /** Its board has had all its answers. */
    void onArrived() {
        changes = 0;
        for (int i = 0; i < inner.size(); i++) {
            inner.get(i).onArrived();
        }
    }

    void onChanged() {
        board.onChanged();
    }

    void close() {
        leaveSeries();
        inner.forEach(Binding::close);
    }

    private void leaveSeries() {
        if (series != null) {
            series.remove(this);
            series = null;
        }
    }
}
