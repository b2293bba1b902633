package io.freshet.store.serve;

import io.freshet.consensus.Bookmark;
import io.freshet.consensus.ReplicatedGroup;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.Result;
import io.freshet.store.shard.Parking;
import io.freshet.store.shard.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A leader's part in {@link Parking}: it parks the views that the controller has stopped, and wakes them for a run that could go on. */
final class StoppedViews {
    private final ReplicatedGroup<?> group;
    private final Shard shard;
    private final BiConsumer<Command, Consumer<Result>> proposer;
    private final List<Long> toPark = new ArrayList<>();

    /** No view was woken by a later entry. */
    private long wokenAt;

    private long witnessedAt = -1;

    StoppedViews(ReplicatedGroup<?> group, Shard shard, BiConsumer<Command, Consumer<Result>> proposer) {
        this.group = group;
        this.shard = shard;
        this.proposer = proposer;
        this.wokenAt = group.bookmark().index();
    }

    void stopped(List<Long> views) {
        toPark.clear();
        toPark.addAll(views);
    }

    void witnessed(Bookmark logged) {
        if (group.continues(logged)) {
            witnessedAt = Math.max(witnessedAt, logged.index());
        }
    }

    /** A stopped run's lease may take a while to end. */
    void park() {
        List<Long> due = toPark.stream().filter(shard::mayPark).toList();
        if (toPark.removeAll(due)) {
            proposer.accept(new Command.Park(due), _ -> {});
        }
    }

    /** Whether the request may be proposed now. If not, it may soon. */
    boolean admit(Command.Acquire request) {
        List<Long> parked =
                shard.parking().parked().stream().filter(request::isFor).toList();
        if (!parked.isEmpty()) {
            proposer.accept(
                    new Command.Wake(parked), _ -> wokenAt = group.bookmark().index());
            return false;
        }
        return witnessedAt >= wokenAt || shard.parking().waking().stream().noneMatch(request::isFor);
    }
}
