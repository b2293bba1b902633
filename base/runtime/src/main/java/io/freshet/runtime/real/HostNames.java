package io.freshet.runtime.real;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * The addresses of the nodes' hosts. A name that has had one is never waited for long: while the name server is slow or fails, its last
 * one serves. A link proves whom it has reached, so an outdated address only costs a try. Any thread may use it.
 */
public final class HostNames {
    static final HostNames SYSTEM = new HostNames(name -> List.of(InetAddress.getAllByName(name)));

    private static final Duration PATIENCE = Duration.ofMillis(50);
    private static final Executor THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("lookup-", 1).factory());

    private final NameServer server;
    private final Map<String, List<InetAddress>> known = new ConcurrentHashMap<>();
    private final Map<String, Question> latest = new ConcurrentHashMap<>();

    interface NameServer {
        List<InetAddress> lookUp(String name) throws UnknownHostException;
    }

    /** @param answer it may be the last known one, while the name server has yet to give its own */
    private record Question(CompletableFuture<List<InetAddress>> answer, CompletableFuture<?> asking) {}

    HostNames(NameServer server) {
        this.server = server;
    }

    /** Call it before the process's first look-up. The JVM would keep an address for 30 s, and the lack of one for 10 s. */
    public static void expectMoves() {
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        // For the clients of outside databases, which look their names up themselves.
        Security.setProperty("networkaddress.cache.stale.ttl", "30");
    }

    /** Empty if the name has never had an address. */
    List<InetAddress> lastKnown(String name) {
        return known.getOrDefault(name, List.of());
    }

    /** Only one question about a name is with the name server at a time. */
    CompletableFuture<List<InetAddress>> lookUp(String name) {
        return latest.compute(name, (_, last) -> last == null || last.asking.isDone() ? ask(name) : last).answer;
    }

    private Question ask(String name) {
        CompletableFuture<List<InetAddress>> answer = new CompletableFuture<>();
        List<InetAddress> last = lastKnown(name);
        if (!last.isEmpty()) {
            var _ = answer.completeOnTimeout(last, PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
        }
        return new Question(answer, CompletableFuture.runAsync(() -> await(name, answer), THREADS));
    }

    private void await(String name, CompletableFuture<List<InetAddress>> answer) {
        try {
            known.put(name, server.lookUp(name));
        } catch (UnknownHostException e) {
            if (!known.containsKey(name)) {
                answer.completeExceptionally(e);
            }
        }
        answer.complete(lastKnown(name));
    }
}
