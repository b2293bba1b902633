package io.freshet.store.protocol;

import io.freshet.core.codec.Tag;
import io.freshet.runtime.net.Protocol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The conversation between a publisher and a shard's leader. */
public final class Publishing {
    public static final Protocol<Request, Reply> PROTOCOL = Protocol.of("store.publish", 3, Request.class, Reply.class);

    private Publishing() {}

    public sealed interface Request {}

    /** Asks for reports on these views. */
    @Tag(1)
    public record Watch(long[] views) implements Request {}

    @Tag(2)
    public record Submit(long id, Command command) implements Request {}

    /**
     * The holder is at work on the step between these versions. It says so again and again while that takes long. It is passed on
     * to other runs, and is never logged.
     *
     * @param late whether it is still computing, and too slowly for a standby to leave the step to it
     */
    @Tag(3)
    public record Announce(FencingToken token, long from, long to, boolean late) implements Request {}

    /**
     * The run with this fork is alive. It says so at every tick. That is passed on to other runs, and is never logged.
     *
     * @param settling whether it has taken all of the big change, and wants to know how far the mirrors are
     */
    @Tag(160)
    public record Forking(FencingToken token, boolean settling) implements Request {}

    public sealed interface Reply {}

    /** Answers come in the order of submission, and in order with reports. A report follows each Acquire's. */
    @Tag(1)
    public record Answer(long id, Result result) implements Reply {}

    /**
     * Where the watched views that exist stand. A cohort is the views that share a lease and a version.
     *
     * @param cohorts each cohort's views, or null if they are as last reported
     * @param standings one for each cohort
     * @param fork that of the first of the views that has one
     */
    @Tag(2)
    public record Report(
            @Nullable List<long[]> cohorts,
            List<Standing> standings,
            @Nullable ForkStanding fork) implements Reply {}

    /**
     * A fork as runs see it.
     *
     * @param signs how many times its run has said {@link Forking} to this leader
     * @param mirrored the version up to which the mirrors that answer have taken its differences, or 0
     */
    public record ForkStanding(
            FencingToken token, long run, long version, boolean settling, long signs, long mirrored) {}

    /** A cohort's version, its lease unless it is free, and its next step if that has been announced. */
    public record Standing(
            long version, @Nullable Holder holder, @Nullable LongStep next) {}

    /** The last {@link Announce} under a lease, and how many there have been. */
    public record LongStep(long from, long to, boolean late, long announcements) {}

    /**
     * A lease as others see it.
     *
     * @param rank the run's preference when it took the lease; 0 for a standby
     * @param progress how many pieces have been applied under it
     * @param staging whether it is in the middle of a step of many pieces
     */
    public record Holder(FencingToken token, long run, long rank, long progress, boolean staging) {}
}
