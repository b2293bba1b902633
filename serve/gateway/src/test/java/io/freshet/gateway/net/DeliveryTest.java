package io.freshet.gateway.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the kernel's counts mean, on a real connection. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class DeliveryTest {
    private static final int MORE_THAN_FITS = 32 << 20;

    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    private final Socket client = new Socket();
    private Channel gateway;

    @BeforeEach
    void connect() throws IOException, InterruptedException {
        CompletableFuture<Channel> accepted = new CompletableFuture<>();
        client.connect(new ServerBootstrap()
                .group(loop)
                .channel(EpollServerSocketChannel.class)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accepted.complete(channel);
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel()
                .localAddress());
        gateway = accepted.join();
    }

    @AfterEach
    void disconnect() throws IOException {
        client.close();
        var _ = loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    @Test
    void onlyAnOpenSocketAcknowledges() throws IOException, InterruptedException {
        send(100);
        client.getInputStream().skipNBytes(100);
        Delivery open = await(delivery -> delivery.acknowledged() >= 100);
        assertThat(open).isEqualTo(new Delivery(100, 100, false, open.leastRoundTripNanos()));
        assertThat(open.leastRoundTripNanos()).isBetween(1L, TimeUnit.MINUTES.toNanos(1));

        client.close();
        send(1);
        Thread.sleep(100);
        Delivery closed = Delivery.of(gateway);
        assertThat(closed == null ? 100 : closed.acknowledged()).isEqualTo(100);
    }

    @Test
    void aClientThatDoesNotReadShutsItsWindow() throws IOException, InterruptedException {
        send(MORE_THAN_FITS);
        assertThat(await(Delivery::isWindowShut).acknowledged()).isLessThan(MORE_THAN_FITS);

        client.getInputStream().skipNBytes(MORE_THAN_FITS);
        assertThat(await(delivery -> delivery.acknowledged() == MORE_THAN_FITS).isWindowShut())
                .isFalse();
    }

    private void send(int bytes) {
        var _ = gateway.writeAndFlush(Unpooled.wrappedBuffer(new byte[bytes]));
    }

    private Delivery await(Predicate<Delivery> condition) throws InterruptedException {
        Delivery delivery = Delivery.of(gateway);
        for (; delivery == null || !condition.test(delivery); delivery = Delivery.of(gateway)) {
            Thread.sleep(5);
        }
        return delivery;
    }
}
