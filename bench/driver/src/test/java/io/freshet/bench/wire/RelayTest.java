package io.freshet.bench.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.bench.measure.Meters;
import io.freshet.core.Frontier;
import io.netty.channel.EventLoop;
import java.io.DataInputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class RelayTest implements PgConnection.Listener {
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

    @Test
    void aConnectionWorksThroughItAndEndsWithItsSocket() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Relay relay = new Relay(List.of(endpoint(server)), 0);
                Loops loops = new Loops("test", 1)) {
            connect(loops, relay, endpoint(server));
            try (Socket client = server.accept()) {
                DataInputStream in = new DataInputStream(client.getInputStream());
                in.readNBytes(in.readInt() - Integer.BYTES);
                client.getOutputStream().write('N');
                assertThat(in.readNBytes(in.readInt() - Integer.BYTES))
                        .asString()
                        .contains("dispatcher");
                client.getOutputStream().write(new byte[] {'Z', 0, 0, 0, 5, 'I'});
                assertThat(events.take()).isEqualTo("ready");
            }
            assertThat(events.take()).isEqualTo("closed");
        }
    }

    @Test
    void itConnectsToNothingButItsGateways() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Relay relay = new Relay(List.of(), 0);
                Loops loops = new Loops("test", 1)) {
            connect(loops, relay, endpoint(server));
            assertThat(events.take()).contains("another cluster's file");
        }
    }

    private static Endpoint endpoint(ServerSocket server) {
        return new Endpoint(
                server.getInetAddress().getHostAddress(), server.getLocalPort(), "freshet", "dispatcher", "");
    }

    private void connect(Loops loops, Relay relay, Endpoint server) {
        Relays relays = new Relays(
                List.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), relay.port())),
                new Meters(Frontier.EMPTY, 1).relayRoundTrips(),
                this::broken);
        EventLoop loop = loops.all().getFirst();
        loop.execute(() -> PgConnection.open(loop, server.through(relays), this));
    }

    @Override
    public void ready(ServerError error) {
        events.add("ready");
    }

    @Override
    public void closed() {
        events.add("closed");
    }

    @Override
    public void broken(Throwable cause) {
        events.add(cause.toString());
    }
}
