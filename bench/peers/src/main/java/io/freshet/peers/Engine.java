package io.freshet.peers;

import java.util.List;

/** Keeps one view. Each method does its encoding at once, and returns the work that is to be timed. */
interface Engine {
    Runnable fill(Shop shop);

    Runnable step(List<List<Shop.Change>> changes);

    Tally tally();

    /** CPU time so far that went on storing the tables themselves, which in Freshet is a replica's job. */
    default long tableNanos() {
        return 0;
    }

    default String notes() {
        return "";
    }
}
