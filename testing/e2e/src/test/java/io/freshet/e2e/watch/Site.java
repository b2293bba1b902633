package io.freshet.e2e.watch;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.freshet.bench.wire.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.stream.Stream;

/** A gateway's HTTP port, as one user reaches it. */
public record Site(int port, String user, String password) {
    private static final HttpClient HTTP = HttpClient.newHttpClient();

    public static Site of(Endpoint gateway) {
        return new Site(gateway.port() + 1, gateway.user(), gateway.password());
    }

    Site as(String otherUser, String itsPassword) {
        return new Site(port, otherUser, itsPassword);
    }

    String origin() {
        return "http://127.0.0.1:" + port;
    }

    /** With the password, as the demo prints it. */
    public String consoleUrl() {
        return "http://" + user + ":" + password + "@127.0.0.1:" + port + "/";
    }

    /** Headers are names and values in turn. */
    HttpResponse<String> send(String method, String path, String... headers) {
        return HTTP.sendAsync(request(method, path, headers), HttpResponse.BodyHandlers.ofString())
                .join();
    }

    /** The lines of a response, as they arrive. */
    public Stream<String> lines(String path) {
        return HTTP.sendAsync(request("GET", path), HttpResponse.BodyHandlers.ofLines())
                .join()
                .body();
    }

    private HttpRequest request(String method, String path, String... headers) {
        byte[] credentials = (user + ":" + password).getBytes(StandardCharsets.UTF_8);
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(origin() + path))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials));
        if (headers.length > 0) {
            request.headers(headers);
        }
        return request.build();
    }

    public String get(String path) {
        return send("GET", path).body();
    }

    JsonNode state() {
        try {
            return new ObjectMapper().readTree(get("/console/state"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
