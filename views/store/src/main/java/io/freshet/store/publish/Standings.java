package io.freshet.store.publish;

import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.Publishing;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a run knows of its views in one shard, from the leader's reports. */
final class Standings {
    /** How many ticks a sign of life from a fork's run counts for. It gives one at every tick. */
    private static final int HEARD_TICKS = 6;

    private final LongSet views;
    private List<long[]> members = List.of();
    private List<Cohort> cohorts = List.of();

    /** The last fork that was reported, and the tick at which its run last showed that it is alive. */
    private Publishing.@Nullable ForkStanding fork;

    private long forkHeardAt;

    Standings(long[] views) {
        this.views = new LongLinkedOpenHashSet(views);
    }

    /** The run's views that have not been dropped. */
    LongSet views() {
        return views;
    }

    List<Cohort> cohorts() {
        return cohorts;
    }

    /** Whether the shard has every view. It learns of new ones from the controller, perhaps after the run does. */
    boolean isComplete() {
        return cohorts.stream().mapToInt(cohort -> cohort.views().length).sum() == views.size();
    }

    /** The oldest version among the views that the shard has, or 0 if it has none. */
    long oldestVersion() {
        return cohorts.stream().mapToLong(Cohort::version).min().orElse(0);
    }

    Stream<Cohort> under(FencingToken token) {
        return cohorts.stream().filter(cohort -> cohort.isUnder(token));
    }

    LongSet heldUnder(FencingToken token) {
        return LongOpenHashSet.toSet(under(token).flatMapToLong(cohort -> Arrays.stream(cohort.views())));
    }

    /** The furthest that a step from this version may go, so that the run could go on from wherever the views are. */
    long leapLimit(long from, @Nullable Tenure own) {
        boolean hasReached = own != null && own.hasReachedEveryView();
        if (views.isEmpty() || (own != null && hasReached && own.views().size() == views.size())) {
            return Long.MAX_VALUE;
        }
        return isComplete()
                ? cohorts.stream()
                        .mapToLong(cohort -> own != null && hasReached && cohort.isUnder(own.token())
                                ? Long.MAX_VALUE
                                : cohort.leapLimit(from))
                        .min()
                        .orElse(0)
                : 0;
    }

    void update(Publishing.Report report, long tick) {
        if (report.cohorts() != null) {
            members = report.cohorts().stream().map(this::withoutDropped).toList();
        }
        List<Cohort> updated = new ArrayList<>();
        for (int i = 0; i < members.size(); i++) {
            Publishing.Standing standing = report.standings().get(i);
            if (members.get(i).length > 0) {
                long since = stillSince(standing.holder(), tick);
                updated.add(new Cohort(
                        members.get(i),
                        standing.version(),
                        standing.holder(),
                        since,
                        standing.next(),
                        announcedAt(standing.next(), tick)));
            }
        }
        cohorts = updated;
        Publishing.ForkStanding next = report.fork();
        if (next != null) {
            forkHeardAt = fork == null
                            || fork.signs() != next.signs()
                            || !fork.token().equals(next.token())
                    ? tick
                    : forkHeardAt;
            fork = next;
        } else if (!isSwitched()) {
            fork = null;
        }
    }

    /** The views' fork, if its run has been heard of lately. It may just have been switched. */
    Publishing.@Nullable ForkStanding liveFork(long tick) {
        return tick - forkHeardAt <= HEARD_TICKS ? fork : null;
    }

    /** Whether the last fork has become a lease of the views. */
    boolean isSwitched() {
        Publishing.ForkStanding last = fork;
        return last != null && cohorts.stream().anyMatch(cohort -> cohort.isUnder(last.token()));
    }

    void drop(long view) {
        views.remove(view);
        members = members.stream().map(this::withoutDropped).toList();
        cohorts = cohorts.stream()
                .map(old -> new Cohort(
                        withoutDropped(old.views()),
                        old.version(),
                        old.holder(),
                        old.stillSince(),
                        old.next(),
                        old.announcedAt()))
                .filter(cohort -> cohort.views().length > 0)
                .toList();
    }

    private long stillSince(Publishing.@Nullable Holder holder, long now) {
        if (holder == null) {
            return 0;
        }
        return cohorts.stream()
                .filter(cohort -> holder.equals(cohort.holder()))
                .mapToLong(Cohort::stillSince)
                .findFirst()
                .orElse(now);
    }

    private long announcedAt(Publishing.@Nullable LongStep step, long now) {
        for (Cohort cohort : cohorts) {
            if (step != null && step.equals(cohort.next())) {
                return cohort.announcedAt();
            }
        }
        return now;
    }

    private long[] withoutDropped(long[] ids) {
        return Arrays.stream(ids).filter(views::contains).toArray();
    }
}
