package io.freshet.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.net.Output;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.zip.GZIPOutputStream;

/** One request and its response. */
final class Exchange {
    static final String TEXT = "text/plain; charset=utf-8";
    static final String JSON = "application/json";

    /** Scripts and styles come from the gateway's own files alone, and no text may be parsed as markup. */
    private static final String SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self';"
            + " img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'; trusted-types 'none'";

    /** How long a browser may go without asking again whether it may send a request. Chromium allows no more. */
    private static final int PREFLIGHT_SECONDS = 7200;

    private static final String GATEWAYS = "freshet-gateways";

    private final Channel channel;
    private final HttpRequest request;
    private final Output body;
    private final HttpHeaders moreHeaders = new DefaultHttpHeaders();
    private boolean begun;
    private CompletableFuture<byte[]> content;

    /** @param content the request's body, once all of it is here */
    Exchange(Channel channel, HttpRequest request, CompletableFuture<byte[]> content, Output body) {
        this.content = content;
        this.channel = channel;
        this.request = request;
        this.body = body;
    }

    HttpRequest request() {
        return request;
    }

    /** The request's body. It can be had once, since a stream must not hold it for as long as it lasts. */
    CompletableFuture<byte[]> takeContent(Job job) {
        CompletableFuture<byte[]> taken = job.newWait();
        Futures.forward(content, taken);
        content = CompletableFuture.completedFuture(new byte[0]);
        return taken;
    }

    QueryStringDecoder uri() {
        return QueryStringDecoder.builder()
                .semicolonIsNormalChar(true)
                .maxParams(Integer.MAX_VALUE)
                .build(request.uri());
    }

    void checkWellFormed() {
        if (request.decoderResult().isFailure()) {
            throw new HttpFailure(
                    HttpResponseStatus.BAD_REQUEST,
                    SqlState.PROTOCOL_VIOLATION,
                    "the request is malformed or too long");
        }
    }

    void requireMethod(HttpMethod method) {
        if (!request.method().equals(method)) {
            moreHeaders.set(HttpHeaderNames.ALLOW, method);
            throw new HttpFailure(
                    HttpResponseStatus.METHOD_NOT_ALLOWED,
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "only " + method + " is supported");
        }
    }

    /**
     * Lets a page of any site read the response, if the page itself sends the password. Browsers don't let a wildcard
     * open a response that was got with a password that they remembered.
     */
    void allowOtherSites() {
        moreHeaders
                .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
                .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type, last-event-id")
                .set(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, PREFLIGHT_SECONDS);
    }

    /** Only for a client that has logged in. */
    void nameGateways(String gateways) {
        moreHeaders.set(GATEWAYS, gateways).set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, GATEWAYS);
    }

    /** Reads part of the request. What can't be read is the client's fault. */
    static <T> T wellFormed(Supplier<T> reader) {
        try {
            return reader.get();
        } catch (SqlException e) {
            throw new HttpFailure(
                    HttpResponseStatus.BAD_REQUEST, e.state(), e.error().message());
        } catch (IllegalArgumentException e) {
            throw new HttpFailure(
                    HttpResponseStatus.BAD_REQUEST,
                    SqlState.PROTOCOL_VIOLATION,
                    "the address has a bad percent-encoding");
        }
    }

    boolean hasBegun() {
        return begun;
    }

    CompletableFuture<Done> reply(String contentType, String text) {
        return send(whole(HttpResponseStatus.OK, contentType, text.getBytes(UTF_8)));
    }

    /** Makes the text on another thread, and compresses it there if the client takes that. */
    CompletableFuture<Done> replyLarge(Job job, String contentType, Supplier<String> text) {
        boolean compress =
                request.headers().containsValue(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.GZIP, true);
        return job.offload(() -> compress ? gzip(text.get()) : text.get().getBytes(UTF_8))
                .thenCompose(bytes -> {
                    if (compress) {
                        moreHeaders.set(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.GZIP);
                    }
                    return send(whole(HttpResponseStatus.OK, contentType, bytes));
                });
    }

    private static byte[] gzip(String text) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /** Starts a response whose length isn't known, and gives the place to write it. */
    Output begin(String contentType) {
        begun = true;
        HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        HttpUtil.setTransferEncodingChunked(response, request.protocolVersion().equals(HttpVersion.HTTP_1_1));
        var _ = channel.write(withHeaders(response, contentType));
        return body;
    }

    /**
     * Like {@link #begin}, for a response that ends only with its connection. It needs no chunks, so its many small writes go straight to the
     * socket. Its reader can't tell a cut from an end, and must not need to.
     */
    Output beginEndless(String contentType) {
        begun = true;
        HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        HttpUtil.setKeepAlive(response, false);
        var _ = channel.writeAndFlush(withHeaders(response, contentType));
        body.sendDirectlyIfPlain();
        return body;
    }

    Output body() {
        return body;
    }

    void flushHeaders() {
        channel.flush();
    }

    CompletableFuture<Done> end() {
        body.flush();
        return send(LastHttpContent.EMPTY_LAST_CONTENT);
    }

    /** A response that has begun can only be cut short, which its reader can tell from an end. */
    CompletableFuture<Done> fail(HttpFailure failure) {
        if (begun) {
            body.close();
            return Futures.done();
        }
        FullHttpResponse response = whole(failure.status(), JSON, (failure.toJson() + "\n").getBytes(UTF_8));
        if (failure.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
            response.headers()
                    .set(
                            HttpHeaderNames.WWW_AUTHENTICATE,
                            failure.error().state() == SqlState.INVALID_AUTHORIZATION_SPECIFICATION
                                    ? "Bearer realm=\"Freshet\", error=\"invalid_token\""
                                    : "Basic realm=\"Freshet\", charset=\"UTF-8\"");
        }
        HttpUtil.setKeepAlive(response, request.decoderResult().isSuccess());
        return send(response);
    }

    private CompletableFuture<Done> send(Object message) {
        var _ = channel.writeAndFlush(message);
        return Futures.done();
    }

    private FullHttpResponse whole(HttpResponseStatus status, String contentType, byte[] content) {
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(content));
        HttpUtil.setContentLength(response, response.content().readableBytes());
        return withHeaders(response, contentType);
    }

    private <T extends HttpResponse> T withHeaders(T response, String contentType) {
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, SECURITY_POLICY)
                .add(moreHeaders)
                .set("x-content-type-options", "nosniff");
        return response;
    }

    SocketAddress client() {
        return channel.remoteAddress();
    }
}
