package io.freshet.runtime.real;

import io.freshet.runtime.Env;
import io.freshet.runtime.admin.AdminService;
import io.freshet.runtime.admin.Ailment;
import io.freshet.runtime.admin.Faults;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.CurrentConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.net.Network;
import io.freshet.runtime.net.Protocol;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** What the loops of one node share. Any thread may use it. */
final class Host implements AdminService.Controls {
    private static final long WARNING_GAP_NANOS = 10_000_000_000L;

    /** A protocol, and the loop that serves it. */
    record Server<Q, R>(NettyEnv env, Protocol<Q, R> protocol, Network.Acceptor<Q, R> acceptor) {}

    /** The cluster file as it was read, for its secret and settings. */
    final ClusterConfig config;

    final CurrentConfig current;
    final NodeSpec self;
    final FolderDisk disk;
    final LinkEncryption encryption;
    final CompositeMeterRegistry metrics = new CompositeMeterRegistry();
    final Map<String, Server<?, ?>> servers = new ConcurrentHashMap<>();
    final List<NettyEnv> loops = new CopyOnWriteArrayList<>();
    final ExecutorService offloaded;
    final ExecutorService offloadedBulk;
    final ThreadPool pool;

    private final Consumer<Throwable> onFailure;
    private final Map<String, NodeSpec> addresses = new ConcurrentHashMap<>();
    private final AtomicReference<@Nullable Integer> freezeSeconds = new AtomicReference<>();
    private final CpuThrottle throttle = new CpuThrottle();
    private volatile Faults faults = Faults.NONE;
    private long nextWarningNanos = System.nanoTime();

    Host(CurrentConfig current, NodeSpec self, FolderDisk disk, Consumer<Throwable> onFailure) {
        this.config = current.get();
        this.self = self;
        this.disk = disk;
        this.encryption = new LinkEncryption(config);
        this.onFailure = onFailure;
        this.current = current;
        config.nodes().forEach(this::relocate);
        var _ = current.listen(() -> current.get().nodes().forEach(this::relocate));
        this.pool = new ThreadPool(self.name(), this::guard);
        this.offloaded = Executors.newCachedThreadPool(
                Thread.ofPlatform().daemon().name(self.name() + "/offload-", 1).factory());
        this.offloadedBulk =
                Executors.newCachedThreadPool(Niceness.threads(self.name() + "/heavy-", ThreadPool.BULK_NICENESS));
    }

    /** Runs the node's own code, of which any failure is the end of the node. */
    void guard(Runnable code) {
        try {
            code.run();
        } catch (Throwable failure) {
            onFailure.accept(failure);
        }
    }

    @Override
    public void freezeAtNextDelta(int seconds) {
        freezeSeconds.set(seconds);
    }

    /** Stops the whole process, and returns once it has been woken. */
    void freezeIfAsked() {
        Integer seconds = freezeSeconds.get() == null ? null : freezeSeconds.getAndSet(null);
        if (seconds != null) {
            LoggerFactory.getLogger(Host.class).info("Injected freeze: stopping with a delta in hand");
            pause(seconds, false);
        }
    }

    /** A stopped process can't wake itself, so a child does. With 0 seconds, somebody else must send SIGCONT. */
    @Override
    public void pause(int seconds, boolean thenDie) {
        // If this process ends meanwhile, so does the read, and whoever has its pid by then gets no signal.
        String script = "kill -s STOP $PPID; [ $0 = 0 ] || { read -rt $0; (($? > 128)) && kill -s $1 $PPID; }";
        try {
            new ProcessBuilder("bash", "-c", script, Integer.toString(seconds), thenDie ? "KILL" : "CONT")
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether an injected fault separates this node from that one. Tools reach every node regardless. */
    boolean isCutFrom(String peer) {
        return faults.separate(self.name(), peer) && addresses.containsKey(peer);
    }

    /** How many percent of that node's packets to this one an injected fault takes. Tools lose none. */
    int lossFrom(String peer) {
        return addresses.containsKey(peer)
                ? Math.max(faults.amount(peer, Ailment.PACKET_LOSS), faults.amount(self.name(), Ailment.PACKET_LOSS))
                : 0;
    }

    /** Peers retry many times a second, so refusals are logged only now and then. */
    synchronized boolean mayWarn() {
        long now = System.nanoTime();
        boolean due = now - nextWarningNanos >= 0;
        if (due) {
            nextWarningNanos = now + WARNING_GAP_NANOS;
        }
        return due;
    }

    /** Where a node is or last was, or null if the name is a tool's or that of a node not yet heard of. */
    @Nullable
    NodeSpec locate(String name) {
        return addresses.get(name);
    }

    private void relocate(NodeSpec node) {
        NodeSpec old = addresses.put(node.name(), node);
        if (old != null && !old.address().equals(node.address())) {
            loops.forEach(loop -> loop.execute(() -> loop.links().breakLinksTo(node.name())));
        }
    }

    @Override
    public void closeLoopsBut(Env kept) {
        loops.stream().filter(loop -> !loop.equals(kept)).toList().forEach(NettyEnv::close);
    }

    @Override
    public void setFaults(Faults newFaults) {
        faults = newFaults;
        disk.slowSyncsBy(faults.amount(self.name(), Ailment.SLOW_DISK));
        throttle.set(faults.amount(self.name(), Ailment.SLOW_CPU));
        loops.forEach(loop -> loop.execute(() -> loop.links().applyFaults()));
    }
}
