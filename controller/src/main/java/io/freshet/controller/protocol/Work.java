package io.freshet.controller.protocol;

import io.freshet.controller.placement.RangeReport;
import io.freshet.controller.placement.Run;
import io.freshet.controller.placement.WorkerId;
import io.freshet.plan.ViewDef;
import io.freshet.runtime.net.Protocol;
import java.time.Duration;
import java.util.List;

/** A worker's session with the controller's leader: reports go up, and orders come down. */
public final class Work {
    public static final Protocol<Report, Orders> PROTOCOL =
            Protocol.of("controller/work", 1, Report.class, Orders.class);
    public static final Duration REPORT_PERIOD = Duration.ofMillis(100);

    private Work() {}

    /** Every key range that the worker has, the failed ones too. */
    public record Report(WorkerId worker, List<RangeReport> ranges) {}

    /**
     * Sent at the start of a session and whenever it changes.
     *
     * @param start the runs that are new to this worker
     * @param keep every run that this worker should have; it stops the others
     */
    public record Orders(List<Build> start, List<Standing> keep) {}

    /** A run, with the definitions of its views and of every view that they read. */
    public record Build(Run run, List<ViewDef> definitions) {}

    /**
     * What is asked of a run right now.
     *
     * @param rank positive if the run should take the leases of its views, and 0 if it should stand by
     * @param dropped its views that no longer exist
     */
    public record Standing(long run, long rank, List<Long> dropped) {}
}
