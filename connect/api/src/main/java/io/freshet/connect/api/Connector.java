package io.freshet.connect.api;

import io.freshet.plan.Catalog;
import io.freshet.plan.PostgresSourceDef;
import io.freshet.runtime.Env;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One kind of upstream, as a capture node needs it. */
public interface Connector {
    /** Starts to watch a source's servers, for as long as this loop leads its log. */
    Link link(Env loop, PostgresSourceDef source, Host host);

    /** Loads whatever a first takeover would otherwise wait for. It may block. */
    void rehearse(PostgresSourceDef source);

    /** Takes away what a dropped source has left upstream, and says what it could not. It may block. */
    List<String> remove(PostgresSourceDef source);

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

        /** A probe's readings wait for a {@link Observation.Batch} that has this ticket, and for the stream to reach a position. */
        void probe(long ticket, long position);

        /**
         * Asks the servers now, and tells which of the log's positions they have given up, if any. Any thread may call back, and none
         * does while that is in doubt.
         */
        void checkHistory(Consumer<@Nullable ReusedPositions> answer);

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

        /** Checks with the controller's quorum that the source is still so defined. It fails with a {@link Stall}. */
        CompletableFuture<Catalog> confirmSource();

        /** Calls back if the quorum confirms that this leadership still holds. */
        void whenLeadConfirmed(Runnable task);
    }
}
