package io.freshet.consensus;

import io.freshet.core.codec.Tag;
import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.net.Calls;
import io.freshet.runtime.net.Outcome;
import io.freshet.runtime.net.Protocol;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A voter whose replicated state is a list of numbers. */
final class ListNode implements Node, StateMachine<Integer> {
    static final Protocol<Request, Size> PROTOCOL = Protocol.of("list", 1, Request.class, Size.class);
    private static final int NUMBERS_PER_PIECE = 200;

    sealed interface Request {}

    @Tag(1)
    record Add(long number, int padding) implements Request {}

    @Tag(2)
    record Measure() implements Request {}

    record Size(int size) {}

    /** Sees every member's state change. */
    interface Observer {
        default void holds(int place, long number) {}

        default void leads(long term, int size) {}
    }

    final ReplicatedGroup<Integer> group;
    final List<Long> numbers = new ArrayList<>();
    int restores;

    private final Env env;
    private final Observer observer;

    ListNode(Env env, Observer observer) {
        this.env = env;
        this.observer = observer;
        this.group = ReplicatedGroup.start(env, this);
        group.serveCalls(PROTOCOL, this::handle);
    }

    private void handle(Request request, Calls.Responder<Size> responder) {
        switch (request) {
            case Add add ->
                group.propose(
                        ByteBuffer.allocate(Long.BYTES + add.padding())
                                .putLong(add.number())
                                .array(),
                        outcome -> {
                            switch (outcome) {
                                case Outcome.Done(Integer size) -> responder.accept(new Size(size));
                                case Outcome.NotExecuted(String reason) -> responder.refuse(reason);
                                case Outcome.Unknown<Integer> _ -> {}
                            }
                        });
            case Measure _ ->
                group.readBarrier(confirmed -> {
                    if (confirmed) {
                        responder.accept(new Size(numbers.size()));
                    }
                });
        }
    }

    @Override
    public NodeStatus status() {
        return group.status(numbers.size());
    }

    @Override
    public Integer apply(byte[] command) {
        add(ByteBuffer.wrap(command).getLong());
        return numbers.size();
    }

    @Override
    public void onLeadershipGained(long term) {
        observer.leads(term, numbers.size());
    }

    @Override
    public Checkpoint checkpoint() {
        long[] image = numbers.stream().mapToLong(Long::longValue).toArray();
        boolean offLoop = env.random().nextBoolean();
        return new Checkpoint() {
            private int next;

            @Override
            public byte[] nextPiece() {
                int count = Math.min(NUMBERS_PER_PIECE, image.length - next);
                ByteBuffer piece = ByteBuffer.allocate(count * Long.BYTES);
                piece.asLongBuffer().put(image, next, count);
                next += count;
                return count == 0 ? null : piece.array();
            }

            @Override
            public boolean isThreadSafe() {
                return offLoop;
            }
        };
    }

    @Override
    public Restore restore() {
        restores++;
        numbers.clear();
        return piece -> {
            for (ByteBuffer in = ByteBuffer.wrap(piece); in.hasRemaining(); ) {
                add(in.getLong());
            }
        };
    }

    private void add(long number) {
        observer.holds(numbers.size(), number);
        numbers.add(number);
    }
}
