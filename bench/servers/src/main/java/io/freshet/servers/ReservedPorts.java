package io.freshet.servers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Loopback ports for servers that start later, or stop for a while. Each stays bound, without listening, until the JVM ends.
 * Linux then gives it to no other process that asks for a port and to no outgoing connection, but a server that names it
 * and sets {@code SO_REUSEADDR} can listen there.
 */
public final class ReservedPorts {
    private static final Queue<Socket> HOLDERS = new ConcurrentLinkedQueue<>();

    private ReservedPorts() {}

    public static int next() {
        try {
            Socket holder = new Socket();
            HOLDERS.add(holder);
            holder.setReuseAddress(true);
            holder.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            return holder.getLocalPort();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
