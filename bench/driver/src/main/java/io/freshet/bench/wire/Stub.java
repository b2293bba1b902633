package io.freshet.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A server that acknowledges every commit at once, with its source's next position, and keeps nothing. It shows what the driver can
 * do by itself. It listens only on the loopback address, and asks for no password.
 */
public final class Stub implements AutoCloseable {
    private static final Pattern SOURCE = Pattern.compile("(\\w+)\\.\\w+");

    private final Loops loops;
    private final Channel listener;
    private final Map<String, AtomicLong> heads = new ConcurrentHashMap<>();

    public Stub(int threads) {
        this.loops = new Loops("stub", threads);
        this.listener = new ServerBootstrap()
                .group(loops.group())
                .channel(Loops.listenerType())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new Session(channel));
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel();
    }

    public Endpoint endpoint() {
        InetSocketAddress address = (InetSocketAddress) listener.localAddress();
        return new Endpoint(address.getAddress().getHostAddress(), address.getPort(), "stub", "stub", "");
    }

    /** How many commits it has taken for a source. */
    public long head(String source) {
        return headOf(source).get();
    }

    @Override
    public void close() {
        loops.close();
    }

    private AtomicLong headOf(String source) {
        return heads.computeIfAbsent(source, _ -> new AtomicLong());
    }

    /** Each of the writers' connections serves one source. */
    private final class Session extends ByteToMessageDecoder {
        private final Outbox out;
        private boolean hasStarted;
        private boolean hasAnswers;
        private String source = "";

        Session(Channel channel) {
            this.out = new Outbox(channel);
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
            while (in.readableBytes() > Integer.BYTES) {
                int start = in.readerIndex();
                int length = hasStarted ? 1 + in.getInt(start + 1) : in.getInt(start);
                if (length > in.readableBytes()) {
                    return;
                }
                if (hasStarted) {
                    answer(in, start, length);
                } else if (in.getInt(start + Integer.BYTES) == ServerSockets.SSL_REQUEST) {
                    out.bytes("N").flush();
                } else {
                    hasStarted = true;
                    out.begin('R').int32(0).end();
                    ready();
                }
                in.skipBytes(length);
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) throws Exception {
            if (hasAnswers) {
                hasAnswers = false;
                out.flush();
            }
            super.channelReadComplete(context);
        }

        @Override
        @SuppressWarnings("FutureReturnValueIgnored") // Its client hears of it.
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }

        private void answer(ByteBuf in, int start, int length) {
            switch (in.getByte(start)) {
                case 'P' -> {
                    Matcher table =
                            SOURCE.matcher(in.toString(start + 1 + Integer.BYTES, length - 1 - Integer.BYTES, UTF_8));
                    source = table.find() ? table.group(1) : source;
                    out.begin('1').end();
                }
                case 'B' -> out.begin('2').end();
                case 'E' -> out.begin('C').string("UPDATE 1").end();
                case 'S' -> {
                    out.begin('S')
                            .string("freshet.last_commit")
                            .string(source + ":" + headOf(source).incrementAndGet())
                            .end();
                    ready();
                }
                default -> throw new IllegalStateException("the stub takes only prepared commits");
            }
        }

        private void ready() {
            out.begin('Z').bytes("I").end();
            hasAnswers = true;
        }
    }
}
