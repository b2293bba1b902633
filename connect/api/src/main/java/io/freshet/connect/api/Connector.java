package io.freshet.connect.api;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.SourceDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.runtime.Env;
import io.freshet.source.SourceProbe;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One kind of upstream. Every process has one of each, among its {@link Connectors}. */
public interface Connector {
    /** The word after {@code CREATE SOURCE ... FROM}, in lower case. It is stored, so it never changes. */
    String kind();

    /** The cluster version from which every node has this connector. */
    int since();

    /** Whether its positions count the bytes of a log, which a slot keeps on the servers. */
    default boolean hasSlots() {
        return false;
    }

    /** For a gateway's statements. */
    SourceAdmin admin();

    /** For a capture node: starts to watch a source's servers, for as long as this loop leads its log. */
    Link link(Env loop, SourceDef source, Host host);

    /**
     * As {@link #link}, when a source has been redefined during a leadership. It closes the last link, from which the new one may take what
     * has been learnt of the servers.
     */
    default Link relink(Link last, Env loop, SourceDef source, Host host) {
        last.close();
        return link(loop, source, host);
    }

    /** For a capture node: loads whatever a first takeover would otherwise wait for. It may block. */
    default void rehearse(SourceDef source) {}

    /** For the controller's leader. The probe closes the log when it is closed. A {@link TwoReadings} may do. */
    SourceProbe probe(Env loop, SourceDef source, CaptureLog log);

    /** Every voter of the controller calls this once for each source, so that its first probe as the leader is quick. */
    default void rehearseProbe(Env loop, SourceDef source) {}

    /** The first frontier that has every commit up to a position which a client has read from the upstream. */
    default long frontierOf(long position) {
        return position;
    }

    /**
     * For a gateway: what the log's cursor must pass to have all up to a place that a client has from the upstream, such as an offset.
     * It refuses with a {@link SqlException}.
     */
    default Predicate<Cursor> awaited(SourceDef source, Catalog catalog, String place) {
        throw new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "a source of the kind \"" + kind() + "\" gives its positions itself: put one in freshet.min_frontier");
    }

    /**
     * Whether such a place may come to name something else, as in a topic that is made again. A cursor then shows it only once the
     * upstream has been read afresh.
     */
    default boolean reusesPlaces() {
        return false;
    }

    /** One source's upstream, during one leadership. It is called on the loop, and never blocks. */
    interface Link {
        /**
         * Chooses a server, and proves that it continues the log. The last connection has been closed.
         *
         * @param observer any thread may call it. It first hears {@link Observation.Opened} or {@link Observation.Lost}.
         */
        Connection connect(Standing log, Consumer<Observation> observer);

        /** Reads what the log has kept of the tables. */
        Optional<Description> describe(Origin origin);

        /**
         * Takes what the source's probe has sent to {@link CaptureLog#judge}. A {@link Observation.Batch} must soon have this ticket or
         * a later one, and the stream must come as far as the readings.
         */
        ProbeReadings probe(long ticket, byte[] readings);

        /**
         * Asks the servers now, and tells which of the log's positions they have given up, if any. Any thread may call back, and none
         * does while that is in doubt. Those of a {@link Numbering} are never given up.
         */
        default void checkHistory(Consumer<@Nullable ReusedPositions> answer) {
            answer.accept(null);
        }

        /**
         * Asks whether the upstream is shutting down, and waits for this link's stream to confirm its last commits. No other node can
         * then open one. Any thread may call back.
         */
        default void checkAwaited(Consumer<Boolean> answer) {
            answer.accept(false);
        }

        /** What keeps part of the upstream from being read, though the rest is and has moments; or null. */
        default @Nullable String heldBack() {
            return null;
        }

        /** What has lately been seen of the servers. */
        SourceStatus.Servers servers();

        void close();
    }

    /** What a connector may ask of capture, from any thread. */
    interface Host {
        /** Where the committed log stands. The upstream may forget its changes up to the head, and no further. */
        Standing log();

        /** Freshet's catalog, as this node last heard of it. */
        Catalog catalog();

        /** The controller's monotonic clock, which counts outages too and is the same on every node. It is empty until it has been heard. */
        OptionalLong tickMicros();

        /** Checks with the controller's quorum that the source is still so defined. It fails with a {@link Stall}. */
        CompletableFuture<Catalog> confirmSource();

        /** What the committed tables say of these {@link StampedEdits}, which are not made. Edits of other kinds are passed over. */
        CompletableFuture<Set<Likeness>> compare(byte[] edits);

        /** Calls back if the quorum confirms that this leadership still holds. */
        void whenLeadConfirmed(Runnable task);
    }
}
