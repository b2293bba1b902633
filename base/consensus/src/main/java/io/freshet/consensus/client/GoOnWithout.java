package io.freshet.consensus.client;

import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.net.Protocol;

/**
 * An operator's order to a voter that has restarted: stop waiting to hear from a member that is lost. It lasts until
 * the voter restarts again. The operator confirms that the voter's disk is not an old copy. If it is, commits that only
 * the lost member still held are lost with it.
 *
 * @param acceptLoss whether even a voter that knows its folder to have been empty or damaged is to go on
 */
public record GoOnWithout(String lost, boolean acceptLoss) {
    /** Send the order with a {@link io.freshet.runtime.net.CallClient}. The reply is the voter's status. */
    public static final Protocol<GoOnWithout, NodeStatus> PROTOCOL =
            Protocol.of("consensus-operator", 1, GoOnWithout.class, NodeStatus.class);

    /**
     * For the controller: go on without any data, and so found a cluster. It is refused unless all voters' folders are empty. Where each
     * machine writes its own cluster file, nothing else tells a new cluster from one that has lost all its disks.
     */
    public static final GoOnWithout ANY_DATA = new GoOnWithout("", true);
}
