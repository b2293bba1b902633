package io.freshet.consensus;

import io.freshet.storage.MapOwner;
import io.freshet.storage.SpillingMap;
import java.util.function.Consumer;

/**
 * The state that a group replicates. Every method is called on the group's loop, and none during
 * {@link ReplicatedGroup#start}. A machine starts empty; after a restart it is restored and commands are replayed.
 *
 * @param <R> what applying a command tells its proposer
 */
public interface StateMachine<R> extends MapOwner {
    /** Lists the maps that may spill to disk. */
    @Override
    default void forEachMap(Consumer<SpillingMap> visitor) {}

    /** Applies the next committed command, without changing the array. The new state depends on nothing else. */
    R apply(byte[] command);

    /**
     * What stands for a command that this member has read from its own disk. That is what it applies, and sends to members that lack it.
     * A machine can so add what only this folder knows about an earlier release's commands.
     */
    default byte[] reread(byte[] command) {
        return command;
    }

    /**
     * Captures the state as it is now. This must be quick: the bytes are asked for later, piece by piece, while
     * further commands are applied. At most one checkpoint is open at a time.
     */
    Checkpoint checkpoint();

    /**
     * Starts to replace the whole state with a checkpoint, this member's or another's. Until it has finished, no
     * command is applied and this member does not lead. No checkpoint of this machine is open meanwhile.
     */
    Restore restore();

    /**
     * This member now leads, and has applied every command that was or ever will be committed by earlier leaders. Until
     * {@link #onLeadershipLost}, the only commands applied are its own proposals, in order and without gaps.
     *
     * @param term higher than that of every earlier leadership of this group
     */
    default void onLeadershipGained(long term) {}

    /** Whether its commands are mostly new rows for now. A checkpoint would then be as big as the log that it replaces. */
    default boolean isLoading() {
        return false;
    }

    /** This member no longer leads. Its undecided proposals are reported as unknown right after this call. */
    default void onLeadershipLost() {}
}
