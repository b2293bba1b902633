package io.freshet.controller.protocol;

import io.freshet.catalog.CatalogDelta;
import io.freshet.consensus.Bookmark;
import io.freshet.core.Frontier;
import io.freshet.core.codec.Codec;
import io.freshet.core.codec.Since;
import io.freshet.core.codec.Tag;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.net.Protocol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stream that keeps a gateway's picture of the cluster up to date. */
public final class Watch {
    public static final Protocol<Request, Event> PROTOCOL =
            Protocol.of("controller/watch", 6, Request.class, Event.class);

    /** What views wait for while writes outrun them. Gateways then slow the writers of their sources down. */
    public static final String OVERRUN = "its workers, which can't keep up with the writes";

    /** The same, where the stores are the limit.  */
    public static final String STORES_OVERRUN = "the view stores, which can't keep up with the writes";

    /** The same, where fewer writes would not help. */
    public static final String CLOCK_OVERRUN =
            "its workers, which can't keep up with the rows that change as now() moves";

    /** The reasons for which writers are slowed. */
    public static final List<String> OVERRUNS_BY_WRITES = List.of(OVERRUN, STORES_OVERRUN);

    /** How the reason starts while now() is not the time of the clocks. Such views keep moving, so it is shown whatever their lag. */
    public static final String CLOCKS = "the controller's clocks";

    private Watch() {}

    public sealed interface Request {}

    /**
     * Starts the stream.
     *
     * @param version that of the catalog which the gateway has
     * @param known a place in the log at which that was the catalog, if it has heard of one
     */
    @Tag(1)
    public record Start(long version, @Nullable Bookmark known) implements Request {}

    /** Asks for nothing: the gateway plans with this version of the catalog from now on. */
    @Tag(2)
    public record Seen(long version) implements Request {}

    public sealed interface Event {}

    /** A session starts with these, unless the gateway has the catalog. */
    @Tag(6)
    public record Definitions(CatalogPieces.Piece piece) implements Event {}

    /** Completes the catalog that the {@link Definitions} began. */
    @Tag(1)
    public record RestOfCatalog(long version) implements Event {}

    /** What makes the catalog's next version. */
    @Tag(2)
    public record CatalogChanged(CatalogDelta delta) implements Event {}

    /** The same, encoded once for all gateways. */
    @Tag(260)
    @SuppressWarnings("ArrayRecordComponent") // It is never changed or compared.
    public record EncodedChange(byte[] encoded) implements Event {
        private static final Codec<CatalogChanged> CODEC = Codec.of(CatalogChanged.class);

        public static Event of(CatalogDelta delta) {
            return new EncodedChange(CODEC.encode(new CatalogChanged(delta)));
        }

        public CatalogDelta delta() {
            return CODEC.decode(encoded).delta();
        }
    }

    /** Gateways get each membership at first hand, since a view that has moved stalls until they know. */
    @Tag(3)
    public record Members(Membership membership) implements Event {}

    /** The controller's monotonic clock, the furthest logged position of each source, and how far its log has come. */
    @Tag(4)
    public record Pulse(long tickMicros, Frontier heads, TimeCheck time, Bookmark log) implements Event {}

    /** Whether the time of moments, which is now() in views, is ahead of the wall clocks. */
    public sealed interface TimeCheck {
        /** Anything less is a clock being adjusted. */
        long TOLERANCE_MICROS = 2_000_000;

        /** The leader has yet to read the clocks, so what was last said stands. */
        @Tag(1)
        record Unsure() implements TimeCheck {}

        /** It is not, or the other machines dispute it. */
        @Tag(2)
        record NotAhead() implements TimeCheck {}

        /** The voters' clocks and most machines' show this time or an earlier one. */
        @Tag(3)
        record Ahead(long clocksMicros) implements TimeCheck {}

        /** It has gone back to the clocks, which show this. Only views that have yet to get there are ahead. */
        @Tag(4)
        record WentBack(
                long clocksMicros,
                @Since(Leaps.SINCE) @Nullable Behind behind) implements TimeCheck {}

        /** The latest moment's now(), and what stands for that in its frontier. */
        record Behind(long nowMicros, long position, Leaps leaps) {}
    }

    /** Every group, with those that speak for a view after those that don't. Sent when any of it changes. */
    @Tag(5)
    @SuppressWarnings("ArrayRecordComponent") // It is never changed or compared.
    public record Groups(byte[] encoded) implements Event {
        private static final Codec<All> CODEC = Codec.of(All.class);

        private record All(List<Group> groups) {}

        /** They list every view, so they are encoded once for all gateways. */
        public static Groups of(List<Group> groups) {
            return new Groups(CODEC.encode(new All(groups)));
        }

        public List<Group> groups() {
            return CODEC.decode(encoded).groups();
        }
    }

    /**
     * Views that are computed together.
     *
     * @param workers those of the run that holds the leases, or is next in line
     * @param waitingFor why the views are stalled, or null if they are not
     * @param settled whether the group and its standby are built, and no other group is about to replace it
     * @param breakage what its one view needs, while that is stopped and rests between tries; otherwise null
     */
    public record Group(
            List<Long> views,
            List<String> workers,
            @Nullable String waitingFor,
            boolean settled,
            @Nullable String breakage) {}
}
