package io.freshet.gateway.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.real.Resends;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ClientResendsTest {
    private static final int MORE_THAN_FITS = 32 << 20;

    @Test
    @Timeout(value = 5, unit = TimeUnit.MINUTES)
    void aClientThatHasStoppedReadingHasNoTimeLimit() throws IOException, InterruptedException {
        EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            EpollSocketChannel sender = (EpollSocketChannel) new Bootstrap()
                    .group(loop)
                    .channel(EpollSocketChannel.class)
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(listener.getLocalSocketAddress())
                    .sync()
                    .channel();
            ClientResends.start(sender);
            int limit = sender.config().getTcpUserTimeout();
            assertThat(limit > 0).isEqualTo(Resends.capWait(sender, true));
            try (Socket reader = listener.accept()) {
                ClientResends.review(sender);
                ClientResends.review(sender);
                assertThat(sender.config().getTcpUserTimeout()).isEqualTo(limit);

                var _ = sender.writeAndFlush(Unpooled.wrappedBuffer(new byte[MORE_THAN_FITS]));
                reviewUntil(sender, 0);
                reader.getInputStream().skipNBytes(MORE_THAN_FITS);
                reviewUntil(sender, limit);
            }
        } finally {
            var _ = loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        }
    }

    private static void reviewUntil(EpollSocketChannel sender, int limit) throws InterruptedException {
        while (sender.config().getTcpUserTimeout() != limit) {
            Thread.sleep(20);
            ClientResends.review(sender);
        }
    }
}
