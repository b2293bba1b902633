package io.freshet.e2e.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.freshet.e2e.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A client of {@code /live}, written from the manual. Its rows outlive its connections. */
final class LiveStream implements AutoCloseable {
    static final ObjectMapper JSON = new ObjectMapper();
    static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    /** A refusal, or the event that has ended the stream, whose status is 200. */
    static final class Refusal extends RuntimeException {
        private static final long serialVersionUID = 1;

        final int status;
        final transient JsonNode body;

        Refusal(int status, JsonNode body) {
            super(status + " " + body.path("code").asText() + " "
                    + body.path("message").asText());
            this.status = status;
            this.body = body;
        }
    }

    record Item(String sql, List<?> params, List<String> key) {
        static Item of(String sql, Object... params) {
            return new Item(sql, Arrays.asList(params), List.of());
        }

        Item by(String column) {
            return new Item(sql, params, List.of(column));
        }
    }

    private final Map<String, Item> queries;
    private final Map<String, List<JsonNode>> rows = new HashMap<>();
    private Stream<String> lines = Stream.empty();
    private Iterator<String> unread = Collections.emptyIterator();
    private @Nullable String frontier;

    LiveStream(Map<String, Item> queries) {
        this.queries = queries;
        queries.keySet().forEach(name -> rows.put(name, new ArrayList<>()));
    }

    static String passwordOf(TestCluster cluster) {
        return "Basic "
                + Base64.getEncoder()
                        .encodeToString(("freshet:" + cluster.gateway(1).password()).getBytes(UTF_8));
    }

    static HttpRequest.Builder request(TestCluster cluster, int gateway, String path, String authorization) {
        return HttpRequest.newBuilder(URI.create(
                        "http://127.0.0.1:" + (cluster.gateway(gateway).port() + 1) + path))
                .header("Authorization", authorization);
    }

    /** Connects, and resumes if it has a frontier. */
    LiveStream connect(TestCluster cluster, int gateway, String authorization)
            throws IOException, InterruptedException {
        close();
        Map<String, Object> body = new HashMap<>(Map.of("queries", queries));
        body.put("after", frontier);
        HttpResponse<Stream<String>> response = HTTP.send(
                request(cluster, gateway, "/live", authorization)
                        .POST(HttpRequest.BodyPublishers.ofString(JSON.writeValueAsString(body)))
                        .build(),
                HttpResponse.BodyHandlers.ofLines());
        if (response.statusCode() != 200) {
            throw new Refusal(
                    response.statusCode(), JSON.readTree(response.body().collect(Collectors.joining())));
        }
        lines = response.body();
        unread = lines.iterator();
        return this;
    }

    /** Applies the next frontier, and gives its changes. */
    JsonNode next() throws IOException {
        for (String kind = ""; unread.hasNext(); ) {
            String line = unread.next();
            if (!line.startsWith("data: ")) {
                kind = line;
                continue;
            }
            JsonNode event = JSON.readTree(line.substring("data: ".length()));
            if (kind.equals("event: error")) {
                throw new Refusal(200, event);
            } else if (kind.isEmpty()) {
                if (event.path("whole").asBoolean()) {
                    rows.values().forEach(List::clear);
                }
                event.get("changes").forEachEntry(this::apply);
                frontier = event.get("frontier").asText();
                return event.get("changes");
            }
        }
        throw new IOException("the stream was cut");
    }

    JsonNode nextChange() throws IOException {
        JsonNode changes = next();
        return changes.isEmpty() ? nextChange() : changes;
    }

    /** The error that it ends with. */
    Refusal end() throws IOException {
        try {
            while (true) {
                var _ = next();
            }
        } catch (Refusal refusal) {
            return refusal;
        }
    }

    private void apply(String name, JsonNode edit) {
        List<JsonNode> own = rows.get(name);
        edit.path("remove").valueStream().toList().reversed().forEach(place -> own.remove(place.asInt()));
        for (String key : queries.get(name).key) {
            edit.get("delete")
                    .forEach(gone -> assertThat(own.removeIf(row -> row.get(key).equals(gone.get(key))))
                            .isTrue());
            edit.get("put").forEach(put -> own.removeIf(row -> row.get(key).equals(put.get(key))));
        }
        for (int i = 0; i < edit.get("put").size(); i++) {
            own.add(edit.get("at").get(i).asInt(), edit.get("put").get(i));
        }
    }

    /** With bars between their values, and nothing for NULL. */
    List<String> rows(String name) {
        return rows.get(name).stream()
                .map(row -> row.valueStream().map(value -> value.asText("")).collect(Collectors.joining("|")))
                .toList();
    }

    @Nullable
    String frontier() {
        return frontier;
    }

    /** Has it claim to have the rows of this frontier, or none. */
    LiveStream from(@Nullable String other) {
        frontier = other;
        if (other == null) {
            rows.values().forEach(List::clear);
        }
        return this;
    }

    @Override
    public void close() {
        lines.close();
    }
}
