package io.freshet.runtime.net;

/** Links from one loop to the nodes of the cluster, its own included. Peers have proved the cluster's secret. */
public interface Network {
    /** Accepts this protocol's links on this loop. A node serves each protocol on at most one loop at a time. */
    <Q, R> Service serve(Protocol<Q, R> protocol, Acceptor<Q, R> acceptor);

    /**
     * Opens a link, which can be sent to at once. If the node is down or does not serve the protocol, the listener
     * hears that the link has closed. Nothing reconnects by itself.
     */
    <Q, R> Link<Q> connect(String node, Protocol<Q, R> protocol, Link.Listener<R> listener);

    /** Tells what this loop's open links have carried since the last call. Of very many links, it takes some. */
    void takeTraffic(Traffic each);

    /** Hears of one link at a time. */
    @FunctionalInterface
    interface Traffic {
        void onLink(String peer, long packetsSent, long packetsSentAgain);
    }

    /** Takes the links that other nodes open. */
    @FunctionalInterface
    interface Acceptor<Q, R> {
        /** Returns the listener for a new link. It may send on the link, or close it, straight away. */
        Link.Listener<Q> accept(Link<R> link);
    }

    /** A protocol that is being served. */
    interface Service {
        /** Refuses new links from now on. Those already accepted stay open. */
        void close();
    }
}
