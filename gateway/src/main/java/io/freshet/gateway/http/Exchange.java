package io.freshet.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.net.Output;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One request and its response. */
final class Exchange {
    static final String TEXT = "text/plain; charset=utf-8";
    static final String JSON = "application/json";

    private final Channel channel;
    private final HttpRequest request;
    private final Output body;
    private boolean begun;

    Exchange(Channel channel, HttpRequest request, Output body) {
        this.channel = channel;
        this.request = request;
        this.body = body;
    }

    HttpRequest request() {
        return request;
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
        return send(whole(HttpResponseStatus.OK, contentType, text));
    }

    /** Starts a response whose length isn't known, and gives the place to write it. */
    Output begin(String contentType) {
        begun = true;
        HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        HttpUtil.setTransferEncodingChunked(response, request.protocolVersion().equals(HttpVersion.HTTP_1_1));
        var _ = channel.write(withHeaders(response, contentType));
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
        FullHttpResponse response = whole(failure.status(), JSON, failure.toJson() + "\n");
        if (failure.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Freshet\", charset=\"UTF-8\"");
        } else if (failure.status().equals(HttpResponseStatus.METHOD_NOT_ALLOWED)) {
            response.headers().set(HttpHeaderNames.ALLOW, "GET");
        }
        HttpUtil.setKeepAlive(response, request.decoderResult().isSuccess());
        return send(response);
    }

    private CompletableFuture<Done> send(Object message) {
        var _ = channel.writeAndFlush(message);
        return Futures.done();
    }

    private static FullHttpResponse whole(HttpResponseStatus status, String contentType, String text) {
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(text.getBytes(UTF_8)));
        HttpUtil.setContentLength(response, response.content().readableBytes());
        return withHeaders(response, contentType);
    }

    private static <T extends HttpResponse> T withHeaders(T response, String contentType) {
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'")
                .set("x-content-type-options", "nosniff");
        return response;
    }
}
