package io.freshet.e2e.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Stands in for a schema registry or an issuer of tokens: it gives the JSON that it has for a path, to one login. */
final class WebStandIn implements AutoCloseable {
    final Map<String, Supplier<Object>> answers = new ConcurrentHashMap<>();
    volatile boolean isDown;

    private final HttpServer server;
    private final String authorization;

    WebStandIn(String login) throws IOException {
        authorization = "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8));
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void answer(HttpExchange exchange) throws IOException {
        Supplier<Object> found = answers.get(exchange.getRequestURI().getPath());
        int status = isDown
                ? 503
                : !authorization.equals(exchange.getRequestHeaders().getFirst("Authorization"))
                        ? 401
                        : found == null ? 404 : 200;
        Object content = status == 200 && found != null
                ? found.get()
                : Map.of("error_code", status * 100 + 3, "error", "refused");
        byte[] body = new ObjectMapper().writeValueAsBytes(content);
        try (exchange) {
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
