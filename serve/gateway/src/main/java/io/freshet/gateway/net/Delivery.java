package io.freshet.gateway.net;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How far the bytes for a client have come, by the kernel's count.
 *
 * @param sent no later byte has left this machine
 * @param acknowledged by the client's socket
 * @param isWindowShut whether all that has left is acknowledged, and the client's socket has no room for what waits
 * @param leastRoundTripNanos which no cut or queue makes longer
 */
public record Delivery(long sent, long acknowledged, boolean isWindowShut, long leastRoundTripNanos) {
    private static final int IPPROTO_TCP = 6;

    /** Linux's {@code struct tcp_info} as far as it is needed. Netty's own copy ends before these fields. */
    private static final RawUnixChannelOption TCP_INFO = new RawUnixChannelOption("TCP_INFO_RAW", IPPROTO_TCP, 11, 232);

    private static final int UNACKED_SEGMENTS = 24;
    private static final int BYTES_ACKED = 120;
    private static final int NOTSENT_BYTES = 144;
    private static final int MIN_RTT_MICROS = 148;
    private static final int BYTES_SENT = 200;
    private static final int BYTES_RETRANS = 208;
    private static final int SND_WND = 228;

    /** Null if the channel is closed, or no kernel counts for it. */
    public static @Nullable Delivery of(Channel channel) {
        if (!(channel.isOpen() && channel instanceof EpollSocketChannel)) {
            return null;
        }
        ByteBuffer info = channel.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
        if (info.getLong(BYTES_SENT) == 0) {
            return null;
        }
        long acknowledged = info.getLong(BYTES_ACKED);
        boolean isLevel = info.getInt(UNACKED_SEGMENTS) == 0;
        return new Delivery(
                // The count of sent bytes has those too that this machine dropped on their way out.
                isLevel ? acknowledged : info.getLong(BYTES_SENT) - info.getLong(BYTES_RETRANS),
                acknowledged,
                isLevel && info.getInt(NOTSENT_BYTES) > info.getInt(SND_WND),
                // It is all ones until there is a sample.
                TimeUnit.MICROSECONDS.toNanos(Math.max(0, info.getInt(MIN_RTT_MICROS))));
    }
}
