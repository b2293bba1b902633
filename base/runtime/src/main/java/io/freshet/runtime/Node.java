package io.freshet.runtime;

import java.time.Duration;

/** A running node of any role. Its methods are called on the loop that started it. */
public interface Node {
    /** What the node would tell an operator right now. */
    NodeStatus status();

    /**
     * Makes a replica replay this much late. Zero ends the fault.
     *
     * @return false if this kind of node replays nothing
     */
    default boolean injectReplayLag(Duration lag) {
        return false;
    }

    /** Starts to let clients go before a planned restart, and returns how long that takes. */
    default Duration windDown() {
        return Duration.ZERO;
    }

    /** Starts to let go of its clients beyond this many, and returns how many it has. */
    default int keepClients(int most) {
        return 0;
    }
}
