package io.freshet.sim;

import io.freshet.core.Check;
import io.freshet.core.codec.Codec;
import io.freshet.runtime.config.LinkVersion;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Network;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * One end of a simulated connection. Messages really are encoded, so that nodes never share objects.
 *
 * @param <O> what this end sends
 * @param <I> what it receives
 */
final class SimLink<O, I> implements Link<O> {
    private final SimEnv env;
    private final Pipe out;
    private final Codec<O> outgoing;
    private final Codec<I> incoming;
    private final LinkVersion version;
    // What has left the pipe but not reached the listener, because the process was still catching up after a pause.
    private final Queue<Runnable> arrived = new ArrayDeque<>();
    private Listener<I> listener = _ -> {};
    private boolean open = true;
    private boolean reading = true;

    SimLink(SimEnv env, Pipe out, Codec<O> outgoing, Codec<I> incoming) {
        this.env = env;
        this.out = out;
        this.outgoing = outgoing;
        this.incoming = incoming;
        this.version = new LinkVersion(env.current().version(), out::send);
        env.links.add(this);
        out.reverse().deliverTo(this);
    }

    static <Q, R> void accept(SimEnv.Server<Q, R> server, Pipe out) {
        SimLink<R, Q> link = new SimLink<>(
                server.env(),
                out,
                server.protocol().replies(),
                server.protocol().requests());
        server.env().run(() -> link.listen(server.acceptor().accept(link)));
    }

    void listen(Listener<I> newListener) {
        listener = newListener;
    }

    @Override
    public String peer() {
        return out.destination();
    }

    @Override
    public void send(O message) {
        env.checkThread();
        if (open) {
            byte[] bytes = outgoing.encode(message);
            Check.that(bytes.length <= MAX_MESSAGE_BYTES, "a message of %d bytes is too big", bytes.length);
            env.account(usage -> usage.sent(bytes.length));
            version.send(bytes);
        }
    }

    @Override
    public boolean isWritable() {
        return open && !out.isFull();
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public void setReading(boolean wanted) {
        env.checkThread();
        if (wanted && !reading) {
            env.execute(this::drain);
            out.reverse().wake();
        }
        reading = wanted;
    }

    @Override
    public void close() {
        env.checkThread();
        if (detach()) {
            out.close();
        }
    }

    void takeTraffic(Network.Traffic listener) {
        out.takeTraffic(listener);
    }

    void breakIfPeerHasMoved() {
        if (out.leadsToImpostor(env)) {
            env.execute(this::closedByPeer);
        }
    }

    boolean isReading() {
        return reading;
    }

    void abort() {
        if (detach()) {
            out.abort();
        }
    }

    void receive(byte[] message) {
        env.account(usage -> usage.received(message.length));
        arrived.add(message.length == 0 ? version::marked : () -> listener.onMessage(incoming.decode(message)));
        env.run(this::drain);
    }

    void closedByPeer() {
        arrived.add(() -> {
            close();
            listener.onClosed();
        });
        env.run(this::drain);
    }

    void becameWritable() {
        env.execute(() -> {
            if (isWritable()) {
                listener.onWritable();
            }
        });
    }

    private void drain() {
        while (open && reading && !arrived.isEmpty()) {
            arrived.remove().run();
        }
    }

    private boolean detach() {
        boolean wasOpen = open;
        open = false;
        env.links.remove(this);
        out.reverse().wake();
        return wasOpen;
    }
}
