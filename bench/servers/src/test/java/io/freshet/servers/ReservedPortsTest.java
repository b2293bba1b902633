package io.freshet.servers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class ReservedPortsTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    @Test
    void aPortIsKeptWhileItsServerIsDownAndRefusesClients() throws IOException {
        int port = ReservedPorts.next();
        try (ServerSocket server = new ServerSocket(port, 1, LOOPBACK)) {
            assertThat(server.getLocalPort()).isEqualTo(port);
        }

        assertThatThrownBy(() -> new Socket(LOOPBACK, port).close()).isInstanceOf(ConnectException.class);
        try (Socket other = new Socket()) {
            assertThatThrownBy(() -> other.bind(new InetSocketAddress(LOOPBACK, port)))
                    .isInstanceOf(BindException.class);
        }
    }
}
