package io.freshet.gateway.net;

import io.freshet.runtime.real.Resends;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.AttributeKey;
import java.time.Duration;

/**
 * Has TCP resend to a client every few seconds, so that its stream goes on soon after its network has recovered. The kernel counts
 * tries, and would then give the client up after half a minute, so it is given a time limit too. But that limit also ends a client that
 * has only stopped reading. So a connection that has stood still for minutes goes back to the kernel's own rules until it moves again.
 */
final class ClientResends {
    /** As long as Linux tries by itself. */
    private static final Duration GIVEN_UP_AFTER = Duration.ofMinutes(15);

    /** Two of these pass well within that time. */
    static final Duration REVIEW_PERIOD = GIVEN_UP_AFTER.dividedBy(4);

    /** For how many reviews in a row it has been waiting to send. */
    private static final AttributeKey<Integer> STILL = AttributeKey.valueOf("still");

    private ClientResends() {}

    static void start(Channel client) {
        if (client instanceof EpollSocketChannel && hasten(client, true)) {
            // The limit also decides when unanswered keep-alives end an idle client, so there must be several before
            // it.
            client.config().setOption(EpollChannelOption.TCP_KEEPIDLE, (int) REVIEW_PERIOD.toSeconds());
        }
    }

    /** Call it on the client's loop, once in each period. */
    static void review(Channel client) {
        if (client.isOpen() && client instanceof EpollSocketChannel socket) {
            Integer before = client.attr(STILL).get();
            if (socket.tcpInfo().backoff() > 0) {
                client.attr(STILL).set(before == null ? 1 : before + 1);
                hasten(client, before == null);
            } else if (before != null) {
                client.attr(STILL).set(null);
                hasten(client, true);
            }
        }
    }

    private static boolean hasten(Channel client, boolean isOn) {
        return Resends.capWait(client, isOn)
                && client.config()
                        .setOption(EpollChannelOption.TCP_USER_TIMEOUT, isOn ? (int) GIVEN_UP_AFTER.toMillis() : 0);
    }
}
