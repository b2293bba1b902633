package io.freshet.consensus.raft;

import io.microraft.statemachine.StateMachine;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** MicroRaft's state machine. It applies nothing, and only keeps the latest committed payloads for slow followers. */
final class CommitWindow implements StateMachine {
    private static final int OVERHEAD_BYTES = 1024;

    private record Kept(long index, Payload payload, long bytes) {}

    private final long capacityBytes;
    private final RandomGenerator random;
    private final Queue<Kept> kept = new ArrayDeque<>();
    private long keptBytes;
    private long evictedUpTo;

    CommitWindow(long capacityBytes, RandomGenerator random) {
        this.random = random;
        this.capacityBytes = capacityBytes;
    }

    long evictedUpTo() {
        return evictedUpTo;
    }

    @Override
    public Object runOperation(long index, Object operation) {
        Payload payload = (Payload) operation;
        long bytes = OVERHEAD_BYTES;
        for (byte[] command : payload.commands()) {
            bytes += command.length;
        }
        kept.add(new Kept(index, payload, bytes));
        keptBytes += bytes;
        // An entry of more than the capacity stays until that much has followed it, or no follower could be a step
        // late.
        while (keptBytes - kept.element().bytes() >= capacityBytes) {
            Kept oldest = kept.remove();
            oldest.payload().evict();
            keptBytes -= oldest.bytes();
            evictedUpTo = oldest.index();
        }
        return index;
    }

    @Override
    public Object getNewTermOperation() {
        return new Payload(List.of(), random.nextLong());
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {}

    @Override
    public void installSnapshot(long index, List<Object> chunks) {}
}
