package io.freshet.gateway.http;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.limit.Claim;
import io.freshet.gateway.net.Output;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** One client's connection. Only a POST's body means anything here, and others are dropped as they arrive. */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final int MAX_PIPELINED = 128;
    private static final int BYTES_PER_HEADER = 160;
    private static final int MAX_BODY_BYTES = 64 << 10;
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

    /** How long a request may wait, say for a view that is filling, before its answer starts. */
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(60);

    private static final SqlError TIMED_OUT = new SqlError(
            SqlState.QUERY_CANCELED, "the view could not answer within " + ANSWER_TIMEOUT.toSeconds() + " s");
    private static final SqlError DISCONNECTED = new SqlError(SqlState.CONNECTION_FAILURE, "the client has gone");

    private final Env env;
    private final Channel channel;
    private final Output body;
    private final BiFunction<Job, Exchange, CompletableFuture<Done>> server;
    private final Queue<Exchange> waiting = new ArrayDeque<>(2);
    private final Claim memory = new Claim();
    private long waitingBytes;
    private @Nullable Content arriving;
    private @Nullable Job running;
    private Timer timer;

    /** A body that has yet to end. */
    private record Content(ByteArrayOutputStream bytes, CompletableFuture<byte[]> whole) {}

    HttpConnection(Env env, Channel channel, BiFunction<Job, Exchange, CompletableFuture<Done>> server) {
        this.env = env;
        this.channel = channel;
        this.body = new Output(channel, DefaultHttpContent::new);
        this.server = server;
        this.timer = env.schedule(IDLE_TIMEOUT, this::close);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message instanceof HttpRequest request) {
            long bytes = waitingBytes + weight(request);
            // Nobody has proved who is asking, so what waits here must stay small.
            if (waiting.size() == MAX_PIPELINED || bytes > Claim.SMALL_BYTES || !memory.tryResize(bytes)) {
                close();
                return;
            }
            waitingBytes = bytes;
            CompletableFuture<byte[]> content = new CompletableFuture<>();
            arriving =
                    request.method().equals(HttpMethod.POST) ? new Content(new ByteArrayOutputStream(), content) : null;
            if (arriving != null && running == null && HttpUtil.is100ContinueExpected(request)) {
                var _ = channel.writeAndFlush(
                        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
            }
            waiting.add(new Exchange(channel, request, content, body));
            next();
            channel.config().setAutoRead(waiting.isEmpty());
        }
        if (message instanceof HttpContent part && arriving != null) {
            take(part, arriving);
        }
    }

    /** The next request is not read while one waits, so a connection holds two bodies at most, or what one read has brought. */
    private void take(HttpContent part, Content content) {
        long bytes = (long) content.bytes.size() + part.content().readableBytes();
        if (part.decoderResult().isFailure()) {
            content.whole.completeExceptionally(new HttpFailure(
                    HttpResponseStatus.BAD_REQUEST, SqlState.PROTOCOL_VIOLATION, "the request's body is malformed"));
        } else if (bytes > MAX_BODY_BYTES) {
            content.whole.completeExceptionally(new HttpFailure(
                    HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a request's body may have " + (MAX_BODY_BYTES >> 10) + " KB"));
        } else if (!memory.tryResize(waitingBytes + bytes)) {
            close();
        } else {
            content.bytes.writeBytes(ByteBufUtil.getBytes(part.content()));
            if (part instanceof LastHttpContent) {
                content.whole.complete(content.bytes.toByteArray());
            }
        }
        if (content.whole.isDone()) {
            arriving = null;
            memory.tryResize(waitingBytes);
        }
    }

    private static long weight(HttpRequest request) {
        long bytes = request.uri().length();
        for (Map.Entry<String, String> header : request.headers()) {
            bytes += BYTES_PER_HEADER
                    + header.getKey().length()
                    + header.getValue().length();
        }
        return bytes;
    }

    private void next() {
        if (running != null || waiting.isEmpty() || !channel.isActive()) {
            return;
        }
        Job job = new Job(env);
        running = job;
        Exchange exchange = waiting.remove();
        channel.config().setAutoRead(waiting.isEmpty());
        timer.cancel();
        timer = env.schedule(ANSWER_TIMEOUT, () -> {
            if (!exchange.hasBegun()) {
                job.cancel(TIMED_OUT);
            }
        });
        CompletableFuture<Done> answered = Futures.attempt(() -> {
                    exchange.checkWellFormed();
                    return server.apply(job, exchange);
                })
                .exceptionallyCompose(failure -> exchange.fail(HttpFailure.of(failure)))
                .thenCompose(_ -> body.room(job));
        Futures.onDone(answered, () -> {
            job.memory().close();
            waitingBytes -= weight(exchange.request());
            memory.tryResize(waitingBytes);
            finish();
        });
    }

    private void finish() {
        running = null;
        timer.cancel();
        if (channel.isActive()) {
            timer = env.schedule(IDLE_TIMEOUT, this::close);
            env.execute(this::next);
        }
    }

    private void close() {
        var _ = channel.close();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        body.writabilityChanged();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        timer.cancel();
        memory.close();
        if (running != null) {
            running.cancel(DISCONNECTED);
        }
    }
}
