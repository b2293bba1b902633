package io.freshet.cli.machines;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.freshet.cli.status.Admin;
import java.io.IOException;
import java.net.BindException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** An agent's {@code /healthz} and {@code /readyz}. A request causes no work: it gets the verdict of the last round. */
final class Probes implements AutoCloseable {
    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(500);
    private static final String STOPPING = "the agent is stopping";

    private final HttpServer server;
    private volatile Optional<String> obstacle = Optional.of("the agent has just started");
    private volatile boolean isStopping;

    Probes(int port, Admin admin, String machine, Consumer<String> log) throws IOException {
        try {
            server = HttpServer.create(new InetSocketAddress(port), 0);
        } catch (BindException e) {
            throw new IOException("the probes can't have port " + port + ": " + e.getMessage(), e);
        }
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/healthz", exchange -> answer(exchange, Optional.empty()));
        server.createContext("/readyz", exchange -> answer(exchange, isStopping ? Optional.of(STOPPING) : obstacle));
        server.start();
        Thread.ofPlatform().daemon().name("readiness").start(() -> watch(new MachineReadiness(admin, machine), log));
    }

    void beginStopping() {
        isStopping = true;
    }

    @Override
    public void close() {
        beginStopping();
        server.stop(0);
    }

    private void watch(MachineReadiness readiness, Consumer<String> log) {
        while (!isStopping) {
            Optional<String> found;
            try {
                found = readiness.obstacle();
            } catch (RuntimeException e) {
                // A node may leave between two questions about it.
                found = Optional.of(e.toString());
            }
            if (found.isPresent() != obstacle.isPresent()) {
                log.accept(found.map(why -> "This machine is not ready: " + why).orElse("This machine is ready"));
            }
            obstacle = found;
            LockSupport.parkNanos(BETWEEN_ROUNDS.toNanos());
        }
    }

    private static void answer(HttpExchange exchange, Optional<String> obstacle) throws IOException {
        byte[] body = (obstacle.orElse("ok") + "\n").getBytes(StandardCharsets.UTF_8);
        try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
            exchange.sendResponseHeaders(
                    obstacle.isEmpty() ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
