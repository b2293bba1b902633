package io.freshet.controller.protocol;

import io.freshet.controller.load.Capacity;
import io.freshet.controller.load.RangeLoad;
import io.freshet.controller.placement.Part;
import io.freshet.controller.placement.RangeReport;
import io.freshet.controller.placement.Run;
import io.freshet.controller.placement.SavedRange;
import io.freshet.controller.placement.WorkerId;
import io.freshet.core.codec.Tag;
import io.freshet.runtime.health.Health;
import io.freshet.runtime.net.Protocol;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A worker's session with the controller's leader: reports go up, and orders come down. */
public final class Work {
    public static final Protocol<Report, Orders> PROTOCOL =
            Protocol.of("controller/work", 5, Report.class, Orders.class);
    /** How often a range measures its load. */
    public static final Duration LOAD_PERIOD = Duration.ofSeconds(1);

    private Work() {}

    /**
     * Every key range that the worker has, the failed ones too.
     *
     * @param loads by run; most reports have none
     * @param saved all its checkpoints, or null if they are as last reported in this session
     */
    public record Report(
            WorkerId worker,
            Capacity capacity,
            Health health,
            List<RangeReport> ranges,
            Map<Long, RangeLoad> loads,
            @Nullable List<SavedRange> saved) {}

    /**
     * Sent at the start of a session and whenever it changes.
     *
     * @param epoch the membership that the worker must have heard of first, to find its peers and its views' shards
     * @param start the runs that are new to this worker
     * @param keep every run that this worker should have; it stops the others
     * @param discard checkpoints to delete
     * @param atWork how many workers of its machine have runs
     */
    public record Orders(long epoch, List<Build> start, List<Standing> keep, List<SavedRange.Id> discard, int atWork) {}

    /** A run, with the definitions of its views and of every view that they read. */
    public record Build(Run run, PackedViews definitions) {}

    /**
     * What is asked of a run right now.
     *
     * @param rank positive if the run should take the leases of its views, and 0 if it should stand by
     * @param dropped its views that no longer exist, or that other groups have taken
     * @param cover null if the group lacks a ready holder or a ready standby
     * @param part null unless a big transaction is being prepared for the group
     */
    public record Standing(
            long run,
            long rank,
            List<Long> dropped,
            @Nullable Cover cover,
            @Nullable Part part) {}

    /** A run's part in keeping a costly view from holding up the others of its group. */
    public enum Cover {
        /** It holds the leases, and gives up such a view at once. */
        @Tag(1)
        COVERED,
        /** It stands by, and publishes the views that the holder gives up. */
        @Tag(2)
        COVERING
    }
}
