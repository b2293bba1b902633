package io.freshet.runtime;

import io.freshet.runtime.config.CurrentConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Network;
import io.freshet.runtime.net.Protocol;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A loop that is another in all but what a subclass overrides. */
public abstract class ForwardingEnv implements Env {
    private final Env loop;

    protected ForwardingEnv(Env loop) {
        this.loop = loop;
    }

    @Override
    public CurrentConfig current() {
        return loop.current();
    }

    @Override
    public String build() {
        return loop.build();
    }

    @Override
    public NodeSpec self() {
        return loop.self();
    }

    @Override
    public long nanoTime() {
        return loop.nanoTime();
    }

    @Override
    public long cpuNanos() {
        return loop.cpuNanos();
    }

    @Override
    public Optional<LongSupplier> cpuClock() {
        return loop.cpuClock();
    }

    @Override
    public long busyNanos() {
        return loop.busyNanos();
    }

    @Override
    public long excusedNanos() {
        return loop.excusedNanos();
    }

    @Override
    public long wallMicros() {
        return loop.wallMicros();
    }

    @Override
    public Optional<Uptime> uptime() {
        return loop.uptime();
    }

    @Override
    public RandomGenerator random() {
        return loop.random();
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public boolean inLoop() {
        return loop.inLoop();
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        return loop.schedule(delay, task);
    }

    @Override
    public <T extends @Nullable Object> void offload(Supplier<T> work, Consumer<T> done) {
        loop.offload(work, done);
    }

    @Override
    public Pool pool() {
        return loop.pool();
    }

    @Override
    public Env fork(String name) {
        return loop.fork(name);
    }

    @Override
    public void close() {
        loop.close();
    }

    @Override
    public Network network() {
        return loop.network();
    }

    @Override
    public Disk disk() {
        return loop.disk();
    }

    @Override
    public long mapMemoryBytes() {
        return loop.mapMemoryBytes();
    }

    @Override
    public MeterRegistry metrics() {
        return loop.metrics();
    }

    /** The same loop, with each protocol under the {@link Protocol#instance} that the function names for it. */
    public static Env withInstances(Env loop, Function<Protocol<?, ?>, String> instance) {
        return withInstances(loop, _ -> true, instance);
    }

    /** The same for only some of the protocols. */
    public static Env withInstances(
            Env loop, Predicate<Protocol<?, ?>> which, Function<Protocol<?, ?>, String> instance) {
        Network network = new Network() {
            @Override
            public <Q, R> Service serve(Protocol<Q, R> protocol, Acceptor<Q, R> acceptor) {
                return loop.network().serve(renamed(protocol), acceptor);
            }

            @Override
            public <Q, R> Link<Q> connect(String node, Protocol<Q, R> protocol, Link.Listener<R> listener) {
                return loop.network().connect(node, renamed(protocol), listener);
            }

            @Override
            public void takeTraffic(Traffic each) {
                loop.network().takeTraffic(each);
            }

            private <Q, R> Protocol<Q, R> renamed(Protocol<Q, R> protocol) {
                return which.test(protocol) ? protocol.instance(instance.apply(protocol)) : protocol;
            }
        };
        return new ForwardingEnv(loop) {
            @Override
            public Network network() {
                return network;
            }

            @Override
            public Env fork(String name) {
                return withInstances(loop.fork(name), which, instance);
            }
        };
    }
}
