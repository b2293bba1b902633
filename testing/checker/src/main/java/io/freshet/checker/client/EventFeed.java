package io.freshet.checker.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.freshet.checker.measure.Meter;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Rows;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** A subscription's server-sent events. */
final class EventFeed implements Feed {
    private final Meter meter;
    private final HttpURLConnection http;
    private final BufferedReader lines;

    EventFeed(Client client, Request request, Duration silence) throws IOException, SQLException {
        meter = client.context.meter();
        http = client.gateway()
                .request(
                        "/views/" + request.view().name() + "/changes?freshet.progress_interval="
                                + request.progressMillis()
                                + (request.wantsEveryStep() ? "&freshet.every_step=on" : "")
                                + (request.branch() == null ? "" : "&branch=" + request.branch()),
                        silence);
        if (request.after() != null) {
            http.setRequestProperty("Last-Event-ID", request.after().toString());
        }
        lines = new BufferedReader(new InputStreamReader(Http.body(http), UTF_8));
    }

    @Override
    public Update next() throws SQLException, IOException {
        List<Lag> lags = new ArrayList<>();
        while (true) {
            long listeningSince = System.nanoTime();
            Map<String, String> event = Http.readEvent(lines);
            JsonNode data = Http.JSON.readTree(event.getOrDefault("data", ""));
            switch (event.getOrDefault("event", "")) {
                case "lag" -> {
                    meter.toldWhy(
                            Meter.Route.HTTP_EVENT, data.path("waiting_for").asText());
                    JsonNode lag = data.path("lag_ms");
                    OptionalLong millis = data.has("at_least") ? OptionalLong.empty() : OptionalLong.of(lag.asLong());
                    lags.add(new Lag(millis, listeningSince, System.nanoTime()));
                }
                case "error" -> throw Http.error(data);
                default -> {
                    if (event.containsKey("data")) {
                        return update(event.getOrDefault("id", ""), data, lags);
                    }
                }
            }
        }
    }

    @Override
    public void close() {
        http.disconnect();
    }

    private static Update update(String id, JsonNode data, List<Lag> lags) {
        if (!id.equals(data.path("frontier").asText())) {
            throw new IllegalStateException("an event's id is " + id + ", but its data is " + data);
        }
        Rows.Builder changes = new Rows.Builder();
        for (JsonNode change : data.path("changes")) {
            changes.add(Http.rowText(change.path("row")), change.path("diff").asLong());
        }
        return new Update(Frontier.parse(id), changes.build(), lags);
    }
}
