package io.freshet.runtime.real;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.IntegerUnixChannelOption;

/**
 * How soon TCP sends a lost packet again. By itself Linux waits at least 200 ms, and doubles that up to two minutes, so that a connection
 * can stay still long after its network has recovered. Since 6.15 a socket can ask for less. See {@code journal/sick-machines.md}.
 */
public final class Resends {
    private static final int IPPROTO_TCP = 6;
    private static final IntegerUnixChannelOption LONGEST =
            new IntegerUnixChannelOption("TCP_RTO_MAX_MS", IPPROTO_TCP, 44);
    private static final IntegerUnixChannelOption SHORTEST =
            new IntegerUnixChannelOption("TCP_RTO_MIN_US", IPPROTO_TCP, 45);

    /** The kernel gives a connection up after 15 tries, which is then after half a minute or more. */
    private static final int LONGEST_MILLIS = 3000;

    private static final int KERNELS_LONGEST_MILLIS = 120_000;
    private static final int SHORTEST_MICROS = 20_000;

    private static volatile boolean isSupported = true;

    private Resends() {}

    /** For a link between nodes, whose ends both notice when the kernel has given it up. */
    static void hasten(Channel socket) {
        set(socket, LONGEST, LONGEST_MILLIS);
        set(socket, SHORTEST, SHORTEST_MICROS);
    }

    /** Shortens only the longest wait, or gives it back to the kernel. Says whether the kernel can do that. */
    public static boolean capWait(Channel socket, boolean isCapped) {
        set(socket, LONGEST, isCapped ? LONGEST_MILLIS : KERNELS_LONGEST_MILLIS);
        return isSupported;
    }

    private static void set(Channel socket, IntegerUnixChannelOption option, int value) {
        if (isSupported && socket.isOpen()) {
            try {
                socket.config().setOption(option, value);
            } catch (ChannelException _) {
                isSupported = false;
            }
        }
    }
}
