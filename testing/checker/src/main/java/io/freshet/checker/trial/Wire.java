package io.freshet.checker.trial;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.checker.cluster.Pause;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.SocketFactory;

/** The socket under a driver's connection, for what no driver does on request: to be slow, or never to listen. */
public final class Wire extends Socket {
    private static final Map<String, Wire> WAITING = new ConcurrentHashMap<>();

    private volatile Instant deafUntil = Instant.MIN;

    /** The driver's properties for one connection over this socket. */
    Map<String, String> properties() {
        String key = Scene.unique("wire");
        WAITING.put(key, this);
        return Map.of("socketFactory", Wires.class.getName(), "socketFactoryArg", key, "sslmode", "disable");
    }

    void readNothingUntil(Instant time) {
        deafUntil = time;
    }

    /** A query string as the protocol frames it. */
    static byte[] query(String text) {
        byte[] body = (text + "\0").getBytes(UTF_8);
        return ByteBuffer.allocate(1 + Integer.BYTES + body.length)
                .put((byte) 'Q')
                .putInt(Integer.BYTES + body.length)
                .put(body)
                .array();
    }

    @Override
    public InputStream getInputStream() throws IOException {
        return new FilterInputStream(super.getInputStream()) {
            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                if (deafUntil.isAfter(Instant.now())) {
                    Pause.until(deafUntil);
                }
                return super.read(bytes, offset, length);
            }
        };
    }

    /** Hands the driver the socket that it names. The driver makes this by reflection. */
    public static final class Wires extends SocketFactory {
        private final String key;

        public Wires(String key) {
            this.key = key;
        }

        @Override
        public Socket createSocket() {
            return Objects.requireNonNullElseGet(WAITING.remove(key), Socket::new);
        }

        @Override
        public Socket createSocket(String host, int port) throws IOException {
            return new Socket(host, port);
        }

        @Override
        public Socket createSocket(String host, int port, InetAddress local, int localPort) throws IOException {
            return new Socket(host, port, local, localPort);
        }

        @Override
        public Socket createSocket(InetAddress host, int port) throws IOException {
            return new Socket(host, port);
        }

        @Override
        public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) throws IOException {
            return new Socket(host, port, local, localPort);
        }
    }
}
