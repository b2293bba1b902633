package io.freshet.e2e.sinks;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;

/** A way to PostgreSQL, without TLS, that hides the server's process from the client as a pooler does, and counts what would outlast a transaction. */
final class FakePooler implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 64, InetAddress.getLoopbackAddress());
    private final AtomicInteger namedStatements = new AtomicInteger();

    FakePooler(int serverPort) throws IOException {
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
                    Thread.startVirtualThread(() -> pass(client, server, true));
                    Thread.startVirtualThread(() -> pass(server, client, false));
                }
            } catch (IOException _) {
                // It has been closed.
            }
        });
    }

    int port() {
        return listener.getLocalPort();
    }

    int namedStatements() {
        return namedStatements.get();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void pass(Socket from, Socket to, boolean isFromClient) {
        try (to) {
            to.setTcpNoDelay(true);
            DataInputStream in = new DataInputStream(from.getInputStream());
            DataOutputStream out = new DataOutputStream(to.getOutputStream());
            for (boolean isStartup = isFromClient; ; isStartup = false) {
                byte[] type = in.readNBytes(isStartup ? 0 : 1);
                int length = in.readInt();
                byte[] body = in.readNBytes(length - Integer.BYTES);
                if (isFromClient && !isStartup && type[0] == 'P' && body[0] != 0) {
                    namedStatements.incrementAndGet();
                } else if (!isFromClient && type[0] == 'K') {
                    Arrays.fill(body, (byte) 0);
                }
                out.write(type);
                out.writeInt(length);
                out.write(body);
            }
        } catch (IOException _) {
            // Either end has gone.
        }
    }
}
