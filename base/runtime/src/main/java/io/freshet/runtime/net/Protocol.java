package io.freshet.runtime.net;

import io.freshet.core.codec.Codec;

/**
 * A named kind of conversation between nodes. Keep each one in a constant.
 *
 * @param version nodes that disagree on it refuse each other's links, so a released one stays. Messages grow by {@link
 *     io.freshet.core.codec.Since}, and a new conversation is served beside the old.
 * @param <Q> what the side that opens a link sends
 * @param <R> what the side that serves it sends
 */
public record Protocol<Q, R>(String name, int version, Codec<Q> requests, Codec<R> replies) {
    /** A protocol whose messages are these records or sealed interfaces. */
    public static <Q, R> Protocol<Q, R> of(String name, int version, Class<Q> requests, Class<R> replies) {
        return new Protocol<>(name, version, Codec.of(requests), Codec.of(replies));
    }

    /** The same messages under a name of their own, for a node that serves several instances of one protocol. */
    public Protocol<Q, R> instance(String suffix) {
        return new Protocol<>(name + "/" + suffix, version, requests, replies);
    }

    /** The name and version, which both ends of a link must agree on. */
    public String id() {
        return name + " v" + version;
    }
}
