package io.freshet.runtime.admin;

import io.freshet.core.codec.Tag;

/** A way in which a node is made slow, though it still answers. Each has an amount. */
public enum Ailment {
    /** Each sync of a file takes so many milliseconds more. */
    @Tag(1)
    SLOW_DISK(60_000),
    /** The process runs for so many milliseconds of every hundred, as under a quota or a greedy neighbour. */
    @Tag(2)
    SLOW_CPU(99),
    /** So many percent of the packets between it and other nodes are lost, each way. */
    @Tag(3)
    PACKET_LOSS(100);

    private final int most;

    Ailment(int most) {
        this.most = most;
    }

    /** The greatest amount. The least is 1. */
    public int most() {
        return most;
    }
}
