package io.freshet.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.auth.Users;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.subscribe.Feeds;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Serves HTTP on one loop: checks who is asking, and routes the request. */
public final class HttpServer {
    private static final int MAX_LINE_BYTES = 16 << 10;
    private static final String BASIC = "Basic ";

    private final Cluster cluster;
    private final Users users;
    private final Metrics metrics;
    private final ViewRoutes views;

    public HttpServer(Cluster cluster, Feeds feeds, Users users, Metrics metrics) {
        this.cluster = cluster;
        this.users = users;
        this.metrics = metrics;
        this.views = new ViewRoutes(cluster, feeds);
    }

    /** Takes a new connection. */
    public void serve(Channel channel) {
        HttpDecoderConfig limits =
                new HttpDecoderConfig().setMaxInitialLineLength(MAX_LINE_BYTES).setMaxHeaderSize(MAX_LINE_BYTES);
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(limits),
                        new HttpServerKeepAliveHandler(),
                        new HttpConnection(cluster.env(), channel, this::answer));
    }

    private CompletableFuture<Done> answer(Job job, Exchange exchange) {
        HttpMethod method = exchange.request().method();
        if (!method.equals(HttpMethod.GET)) {
            throw new HttpFailure(
                    HttpResponseStatus.METHOD_NOT_ALLOWED, SqlState.FEATURE_NOT_SUPPORTED, "only GET is supported");
        }
        List<String> path = segments(exchange.uri().rawPath());
        if (path.equals(List.of("healthz"))) {
            return exchange.reply(Exchange.TEXT, "ok\n");
        }
        if (cluster.isOverConnectionLimit()) {
            throw new HttpFailure(
                    HttpResponseStatus.SERVICE_UNAVAILABLE, SqlState.TOO_MANY_CONNECTIONS, "too many clients already");
        }
        return authenticate(job, exchange).thenCompose(user -> route(job, exchange, path, user));
    }

    private CompletableFuture<Done> route(Job job, Exchange exchange, List<String> path, User user) {
        if (path.size() == 2 && path.getFirst().equals("views")) {
            return views.read(job, exchange, path.get(1), user);
        }
        if (path.size() == 3 && path.getFirst().equals("views") && path.get(2).equals("changes")) {
            return views.follow(job, exchange, path.get(1), user);
        }
        if (path.equals(List.of("metrics"))) {
            return metrics.scrape(cluster, job, user).thenCompose(text -> exchange.reply(Metrics.CONTENT_TYPE, text));
        }
        throw new HttpFailure(HttpResponseStatus.NOT_FOUND, SqlState.UNDEFINED_OBJECT, "there is no such page");
    }

    /** Split before decoding, so that a view's name may hold a slash. */
    private static List<String> segments(String rawPath) {
        return Stream.of(rawPath.split("/", -1))
                .filter(segment -> !segment.isEmpty())
                .map(segment -> Exchange.wellFormed(() -> new QueryStringDecoder(segment).path()))
                .toList();
    }

    private CompletableFuture<User> authenticate(Job job, Exchange exchange) {
        String header = exchange.request().headers().get(HttpHeaderNames.AUTHORIZATION, "");
        if (!header.regionMatches(true, 0, BASIC, 0, BASIC.length())) {
            throw unauthorized("a user and password are needed");
        }
        String credentials = decode(header.substring(BASIC.length()).strip());
        int colon = credentials.indexOf(':');
        return users.find(cluster, job, credentials.substring(0, Math.max(colon, 0)))
                .thenCompose(account -> users.check(job, account, credentials.substring(colon + 1))
                        .thenApply(right -> {
                            if (!right) {
                                throw unauthorized("password authentication failed");
                            }
                            return account.user();
                        }));
    }

    private static String decode(String base64) {
        try {
            return new String(Base64.getDecoder().decode(base64), UTF_8);
        } catch (IllegalArgumentException e) {
            throw unauthorized("the credentials are not base64");
        }
    }

    private static HttpFailure unauthorized(String message) {
        return new HttpFailure(HttpResponseStatus.UNAUTHORIZED, SqlState.INVALID_PASSWORD, message);
    }
}
