package io.freshet.store.shard;

import io.freshet.core.Check;
import io.freshet.core.Moment;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.Result;
import io.freshet.store.protocol.ViewDelta;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A shard's forks, and the commands under them. A view has at most one. Any refusal ends the fork, and leaves the views as they were. */
public final class ForkTable {
    private final Shard shard;
    private final ShardListener listener;
    private final Map<FencingToken, Fork> forks = new LinkedHashMap<>();

    ForkTable(Shard shard, ShardListener listener) {
        this.shard = shard;
        this.listener = listener;
    }

    public Collection<Fork> all() {
        return forks.values();
    }

    public @Nullable Fork find(FencingToken token) {
        return forks.get(token);
    }

    /** Views that don't exist are left out, as from a lease. One that is empty or stopped can't be forked. */
    Result open(Command.Fork request) {
        List<StoredView> views = Arrays.stream(request.views())
                .distinct()
                .mapToObj(shard.directory()::findRunning)
                .filter(Objects::nonNull)
                .toList();
        if (views.isEmpty()
                || views.stream()
                        .anyMatch(
                                view -> view.moment() == null || shard.parking().holds(view.id()))) {
            return new Result.Contested();
        }
        endThoseOf(views);
        Moment oldest = momentOf(Collections.min(views, Comparator.comparingLong(StoredView::version)));
        List<Long> stops = views.stream()
                .map(StoredView::version)
                .filter(version -> version > oldest.seq())
                .distinct()
                .sorted()
                .toList();
        Fork fork = new Fork(
                shard.leases().nextToken(), request.run(), new Fork.Place(oldest, stops, 0, 0), 0, shard.chores());
        install(fork, views);
        listener.onFork(ShardListener.ForkEvent.BEGUN, views);
        return LeaseTable.grantOf(fork.token(), views);
    }

    void install(Fork fork, List<StoredView> views) {
        forks.put(fork.token(), fork);
        for (StoredView view : views) {
            var _ = fork.drafts().of(view);
            view.setFork(fork);
        }
    }

    Result apply(Fork fork, Command.Leased command) {
        return switch (command) {
            case Command.Apply piece -> step(fork, piece);
            case Command.Switch request -> switchOver(fork, request);
            case Command.Renew _ -> {
                fork.countUse();
                yield new Result.Applied();
            }
            case Command.Abandon abandon -> {
                StoredView view = shard.directory().find(abandon.view());
                if (view != null && fork.equals(view.fork())) {
                    takeOut(view);
                }
                yield new Result.Applied();
            }
            case Command.Release _ -> end(fork, new Result.Applied());
        };
    }

    /** Takes the view out of its fork, if it has one. The others go on. */
    void takeOut(StoredView view) {
        Fork fork = view.fork();
        if (fork != null && fork.views().size() == 1) {
            end(fork);
        } else if (fork != null) {
            fork.views().remove(view);
            view.setFork(null);
            listener.onFork(ShardListener.ForkEvent.NARROWED, List.of(view));
        }
    }

    void endThoseOf(Collection<StoredView> views) {
        for (StoredView view : views) {
            Fork fork = view.fork();
            if (fork != null) {
                end(fork);
            }
        }
    }

    void end(Fork fork) {
        listener.onFork(ShardListener.ForkEvent.DROPPED, remove(fork));
    }

    /** A holder's step has changed the contents, so the differences change the other way. */
    void onStep(AppliedStep step) {
        if (forks.isEmpty()) {
            return;
        }
        for (ViewDelta delta : step.deltas()) {
            Difference difference = differenceOf(delta.view());
            if (difference != null) {
                difference.subtract(delta.rows());
            }
        }
        step.differences().forEach((view, changes) -> {
            Difference difference = differenceOf(view);
            if (difference != null) {
                difference.subtract(changes);
            }
        });
    }

    private @Nullable Difference differenceOf(long id) {
        StoredView view = shard.directory().find(id);
        return view == null ? null : view.forkedDifference();
    }

    private Result step(Fork fork, Command.Apply piece) {
        Fork.Place place = fork.place();
        long to = piece.to().seq();
        boolean isNextStep = piece.from() == fork.version() && (place.pieces() == 0 || place.next() == to);
        if (to <= fork.version() || (isNextStep && piece.index() < place.pieces())) {
            return new Result.AlreadyApplied();
        }
        if (!isNextStep || piece.replace() || piece.index() > place.pieces()) {
            return end(fork, new Result.OutOfOrder(fork.version(), place.pieces()));
        }
        if (!piece.to().frontier().covers(place.moment().frontier())
                || place.stops().stream().anyMatch(stop -> stop < to)) {
            return end(
                    fork,
                    new Result.OffSchedule(fork.views().iterator().next().ref().name()));
        }
        for (ViewDelta delta : piece.deltas()) {
            StoredView view = shard.directory().find(delta.view());
            try {
                if (view != null && fork.equals(view.fork())) {
                    fork.add(view, delta.rows());
                }
            } catch (ArithmeticException _) {
                return end(fork, StepApplier.overflow(delta));
            }
        }
        fork.moveOn(piece);
        return new Result.Applied();
    }

    /** Its cost grows with the number of views, and not with their differences. */
    private Result switchOver(Fork fork, Command.Switch request) {
        Moment to = fork.place().moment();
        if (to.seq() != request.version() || fork.place().pieces() > 0) {
            return end(fork, new Result.OutOfOrder(fork.version(), fork.place().pieces()));
        }
        List<StoredView> older =
                fork.views().stream().filter(view -> view.version() < to.seq()).toList();
        if (older.isEmpty()) {
            return end(fork, new Result.Contested());
        }
        fork.views().stream()
                .filter(view -> view.version() >= to.seq())
                .toList()
                .forEach(this::takeOut);
        for (StoredView view : older) {
            if (!to.frontier().covers(momentOf(view).frontier())) {
                return end(fork, new Result.OffSchedule(view.ref().name()));
            }
        }
        StoredView negative = fork.drafts().firstWithNegativeCount();
        if (negative != null) {
            return end(fork, new Result.NegativeCount(negative.ref().name()));
        }
        var _ = remove(fork);
        older.forEach(shard.leases()::free);
        Lease lease = new Lease(new Timeline(fork.token(), null), fork.run(), request.rank(), null);
        shard.leases().install(lease, older);
        lease.count(1, 0);
        lease.advance(to);
        shard.history()
                .append(
                        lease.timeline(),
                        AppliedStep.ofDifferences(
                                fork.token(), to, fork.drafts().install(), true));
        listener.onRegrouped(older);
        listener.onFork(ShardListener.ForkEvent.SWITCHED, older);
        return new Result.Applied();
    }

    private Result end(Fork fork, Result result) {
        end(fork);
        return result;
    }

    private List<StoredView> remove(Fork fork) {
        forks.remove(fork.token());
        fork.views().forEach(view -> view.setFork(null));
        return List.copyOf(fork.views());
    }

    private static Moment momentOf(StoredView view) {
        return Check.notNull(view.moment(), "the moment of a forked view");
    }
}
