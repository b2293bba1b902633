package io.freshet.checker.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Sighting;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.View;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps two live queries on one connection, as a browser does, and resumes them on another gateway every few seconds. With
 * an issuer it reads views that show each person one branch, and stays until its token expires.
 */
final class Board extends Client {
    private static final Duration VISIT = Duration.ofSeconds(4);

    /** A client that was kept waiting reads what was sent in time. */
    private static final Duration LATEST_AFTER_EXPIRY = Duration.ofSeconds(5);

    private static final String TOP = "SELECT branch, id, balance FROM audit_richest r";
    private static final String TOTALS = "SELECT branch, total FROM audit_totals t";

    /** For subscribers over SQL. Its subquery is of another view. */
    static final View PAGE = live("""
            SELECT branch, id, balance FROM audit_richest r
            WHERE branch IN (SELECT branch FROM audit_in_orders b WHERE accounts % 2 = 0)
            ORDER BY balance DESC, branch, id LIMIT 4 OFFSET 1""".replace('\n', ' '));

    static final List<String> DEFINITIONS = List.of(
            "CREATE ROLE " + Issuer.ROLE,
            "CREATE VIEW my_richest AS " + TOP + " WHERE branch = freshet.claim('branch')::bigint",
            "CREATE VIEW my_totals AS " + TOTALS + " WHERE branch = freshet.claim('branch')::bigint",
            "GRANT SELECT ON my_richest, my_totals TO " + Issuer.ROLE);

    /** A query, what it must equal, and its answer so far. Each is ordered by its last column, downwards. */
    private record Panel(String name, String sql, View meaning, boolean hasKey, List<JsonNode> rows) {}

    private final @Nullable Issuer issuer;
    private final int branch;
    private final List<Panel> panels;
    private Frontier frontier = Frontier.EMPTY;
    private int visits;

    Board(Context context, int home, @Nullable Issuer issuer) {
        super(context, "board-" + home, home, Subscriber.SILENCE);
        this.issuer = issuer;
        this.branch = home;
        String filter = issuer == null ? "" : " WHERE branch = " + branch;
        String top = " ORDER BY balance DESC, branch, id LIMIT 5";
        String totals = " ORDER BY total DESC, branch LIMIT 3";
        this.panels = List.of(
                new Panel(
                        "top",
                        (issuer == null ? TOP : "SELECT * FROM my_richest") + top,
                        live(TOP + filter + top),
                        false,
                        new ArrayList<>()),
                new Panel(
                        "totals",
                        (issuer == null ? TOTALS : "SELECT * FROM my_totals") + totals,
                        live(TOTALS + filter + totals),
                        true,
                        new ArrayList<>()));
    }

    private static View live(String query) {
        return new View("(" + query + ")", query, View.SOURCES);
    }

    @Override
    void takeTurn() throws SQLException, IOException {
        Instant end = Instant.now().plus(VISIT);
        boolean isForged = issuer != null && ++visits % 5 == 0;
        HttpURLConnection http = issuer == null
                ? gateway().request("/live", Subscriber.SILENCE)
                : gateway().request("/live", Subscriber.SILENCE, issuer.bearer(branch, end, isForged));
        try {
            http.setDoOutput(true);
            http.getOutputStream().write(Http.JSON.writeValueAsBytes(request()));
            if (isForged) {
                int status = http.getResponseCode();
                context.verdict()
                        .check(Promise.PRIVILEGES, status != 200, () -> label() + " got in with a forged token");
            } else {
                follow(new BufferedReader(new InputStreamReader(Http.body(http), UTF_8)), end);
            }
        } catch (SQLException e) {
            if (stateOf(e).equals(TOO_OLD)) {
                context.verdict().note(label() + " starts over: " + e.getMessage());
                frontier = Frontier.EMPTY;
            } else if (!stateOf(e).equals("28000") || Instant.now().isBefore(end.minusSeconds(1))) {
                throw e;
            }
        } finally {
            http.disconnect();
        }
        moveOn();
    }

    private JsonNode request() {
        ObjectNode request = Http.JSON.createObjectNode();
        ObjectNode queries = request.putObject("queries");
        for (Panel panel : panels) {
            ObjectNode query = queries.putObject(panel.name()).put("sql", panel.sql());
            if (panel.hasKey()) {
                query.putArray("key").add("branch");
            }
        }
        return frontier.equals(Frontier.EMPTY) ? request : request.put("after", frontier.toString());
    }

    private void follow(BufferedReader lines, Instant end) throws IOException, SQLException {
        Instant leaving = issuer == null ? end : end.plus(LATEST_AFTER_EXPIRY);
        while (!isStopping() && Instant.now().isBefore(leaving)) {
            Map<String, String> event = Http.readEvent(lines);
            JsonNode data = Http.JSON.readTree(event.getOrDefault("data", ""));
            if (event.getOrDefault("event", "").equals("error")) {
                throw Http.error(data);
            } else if (data.has("frontier")) {
                received(data);
            }
        }
        context.verdict()
                .check(Promise.PRIVILEGES, issuer == null || isStopping(), () -> label() + " outlasts its token");
    }

    private void received(JsonNode event) {
        Frontier least = frontier;
        frontier = Frontier.parse(event.path("frontier").asText());
        for (Panel panel : panels) {
            if (event.path("whole").asBoolean()) {
                panel.rows().clear();
            }
            apply(event.path("changes").path(panel.name()), panel.rows(), panel.hasKey());
            List<Long> values = panel.rows().stream()
                    .map(row -> row.valueStream().toList().getLast().asLong())
                    .toList();
            context.verdict()
                    .check(
                            Promise.LIVE,
                            values.equals(values.stream()
                                    .sorted(Comparator.reverseOrder())
                                    .toList()),
                            () -> label() + " has rows out of order at " + frontier + ": " + panel.rows());
            Rows.Builder rows = new Rows.Builder();
            panel.rows().forEach(row -> rows.add(Http.rowText(row), 1));
            context.judge()
                    .saw(new Sighting(label(), panel.meaning(), null, frontier, rows.build()), Promise.FORWARD, least);
        }
    }

    private static void apply(JsonNode change, List<JsonNode> rows, boolean hasKey) {
        change.path("remove")
                .valueStream()
                .map(JsonNode::asInt)
                .sorted(Comparator.reverseOrder())
                .forEach(place -> rows.remove(place.intValue()));
        for (String field : hasKey ? List.of("delete", "put") : List.<String>of()) {
            change.path(field)
                    .forEach(key -> rows.removeIf(row -> row.path("branch").equals(key.path("branch"))));
        }
        for (int i = 0; i < change.path("put").size(); i++) {
            rows.add(change.path("at").path(i).asInt(), change.path("put").path(i));
        }
    }
}
