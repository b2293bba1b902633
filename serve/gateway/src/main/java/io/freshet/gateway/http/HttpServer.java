package io.freshet.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.Tokens;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.auth.Users;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.console.Exhibitor;
import io.freshet.gateway.monitor.Metrics;
import io.freshet.gateway.monitor.Monitor;
import io.freshet.gateway.net.Fallbacks;
import io.freshet.gateway.subscribe.Feeds;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.config.NodeSpec;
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
    private static final int MOST_SEGMENTS = 3;
    private static final String BASIC = "Basic ";
    private static final String BEARER = "Bearer ";
    private static final List<String> LIVE = List.of("live");

    private final Cluster cluster;
    private final Users users;
    private final Tokens tokens;
    private final Monitor monitor;
    private final Metrics metrics;
    private final ConsoleRoutes console;
    private final ViewRoutes views;
    private final LiveRoute live;

    public HttpServer(
            Cluster cluster,
            Feeds feeds,
            Users users,
            Tokens tokens,
            Monitor monitor,
            Metrics metrics,
            Exhibitor exhibitor) {
        this.cluster = cluster;
        this.users = users;
        this.tokens = tokens;
        this.live = new LiveRoute(cluster, feeds);
        this.monitor = monitor;
        this.metrics = metrics;
        this.console = new ConsoleRoutes(cluster, monitor, exhibitor);
        this.views = new ViewRoutes(cluster, feeds);
    }

    /** Takes a new connection. */
    public void serve(Channel channel) {
        HttpDecoderConfig limits = new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_LINE_BYTES)
                .setMaxHeaderSize(MAX_LINE_BYTES)
                .setHeadersFactory(FewHeaders.FACTORY)
                .setTrailersFactory(FewHeaders.FACTORY);
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(limits),
                        new HttpServerKeepAliveHandler(),
                        new HttpConnection(cluster.env(), channel, this::answer));
    }

    private CompletableFuture<Done> answer(Job job, Exchange exchange) {
        HttpMethod method = exchange.request().method();
        List<String> path = segments(exchange.uri().rawPath());
        if (isForRows(path)) {
            exchange.allowOtherSites();
            if (method.equals(HttpMethod.OPTIONS)) {
                return exchange.reply(Exchange.TEXT, "");
            }
        }
        exchange.requireMethod(isDrill(path) || path.equals(LIVE) ? HttpMethod.POST : HttpMethod.GET);
        if (path.equals(List.of("healthz"))) {
            return exchange.reply(Exchange.TEXT, "ok\n");
        }
        if (cluster.isOverConnectionLimit()) {
            throw new HttpFailure(
                    HttpResponseStatus.SERVICE_UNAVAILABLE, SqlState.TOO_MANY_CONNECTIONS, "too many clients already");
        }
        String header = exchange.request().headers().get(HttpHeaderNames.AUTHORIZATION, "");
        if (header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            return tokens.admit(cluster, job, header.substring(BEARER.length()).strip())
                    .thenCompose(bearer -> serveBearer(job, exchange, path, bearer));
        }
        return authenticate(job, exchange, header)
                .thenCompose(account -> route(
                        job,
                        exchange,
                        path,
                        new Visitor(account.user(), catalog -> users.checkUnchanged(catalog, account))));
    }

    private static boolean isForRows(List<String> path) {
        return path.equals(LIVE) || (path.size() > 1 && path.getFirst().equals("views"));
    }

    private CompletableFuture<Done> serveBearer(Job job, Exchange exchange, List<String> path, Tokens.Bearer bearer) {
        if (!isForRows(path)) {
            throw User.denied("to open this page with a token");
        }
        Timer expiry = cluster.env().schedule(bearer.timeLeft(cluster.env()), () -> job.cancel(Tokens.expired()));
        Visitor visitor = new Visitor(bearer.user(), catalog -> tokens.checkUnchanged(catalog, bearer.user()));
        return Futures.andFinally(Futures.attempt(() -> route(job, exchange, path, visitor)), expiry::cancel);
    }

    private CompletableFuture<Done> route(Job job, Exchange exchange, List<String> path, Visitor visitor) {
        User user = visitor.user();
        if (isForRows(path)) {
            Env env = cluster.env();
            exchange.nameGateways(Fallbacks.of(env.config(), env.self(), NodeSpec::httpPort, env.random()));
        }
        if (path.equals(LIVE)) {
            return live.follow(job, exchange, visitor);
        }
        if (path.size() == 2 && path.getFirst().equals("views")) {
            return views.read(job, exchange, path.get(1), user);
        }
        if (path.size() == 3 && path.getFirst().equals("views") && path.get(2).equals("changes")) {
            return views.follow(job, exchange, path.get(1), visitor);
        }
        if (path.equals(List.of("metrics"))) {
            return monitor.overview(job, user)
                    .thenCompose(
                            overview -> exchange.replyLarge(job, Metrics.CONTENT_TYPE, () -> metrics.scrape(overview)));
        }
        if (path.isEmpty()) {
            return console.get(job, exchange, "index.html", user);
        }
        if (path.size() == 2 && path.getFirst().equals("console")) {
            return console.get(job, exchange, path.getLast(), user);
        }
        if (isDrill(path)) {
            return console.startDrill(exchange, path.getLast(), user);
        }
        throw HttpFailure.noSuchPage();
    }

    private static boolean isDrill(List<String> path) {
        return path.size() == 3 && path.subList(0, 2).equals(List.of("console", "drills"));
    }

    /**
     * Split before decoding, so that a view's name may hold a slash. They are held while the password is checked, and take
     * many times the text's room, so only enough are kept to tell that no page has that many.
     */
    private static List<String> segments(String rawPath) {
        return Stream.of(rawPath.split("/", -1))
                .filter(segment -> !segment.isEmpty())
                .limit(MOST_SEGMENTS + 1)
                .map(segment -> Exchange.wellFormed(() -> new QueryStringDecoder(segment).path()))
                .toList();
    }

    private CompletableFuture<Users.Account> authenticate(Job job, Exchange exchange, String header) {
        if (!header.regionMatches(true, 0, BASIC, 0, BASIC.length())) {
            throw unauthorized("a user and password are needed");
        }
        String credentials = decode(header.substring(BASIC.length()).strip());
        int colon = credentials.indexOf(':');
        return users.find(cluster, job, credentials.substring(0, Math.max(colon, 0)))
                .thenCompose(account -> users.check(job, account, credentials.substring(colon + 1))
                        .thenApply(right -> {
                            if (!right) {
                                users.logFailure(account, exchange.client());
                                throw unauthorized("password authentication failed");
                            }
                            return account;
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
