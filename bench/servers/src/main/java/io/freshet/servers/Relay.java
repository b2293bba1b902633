package io.freshet.servers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;

/**
 * A loopback port that leads to another, over a network that can be slow or cut. A cut is silence, not a close: bytes
 * wait, and new connections are accepted but go nowhere until it heals.
 */
public final class Relay implements AutoCloseable {
    private final ServerSocket listener;
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final AtomicInteger connections = new AtomicInteger();
    private volatile IntSupplier target;
    private volatile Duration delay = Duration.ZERO;
    private volatile CountDownLatch healed = new CountDownLatch(0);

    private interface Task {
        void run() throws IOException, InterruptedException;
    }

    public Relay(int target) {
        this.target = () -> target;
        try {
            this.listener = new ServerSocket(0, 64, InetAddress.getLoopbackAddress());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        start(() -> {
            while (true) {
                Socket client = listener.accept();
                connections.incrementAndGet();
                start(() -> serve(client));
            }
        });
    }

    public int port() {
        return listener.getLocalPort();
    }

    /** How many it has accepted so far. */
    public int connections() {
        return connections.get();
    }

    /** Makes what is sent either way wait this long. */
    public void setDelay(Duration oneWay) {
        delay = oneWay;
    }

    /** Has each new connection lead to the port that this gives, as a balancer does. Those that are open stay. */
    public void leadTo(IntSupplier ports) {
        target = ports;
    }

    public void cut() {
        healed = healed.getCount() > 0 ? healed : new CountDownLatch(1);
    }

    public void heal() {
        healed.countDown();
    }

    @Override
    public void close() {
        try {
            listener.close();
            for (Socket socket : sockets) {
                socket.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        heal();
    }

    private void serve(Socket client) throws IOException, InterruptedException {
        try (client) {
            sockets.add(client);
            healed.await();
            try (Socket server = new Socket(InetAddress.getLoopbackAddress(), target.getAsInt())) {
                start(() -> pass(server, client));
                pass(client, server);
            }
        } finally {
            sockets.remove(client);
        }
    }

    private void pass(Socket from, Socket to) throws IOException, InterruptedException {
        to.setTcpNoDelay(true);
        byte[] buffer = new byte[1 << 16];
        try (to) {
            try {
                for (int count = from.getInputStream().read(buffer);
                        count >= 0;
                        count = from.getInputStream().read(buffer)) {
                    Thread.sleep(delay);
                    healed.await();
                    to.getOutputStream().write(buffer, 0, count);
                }
            } finally {
                healed.await();
            }
        }
    }

    private static void start(Task task) {
        Thread.ofPlatform().daemon().name("relay").start(() -> {
            try {
                task.run();
            } catch (IOException | InterruptedException e) {
                // Either end has gone, and its sockets have been closed.
            }
        });
    }
}
