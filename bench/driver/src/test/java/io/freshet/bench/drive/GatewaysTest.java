package io.freshet.bench.drive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.bench.wire.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Four gateways that hang up on every client, of which the first two were said to fail. */
class GatewaysTest {
    private final List<ServerSocket> listeners = new ArrayList<>();
    private final List<Integer> tried = new CopyOnWriteArrayList<>();
    private Gateways gateways;

    @BeforeEach
    void listen() throws IOException {
        for (int turn = 0; turn < 4; turn++) {
            ServerSocket listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
            listeners.add(listener);
            int own = turn;
            Thread.ofPlatform().daemon().start(() -> hangUp(listener, own));
        }
        gateways = new Gateways(
                listeners.stream()
                        .map(listener -> new Endpoint(
                                InetAddress.getLoopbackAddress().getHostAddress(),
                                listener.getLocalPort(),
                                "freshet",
                                "user",
                                ""))
                        .toList(),
                Map.of());
        gateways.aboutToFail(gateways.pick(0));
        gateways.aboutToFail(gateways.pick(1));
    }

    @AfterEach
    void close() throws IOException {
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }

    @Test
    void doubtsAreSettledThroughAnyGatewayAndLastThroughThoseThatMayBeGone() {
        assertThatThrownBy(() -> gateways.connectToAny(0)).isInstanceOf(SQLException.class);
        assertThat(tried.stream().distinct()).containsExactly(2, 3, 0, 1);
    }

    @Test
    void aReadPassesEveryGatewayThatWasToFailAndNoOther() {
        assertThatThrownBy(() -> gateways.connect(0)).isInstanceOf(SQLException.class);
        assertThat(tried.stream().distinct()).containsExactly(0, 1, 2);
    }

    private void hangUp(ServerSocket listener, int turn) {
        while (true) {
            try (Socket _ = listener.accept()) {
                tried.add(turn);
            } catch (IOException _) {
                return;
            }
        }
    }
}
