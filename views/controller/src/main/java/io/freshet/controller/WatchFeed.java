package io.freshet.controller;

import io.freshet.controller.protocol.Watch;
import io.freshet.runtime.net.Link;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One gateway's stream: the catalog, as fast as its link takes it, and then each event in turn. */
final class WatchFeed {
    /** A gateway that takes nothing for this many pulses, or falls this many events behind, starts afresh when it is back. */
    private static final int MOST_STALLED_PULSES = 100;

    private static final int MOST_WAITING = 1000;

    private final Link<Watch.Event> link;
    /** Null once it has all been sent. */
    private @Nullable EncodedCatalog catalog;

    private int nextPiece;
    private final Deque<Watch.Event> waiting = new ArrayDeque<>();
    private final Executor turns;
    private int stalledPulses;
    private boolean awaitsTurn;

    /**
     * Each piece of the catalog but the first waits for one of the {@code turns}, since a fast link would take them all at once.
     *
     * @param catalog null if the gateway has it
     */
    WatchFeed(Link<Watch.Event> link, @Nullable EncodedCatalog catalog, Executor turns) {
        this.link = link;
        this.turns = turns;
        if (catalog != null) {
            this.catalog = catalog.has(0) ? catalog : null;
            waiting.add(new Watch.RestOfCatalog(catalog.version()));
        }
    }

    /** The catalog that it is sending, if that has this version. */
    Optional<EncodedCatalog> sending(long version) {
        return Optional.ofNullable(catalog).filter(encoded -> encoded.version() == version);
    }

    boolean isOpen() {
        return link.isOpen();
    }

    void send(Watch.Event event) {
        if (!(event instanceof Watch.CatalogChanged || event instanceof Watch.EncodedChange)) {
            waiting.removeIf(event.getClass()::isInstance);
        }
        waiting.add(event);
        stalledPulses += event instanceof Watch.Pulse && !awaitsTurn ? 1 : 0;
        pump();
        if (stalledPulses > MOST_STALLED_PULSES || waiting.size() > MOST_WAITING) {
            link.close();
        }
    }

    void pump() {
        while (!awaitsTurn && link.isWritable() && !waiting.isEmpty()) {
            stalledPulses = 0;
            link.send(catalog != null ? new Watch.Definitions(catalog.get(nextPiece++)) : waiting.remove());
            catalog = catalog != null && catalog.has(nextPiece) ? catalog : null;
            if (catalog != null) {
                awaitsTurn = true;
                turns.execute(() -> {
                    awaitsTurn = false;
                    pump();
                });
            }
        }
    }
}
