package io.freshet.controller.protocol;

import io.freshet.consensus.write.Fate;
import io.freshet.consensus.write.TransactionId;
import io.freshet.controller.load.RunLoad;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.codec.Since;
import io.freshet.core.codec.Tag;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.net.Protocol;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A gateway's questions to the controller's leader. Each is safe to ask twice. */
public final class ControllerCalls {
    public static final Protocol<Request, Reply> PROTOCOL = Protocol.of("controller", 4, Request.class, Reply.class);

    private ControllerCalls() {}

    public sealed interface Request {}

    /** Asks for a {@link Series} of transaction ids that nobody else has had. */
    @Tag(1)
    public record NewSeries() implements Request {}

    /** Asks for the {@link Decided} fate of a transaction, which can't change the catalog afterwards if it has not yet. */
    @Tag(2)
    public record Decide(TransactionId transaction) implements Request {}

    /** Asks for a {@link CatalogVersion} that is confirmed with the quorum. */
    @Tag(3)
    public record GetCatalogVersion() implements Request {}

    /** Asks for a {@link FreshMoment}. */
    @Tag(4)
    public record TakeMoment() implements Request {}

    /**
     * Answered with {@link Members}, {@link Overtaken} or {@link Rejected}. A change of nothing asks for the current membership.
     *
     * @param epoch the only one to which the change may be made, so that no copy of it lands after a later change
     */
    @Tag(5)
    public record ChangeMembership(Membership.Change change, long epoch) implements Request {}

    /** Asks for the {@link Load}. */
    @Tag(6)
    public record GetLoad() implements Request {}

    /** Asks for the last logged moment at which the frontier's sources stood at its positions. */
    @Tag(7)
    public record FindMoment(Frontier frontier) implements Request {}

    /** Asks for a {@link LateMoment} of these sources that was taken at this tick or later. */
    @Tag(12)
    public record FindLateMoment(List<String> sources, long tickMicros) implements Request {}

    /** Tells of the sinks that a gateway runs, and asks for its {@link SinkLeases}. */
    @Tag(30)
    public record RenewSinks(List<SinkStatus> held) implements Request {}

    /** Asks for the {@link Sinks}. */
    @Tag(31)
    public record GetSinks() implements Request {}

    /** Has expiry go by the cluster's time from now on. Answered with {@link TimeAccepted} or {@link Rejected}. */
    @Tag(21)
    @Since(8)
    public record AcceptTime() implements Request {}

    /** Names the moments, by their numbers, at which the caller's readers may still read views. Answered with {@link Kept}. */
    @Tag(23)
    @Since(8)
    public record KeepAwaited(long[] moments) implements Request {
        public static final Duration PERIOD = Duration.ofMillis(250);
    }

    public sealed interface Reply {}

    @Tag(23)
    @Since(8)
    public record Kept() implements Reply {}

    @Tag(21)
    @Since(8)
    public record TimeAccepted(long micros) implements Reply {}

    /** The sinks that a gateway is to run, each with its token. */
    @Tag(30)
    public record SinkLeases(Map<Long, Long> tokens) implements Reply {}

    /** Every sink that has a holder. */
    @Tag(31)
    public record Sinks(List<SinkStatus> statuses) implements Reply {}

    /**
     * The furthest moment of some sources. Views over other sources may have passed it.
     *
     * @param moment null if there is none yet
     * @param isComing whether one of the sources is only behind
     */
    @Tag(12)
    public record LateMoment(@Nullable Moment moment, boolean isComing, long catalogVersion) implements Reply {}

    /** The moment, or null if the log has none. */
    @Tag(9)
    public record FoundMoment(@Nullable Moment moment) implements Reply {}

    /** Every run, with the oldest groups first. */
    @Tag(1)
    public record Load(List<RunLoad> runs) implements Reply {}

    @Tag(2)
    public record Series(long number) implements Reply {}

    @Tag(3)
    public record Decided(Fate fate) implements Reply {}

    @Tag(4)
    public record Members(Membership membership) implements Reply {}

    /** The membership has another epoch by now, and the change is not in effect. */
    @Tag(8)
    public record Overtaken(long epoch) implements Reply {}

    @Tag(5)
    public record CatalogVersion(long version) implements Reply {}

    @Tag(6)
    public record Rejected(SqlError error) implements Reply {}

    /** A moment that was taken after the request, over as many sources as answered.
     *
     * @param catalogVersion the catalog that tells which definitions of the views count at it
     * @param absent for each source that it lacks, the latest moment that has it
     * @param namedVersion the catalog from just before it was taken. It holds the first rows of every table in that one.
     */
    @Tag(7)
    public record FreshMoment(
            Moment moment, long catalogVersion, @Nullable List<Moment> absent, long namedVersion) implements Reply {}
}
