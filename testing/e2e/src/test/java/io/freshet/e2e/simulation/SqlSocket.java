package io.freshet.e2e.simulation;

import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.net.Channels;
import io.freshet.gateway.session.SqlServer;
import io.freshet.gateway.statement.Statements;
import io.freshet.gateway.system.SystemCatalog;
import io.freshet.runtime.Env;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A client's socket to a simulated gateway. As in a kernel, what the client sends waits here while the gateway is
 * paused, and a close arrives right behind the last bytes.
 */
final class SqlSocket {
    private static final long STAY_NANOS = 50_000_000;

    private final Env gateway;
    private final SqlServer server;
    private final Consumer<byte[]> receiver;
    private final ByteArrayOutputStream unread = new ByteArrayOutputStream();
    private @Nullable EmbeddedChannel channel;
    private boolean closedByClient;
    private long arrivedNanos;

    /** How often its session has changed loops. */
    int moves;

    SqlSocket(SqlServer server, Consumer<byte[]> receiver) {
        this.gateway = server.cluster().env();
        this.server = server;
        this.receiver = receiver;
    }

    void send(byte[] bytes) {
        unread.writeBytes(bytes);
        arrivedNanos = gateway.nanoTime();
        gateway.execute(this::poll);
    }

    void close() {
        closedByClient = true;
        gateway.execute(this::poll);
    }

    private void poll() {
        if (channel == null) {
            channel = new EmbeddedChannel(new Sender());
            server.serve(channel, places());
        }
        if (unread.size() > 0 && channel.isOpen()) {
            channel.attr(Channels.INPUT_AGE).set(gateway.nanoTime() - arrivedNanos);
            channel.writeInbound(Unpooled.wrappedBuffer(unread.toByteArray()));
            unread.reset();
        }
        if (closedByClient) {
            var _ = channel.close();
        }
    }

    /** Frequent writers and readers keep moving between two servers, which stand for loops. */
    private SqlServer.Places places() {
        Cluster cluster = server.cluster();
        SqlServer other = new SqlServer(
                cluster,
                server.feeds(),
                new Statements(1, SystemCatalog.OBJECTS, cluster.meters(), gateway.random()),
                server.users(),
                server.directory(),
                server.tls(),
                server.ticks(),
                server.pauses());
        IntFunction<SqlServer> place = _ -> gateway.nanoTime() / STAY_NANOS % 2 == 0 ? other : server;
        return new SqlServer.Places(place, place, (_, target, arrived, _) -> {
            moves++;
            target.execute(arrived);
        });
    }

    private final class Sender extends ChannelOutboundHandlerAdapter {
        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            ByteBuf bytes = (ByteBuf) message;
            receiver.accept(ByteBufUtil.getBytes(bytes));
            bytes.release();
            promise.trySuccess();
        }
    }
}
