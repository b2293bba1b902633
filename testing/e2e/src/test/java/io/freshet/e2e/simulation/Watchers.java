package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.e2e.live.Freight;
import io.freshet.e2e.live.PastStates;
import io.freshet.sim.Simulation;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Clients that follow random live queries by the manual's rules, while others write. PostgreSQL then answers each at every frontier that was shown. */
final class Watchers {
    private static final int WATCHERS = 10;

    private record Sighting(String query, Frontier frontier, List<String> rows) {}

    /** @param othersDone how many of the other source's transactions had been acknowledged when it was first sent */
    private record Sent(String sql, long othersDone) {}

    private final Simulation sim;
    private final SqlGateways gateways;
    private final Freight freight;
    private final Map<String, Writer> writers = new TreeMap<>();
    private final List<Watcher> watchers = new ArrayList<>();
    private final Set<Sighting> sightings = new LinkedHashSet<>();

    /** For each query, the furthest frontier that anybody has been shown. */
    private final Map<String, Frontier> furthest = new HashMap<>();

    private final List<String> queries = new ArrayList<>();
    private boolean isWriting = true;
    private int resumes;

    Watchers(Simulation sim, SqlGateways gateways, long seed) {
        this.sim = sim;
        this.gateways = gateways;
        this.freight = new Freight(seed);
        Freight.TABLES.forEach(gateways::run);
        Freight.SOURCES.forEach(source -> gateways.run("CREATE TABLE " + source + ".done (number int PRIMARY KEY)"));
        Freight.VIEWS.forEach(view -> gateways.run("CREATE " + view));
        if (seed % 2 == 0) {
            gateways.run("CREATE INDEX ON board (late)");
        }
        gateways.run("SELECT count(*) FROM board, twins, seated, staffed");
        Freight.SOURCES.forEach(source -> writers.put(source, new Writer(source)));
        writers.values().forEach(Writer::next);
        for (int i = 0; i < WATCHERS; i++) {
            watchers.add(new Watcher());
            watchers.getLast().change();
        }
    }

    /** Gives a view the same query again, under a new definition. */
    void replaceAView() {
        String view = Freight.VIEWS.get(sim.random().nextInt(3));
        new SqlClient(sim, gateways)
                .query("CREATE OR REPLACE " + view + " WHERE " + sim.random().nextInt(1000) + " >= 0", _ -> {});
    }

    /** Returns how many subscriptions went on from a frontier. */
    int check() throws SQLException {
        isWriting = false;
        sim.runUntil(() -> writers.values().stream().allMatch(writer -> writer.done == writer.sent.size()));
        Frontier heads = writers.values().stream()
                .map(writer -> Frontier.of(writer.source, writer.base + writer.done))
                .reduce(Frontier.EMPTY, Frontier::join);
        sim.runUntil(
                () -> watchers.stream().allMatch(watcher -> watcher.frontier != null && watcher.frontier.covers(heads)),
                Duration.ofSeconds(30));
        Map<String, List<String>> transactions = new HashMap<>();
        writers.forEach((source, writer) ->
                transactions.put(source, writer.sent.stream().map(Sent::sql).toList()));
        try (PastStates past = new PastStates(transactions)) {
            for (Sighting sighting : sightings) {
                Map<String, Long> done = sighting.frontier.toMap();
                done.replaceAll((source, position) -> position - writers.get(source).base);
                assertThat(sighting.rows)
                        .as("%s at %s", sighting.query, done)
                        .containsExactlyInAnyOrderElementsOf(past.rowsOf(sighting.query, done));
                checkIsReal(done);
            }
        }
        return resumes;
    }

    private void checkIsReal(Map<String, Long> done) {
        done.forEach((source, count) -> {
            Long others = done.get(otherThan(source));
            if (others != null && count > 0) {
                assertThat(others)
                        .as("the moment %s", done)
                        .isGreaterThanOrEqualTo(writers.get(source).sent.get(count.intValue() - 1).othersDone);
            }
        });
    }

    private static String otherThan(String source) {
        return source.equals("a") ? "b" : "a";
    }

    /** It sends each transaction until it is known to have landed, so its number tells its position. */
    private final class Writer {
        final String source;
        final List<Sent> sent = new ArrayList<>();
        final SqlClient client = new SqlClient(sim, gateways);
        final long base;
        int done;

