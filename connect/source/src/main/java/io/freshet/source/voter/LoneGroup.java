package io.freshet.source.voter;

import io.freshet.consensus.Bookmark;
import io.freshet.consensus.ReplicatedGroup;
import io.freshet.consensus.StateMachine;
import io.freshet.consensus.client.WriterLink;
import io.freshet.runtime.Env;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Outcome;
import io.freshet.runtime.net.Protocol;
import io.freshet.storage.Storage;
import java.util.function.Consumer;
import java.util.function.Function;

/** The group of a {@link Rehearsal}. It commits whatever is proposed, stores nothing, and serves nobody. */
final class LoneGroup<R> implements ReplicatedGroup<R> {
    private final Env env;
    private final StateMachine<R> machine;
    private final Storage storage;
    private long applied;

    LoneGroup(Env env, StateMachine<R> machine) {
        this.env = env;
        this.machine = machine;
        this.storage = new Storage(env);
    }

    @Override
    public void propose(byte[] command, Consumer<Outcome<R>> callback) {
        env.execute(() -> {
            applied++;
            callback.accept(new Outcome.Done<>(machine.apply(command)));
        });
    }

    @Override
    public long backlogBytes() {
        return 0;
    }

    @Override
    public Storage storage() {
        return storage;
    }

    @Override
    public boolean hasDiskRoom() {
        return true;
    }

    @Override
    public void readBarrier(Consumer<Boolean> confirmed) {
        env.execute(() -> confirmed.accept(true));
    }

    @Override
    public boolean isLeader() {
        return true;
    }

    @Override
    public void askForLead() {}

    @Override
    public long term() {
        return 1;
    }

    @Override
    public Bookmark bookmark() {
        return new Bookmark(term(), applied);
    }

    @Override
    public boolean continues(Bookmark bookmark) {
        return true;
    }

    @Override
    public Memory memory() {
        return Memory.SETTLED;
    }

    @Override
    public NodeStatus status(long position) {
        return new NodeStatus(true, true, position, "");
    }

    @Override
    public <Q, A> void serveWriters(Protocol<Q, A> protocol, Function<WriterLink<A>, Link.Listener<Q>> acceptor) {}
}
