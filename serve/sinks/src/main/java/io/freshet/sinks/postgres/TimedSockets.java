package io.freshet.sinks.postgres;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;

/**
 * Makes sockets whose timeout limits writes too. Otherwise a write to a machine that is gone blocks until the kernel gives up, some 15
 * minutes later. The driver finds it by its name, and connects its sockets itself.
 */
public final class TimedSockets extends SocketFactory {
    /** The timeout is for so much, so a long message on a slow link doesn't meet it. */
    private static final int PIECE_BYTES = 64 << 10;

    private static final class TimedSocket extends Socket {
        private volatile boolean hasTimedOut;

        @Override
        public OutputStream getOutputStream() throws IOException {
            return new FilterOutputStream(super.getOutputStream()) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    for (int done = 0; done < length; done += PIECE_BYTES) {
                        send(out, bytes, offset + done, Math.min(PIECE_BYTES, length - done));
                    }
                }
            };
        }

        private void send(OutputStream out, byte[] bytes, int offset, int length) throws IOException {
            int millis = getSoTimeout();
            Future<?> alarm = ForkJoinPool.commonPool()
                    .schedule(this::giveUp, millis == 0 ? Integer.MAX_VALUE : millis, TimeUnit.MILLISECONDS);
            try {
                out.write(bytes, offset, length);
            } catch (IOException e) {
                throw hasTimedOut ? new SocketTimeoutException("Write timed out") : e;
            } finally {
                alarm.cancel(false);
            }
        }

        private void giveUp() {
            hasTimedOut = true;
            try {
                close();
            } catch (IOException _) {
                // A socket that fails to close is gone all the same.
            }
        }
    }

    @Override
    public Socket createSocket() {
        return new TimedSocket();
    }

    @Override
    public Socket createSocket(String host, int port) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
        throw new UnsupportedOperationException();
    }
}
