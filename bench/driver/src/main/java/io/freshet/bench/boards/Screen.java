package io.freshet.bench.boards;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.freshet.bench.wire.Endpoint;
import io.freshet.core.Hashing;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One connection to {@code /live}, on a thread of its own. */
final class Screen implements Runnable {
    static final int QUERIES = 5;
    static final ObjectMapper JSON = new ObjectMapper();

    /** The answers of one event in so many are checked, and those of the last. */
    private static final int CHECK_EVERY = 50;

    private final Screens screens;
    private final Endpoint gateway;
    private final int[] desks;
    private final List<LongList> pages = new ArrayList<>();
    private long events;
    private volatile int reached = -1;

    Screen(Screens screens, Endpoint gateway, int[] desks) {
        this.screens = screens;
        this.gateway = gateway;
        this.desks = desks;
        this.events = desks[0];
        Arrays.stream(desks).forEach(_ -> pages.add(new LongArrayList()));
    }

    /** The last commit that it has, or -1 before its first event. */
    int reached() {
        return reached;
    }

    @Override
    public void run() {
        try (BufferedReader lines = new BufferedReader(new InputStreamReader(connect(), UTF_8), 1024)) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                if (line.startsWith("data: ")) {
                    take(line, System.nanoTime());
                }
            }
            throw new IOException("the stream has ended");
        } catch (IOException | RuntimeException e) {
            screens.onFailure(e);
        }
    }

    private InputStream connect() throws IOException {
        HttpURLConnection http =
                (HttpURLConnection) URI.create("http://" + gateway.host() + ":" + (gateway.port() + 1) + "/live")
                        .toURL()
                        .openConnection(Proxy.NO_PROXY);
        http.setRequestProperty(
                "Authorization",
                "Basic "
                        + Base64.getEncoder()
                                .encodeToString((gateway.user() + ":" + gateway.password()).getBytes(UTF_8)));
        http.setDoOutput(true);
        Map<String, Yard.Filter> queries = new TreeMap<>();
        for (int query = 0; query < desks.length; query++) {
            queries.put(Integer.toString(query), screens.yard().filterOf(desks[query]));
        }
        JSON.writeValue(http.getOutputStream(), Map.of("queries", queries));
        return http.getInputStream();
    }

    private void take(String line, long nowNanos) throws IOException {
        JsonNode event = JSON.readTree(line.substring("data: ".length()));
        if (event.has("code")) {
            throw new IOException(event.toString());
        } else if (!event.has("frontier")) {
            return;
        }
        int had = reached;
        int commit = screens.commitAt(event.get("frontier").asText());
        screens.onEvent(
                nowNanos,
                line.length(),
                event.get("lag_ms").asLong(),
                !event.get("changes").isEmpty());
        event.get("changes").forEachEntry((name, edit) -> {
            LongList page = pages.get(Integer.parseInt(name));
            for (int i = edit.get("remove").size() - 1; i >= 0; i--) {
                page.removeLong(edit.get("remove").get(i).asInt());
            }
            for (int i = 0; i < edit.get("put").size(); i++) {
                JsonNode row = edit.get("put").get(i);
                page.add(
                        edit.get("at").get(i).asInt(),
                        Yard.rowOf(row.get("id").asInt(), row.get("late").asLong()));
                if (had >= 0 && row.get("commit").asInt() > had) {
                    screens.onChange(row.get("commit").asInt(), nowNanos);
                }
            }
        });
        if (++events % CHECK_EVERY == 0 || (commit > had && screens.isLast(commit))) {
            for (int query = 0; query < desks.length; query++) {
                screens.keep(commit, desks[query], pages.get(query).longStream().reduce(0, Hashing::combine));
            }
        }
        reached = commit;
    }
}
