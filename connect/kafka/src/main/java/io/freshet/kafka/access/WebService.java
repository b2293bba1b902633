package io.freshet.kafka.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.freshet.runtime.tls.Tls;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A server that answers in JSON, such as a registry or an issuer of tokens. It is never followed to another address. */
public final class WebService implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final int MOST_BYTES = 4 << 20;
    private static final ObjectMapper JSON = new ObjectMapper();

    /** Its body is missing if it is not JSON. */
    public record Answer(int status, JsonNode body) {}

    private final String url;
    private final @Nullable String authorization;
    private final HttpClient client;

    /** The authorities are a file of those that may certify it, or null for the machine's. */
    public WebService(String url, @Nullable String authorities, @Nullable String user, String password) {
        this.url = url;
        this.authorization = user == null
                ? null
                : "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8));
        this.client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(BrokerTls.contextOf(authorities, null, null))
                .build();
    }

    /** Refuses with 22023 what is no URL, or would let a secret be seen. */
    public static void check(String option, String url, boolean getsSecret) {
        String advice = "\"" + option + "\" must be an http or https URL with no login in it";
        try {
            URI parsed = new URI(url);
            BrokerAccess.require(
                    url.matches("https?://.*") && parsed.getHost() != null && parsed.getUserInfo() == null, advice);
            BrokerAccess.require(
                    !getsSecret
                            || url.startsWith("https")
                            || Tls.isLoopback(parsed.getHost().replaceAll("[\\[\\]]", "")),
                    "\"" + option + "\" must be an https URL, since it is sent a password");
        } catch (URISyntaxException _) {
            BrokerAccess.require(false, advice);
        }
    }

    public Answer get(String path) throws IOException {
        return send(HttpRequest.newBuilder(URI.create(url.replaceAll("/+$", "") + path)));
    }

    Answer post(String form) throws IOException {
        return send(HttpRequest.newBuilder(URI.create(url))
                .header("Content-Type", "application/x-www-form-urlencoded")
                .POST(HttpRequest.BodyPublishers.ofString(form)));
    }

    @Override
    public void close() {
        client.shutdownNow();
    }

    private Answer send(HttpRequest.Builder request) throws IOException {
        if (authorization != null) {
            request.header("Authorization", authorization);
        }
        CompletableFuture<HttpResponse<byte[]>> sent = client.sendAsync(
                request.build(),
                HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofByteArray(), MOST_BYTES));
        try {
            HttpResponse<byte[]> response = sent.get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
            return new Answer(response.statusCode(), parse(response.body()));
        } catch (ExecutionException e) {
            throw new IOException(url + " can't be reached: " + e.getCause(), e);
        } catch (TimeoutException e) {
            throw new IOException(url + " doesn't answer", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("the request was given up", e);
        } finally {
            sent.cancel(true);
        }
    }

    private static JsonNode parse(byte[] body) throws IOException {
        try {
            return JSON.readTree(body);
        } catch (JsonProcessingException _) {
            return MissingNode.getInstance();
        }
    }
}
