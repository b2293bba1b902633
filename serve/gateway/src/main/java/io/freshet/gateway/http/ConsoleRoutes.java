package io.freshet.gateway.http;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.console.ConsoleState;
import io.freshet.gateway.console.Exhibitor;
import io.freshet.gateway.console.ViewDetails;
import io.freshet.gateway.monitor.Monitor;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code /} and {@code /console/...}: the console's files, its data, and its buttons. */
final class ConsoleRoutes {
    private static final Pattern FILE = Pattern.compile("[a-z-]+\\.(html|css|js|svg)");
    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "svg", "image/svg+xml");

    /** Another site's page can set this only with the gateway's leave, which it never gives. */
    private static final String OWN_PAGE_HEADER = "x-freshet-console";

    private final Cluster cluster;
    private final Monitor monitor;
    private final Exhibitor exhibitor;

    ConsoleRoutes(Cluster cluster, Monitor monitor, Exhibitor exhibitor) {
        this.cluster = cluster;
        this.monitor = monitor;
        this.exhibitor = exhibitor;
    }

    CompletableFuture<Done> get(Job job, Exchange exchange, String name, User user) {
        return switch (name) {
            case "state" -> state(job, exchange, user);
            case "view" -> view(job, exchange, user);
            default -> file(job, exchange, name);
        };
    }

    /** A browser sends a remembered password with any site's request, so the password alone is not enough. */
    CompletableFuture<Done> startDrill(Exchange exchange, String drill, User user) {
        user.checkSuperuser(cluster.catalog(), "set off a fault");
        HttpHeaders headers = exchange.request().headers();
        if (!headers.contains(OWN_PAGE_HEADER)
                || !headers.get("sec-fetch-site", "same-origin").equals("same-origin")) {
            throw User.denied("to set off a fault from another site");
        }
        if (!exhibitor.start(drill)) {
            throw HttpFailure.noSuchPage();
        }
        return exchange.reply(Exchange.JSON, "{}\n");
    }

    private CompletableFuture<Done> state(Job job, Exchange exchange, User user) {
        long after = after(exchange);
        String gateway = cluster.env().self().name();
        return monitor.overview(job, user)
                .thenCompose(overview -> exchange.replyLarge(
                        job,
                        Exchange.JSON,
                        () -> Json.write(ConsoleState.of(gateway, overview, after, exhibitor.exhibit()))));
    }

    private CompletableFuture<Done> view(Job job, Exchange exchange, User user) {
        String name = parameter(exchange, "name", "");
        return monitor.overview(job, user)
                .thenCompose(overview -> exchange.replyLarge(
                        job,
                        Exchange.JSON,
                        () -> Json.write(ViewDetails.of(overview, name)
                                .orElseThrow(() -> new SqlException(
                                        SqlState.UNDEFINED_TABLE, "view \"" + name + "\" does not exist")))));
    }

    private static CompletableFuture<Done> file(Job job, Exchange exchange, String name) {
        Matcher file = FILE.matcher(name);
        if (!file.matches()) {
            throw HttpFailure.noSuchPage();
        }
        return exchange.replyLarge(job, CONTENT_TYPES.getOrDefault(file.group(1), Exchange.TEXT), () -> {
            try (InputStream resource = ConsoleState.class.getResourceAsStream(name)) {
                if (resource == null) {
                    throw HttpFailure.noSuchPage();
                }
                return new String(resource.readAllBytes(), StandardCharsets.UTF_8);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private static long after(Exchange exchange) {
        try {
            return Long.parseLong(parameter(exchange, "after", Long.toString(Long.MIN_VALUE)));
        } catch (NumberFormatException e) {
            throw new HttpFailure(
                    HttpResponseStatus.BAD_REQUEST, SqlState.INVALID_PARAMETER_VALUE, "after must be a whole number");
        }
    }

    private static String parameter(Exchange exchange, String name, String fallback) {
        return Exchange.wellFormed(() -> exchange.uri().parameters())
                .getOrDefault(name, List.of(fallback))
                .getLast();
    }
}
