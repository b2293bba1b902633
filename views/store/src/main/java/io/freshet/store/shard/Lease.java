package io.freshet.store.shard;

import io.freshet.core.Moment;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.Publishing;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One run's right to move some views. Its steps start from the oldest of their versions, and each of the other views
 * waits until the steps reach it.
 */
public final class Lease {
    private final FencingToken token;
    private final long run;
    private final long rank;
    private final Timeline timeline;
    private final Set<StoredView> views = new LinkedHashSet<>();
    private final Set<StoredView> waiting = new LinkedHashSet<>();
    private @Nullable Moment moment;
    private @Nullable Staging staging;
    private long progress;
    private long renewals;

    Lease(Timeline timeline, long run, long rank, @Nullable Moment moment) {
        this.token = timeline.token();
        this.timeline = timeline;
        this.run = run;
        this.rank = rank;
        this.moment = moment;
    }

    public FencingToken token() {
        return token;
    }

    public Publishing.Holder holder() {
        return new Publishing.Holder(token, run, rank, progress, staging != null);
    }

    /** Rises whenever the holder shows that it is alive. */
    public long uses() {
        return progress + renewals;
    }

    @Nullable
    Moment moment() {
        return moment;
    }

    long version() {
        return moment == null ? 0 : moment.seq();
    }

    Timeline timeline() {
        return timeline;
    }

    Set<StoredView> views() {
        return views;
    }

    /** The views that don't ride it yet. */
    Set<StoredView> waiting() {
        return waiting;
    }

    @Nullable
    Staging staging() {
        return staging;
    }

    void setStaging(@Nullable Staging next) {
        staging = next;
    }

    void count(long pieces, long renewed) {
        progress += pieces;
        renewals += renewed;
    }

    void add(StoredView view) {
        view.moveTo(this);
        views.add(view);
        waiting.add(view);
    }

    void remove(StoredView view) {
        view.moveTo(null);
        views.remove(view);
        waiting.remove(view);
        if (staging != null) {
            staging.forget(view);
        }
    }

    /** Takes on the waiting views that stand exactly where the lease does, and returns them. */
    List<StoredView> pickUpWaiting() {
        if (moment == null || waiting.isEmpty()) {
            return List.of();
        }
        List<StoredView> reached = new ArrayList<>();
        for (StoredView view : waiting) {
            if (view.version() == moment.seq()) {
                view.ride(timeline, moment);
                reached.add(view);
            }
        }
        reached.forEach(waiting::remove);
        return reached;
    }

    /** Moves the riding views to this moment, together with any older ones, whose contents have been replaced. */
    void advance(Moment to) {
        for (StoredView view : waiting.isEmpty() ? List.<StoredView>of() : List.copyOf(waiting)) {
            Moment own = view.moment();
            if (view.version() < to.seq()) {
                view.ride(timeline, own == null ? to : own);
                waiting.remove(view);
            }
        }
        moment = to;
        staging = null;
    }
}