        Writer(String source) {
            this.source = source;
            SqlClient first = SqlClient.patient(sim, gateways, "gateway-1");
            assertThat(first.run("INSERT INTO " + source + ".done VALUES (0)").succeeded())
                    .isTrue();
            this.base = Frontier.parse(first.run("SHOW freshet.last_commit").value())
                    .position(source);
            first.hangUp();
        }

        void next() {
            if (isWriting) {
                sent.add(new Sent(freight.transaction(source, sent.size() + 1), writers.get(otherThan(source)).done));
                send();
            }
        }

        private void send() {
            client.query(
                    "INSERT INTO %s.done VALUES (%d); %s".formatted(source, sent.size(), sent.getLast().sql),
                    answer -> {
                        boolean hasLanded = answer.succeeded() || "23505".equals(answer.state());
                        done += hasLanded ? 1 : 0;
                        sim.after(Duration.ofMillis(sim.random().nextInt(1, 100)), hasLanded ? this::next : this::send);
                    });
        }
    }

    private final class Watcher {
        final SqlClient client = new SqlClient(sim, gateways).waiting(Duration.ofSeconds(5));
        final SortedMap<String, Long> rows = new TreeMap<>();
        final List<List<String>> unclosed = new ArrayList<>();
        String query = "";
        Frontier floor = Frontier.EMPTY;
        boolean isResuming;

        @Nullable
        Frontier frontier;

        @Nullable
        String shown;

        /** Half take a query that another has had. */
        void change() {
            if (queries.isEmpty() || sim.random().nextBoolean()) {
                queries.add(freight.query());
            }
            query = queries.get(sim.random().nextInt(Math.max(0, queries.size() - 4), queries.size()));
            forget();
            connect();
        }

        private void forget() {
            rows.clear();
            frontier = null;
            shown = null;
        }

        private void connect() {
            client.hangUp();
            unclosed.clear();
            isResuming = shown != null;
            floor = furthest.getOrDefault(query, Frontier.EMPTY);
            String after = shown == null ? "" : " AFTER '" + shown + "'";
            client.query(
                    "SET freshet.progress_interval = %d; DECLARE c CURSOR FOR SUBSCRIBE (%s)%s"
                            .formatted(sim.random().nextBoolean() ? 0 : 1000, query, after),
                    this::onAnswer);
        }

        private void onAnswer(SqlClient.Answer answer) {
            if (!answer.succeeded()) {
                assertThat(answer.state())
                        .as("%s: %s", query, answer.message())
                        .matches(SqlClient.BROKEN + "|72000|08...|57...");
                if ("72000".equals(answer.state())) {
                    forget();
                }
                sim.after(Duration.ofMillis(50), this::connect);
                return;
            }
            client.rows.forEach(this::take);
            int dice = isWriting ? sim.random().nextInt(100) : 99;
            if (dice < 2) {
                change();
            } else if (dice < 6) {
                client.hangUp();
                sim.after(Duration.ofMillis(sim.random().nextInt(dice == 2 ? 6000 : 300)), this::connect);
            } else {
                sim.after(
                        Duration.ofMillis(dice < 9 ? 500 : 1), () -> client.query("FETCH 200 FROM c", this::onAnswer));
            }
        }

        private void take(List<String> line) {
            if (!line.get(1).equals("0")) {
                unclosed.add(line);
                return;
            }
            for (List<String> change : unclosed) {
                rows.merge(
                        String.join("|", change.subList(2, change.size())),
                        Long.parseLong(change.get(1)),
                        (a, b) -> a + b == 0 ? null : a + b);
            }
            unclosed.clear();
            shown = line.getFirst();
            frontier = Frontier.parse(shown).withoutLabels();
            assertThat(frontier.covers(floor))
                    .as("%s went back from %s to %s", query, floor, frontier)
                    .isTrue();
            floor = frontier;
            furthest.merge(query, frontier, Frontier::join);
            resumes += isResuming ? 1 : 0;
            isResuming = false;
            sightings.add(new Sighting(
                    query,
                    frontier,
                    rows.entrySet().stream()
                            .flatMap(row -> Collections.nCopies(row.getValue().intValue(), row.getKey()).stream())
                            .toList()));
        }
    }
}
