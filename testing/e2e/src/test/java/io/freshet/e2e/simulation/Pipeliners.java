package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.e2e.simulation.SqlClient.Answer;
import io.freshet.e2e.simulation.SqlClient.Call;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * SQL clients that send many transactions at once, among them some that fail, change nothing, are big, or must wait for DDL or another
 * transaction. Serial numbers then tell in which order they landed, and a counter whether each landed whole.
 */
final class Pipeliners {
    private static final int CLIENTS = 3;
    private static final String LAST_COMMIT = "freshet.last_commit";
    private static final String DIVISION_BY_ZERO = "22012";

    /** One transaction, and what its client was told. */
    private static final class Entry {
        final int id;
        final int connection;
        final Duration sent;
        final List<Call> calls = new ArrayList<>();
        boolean inserts;
        boolean counts;
        boolean fails;

        @Nullable
        Answer answer;

        long position;

        /** From then on, whatever is sent must come after it. */
        Duration settled = Duration.ZERO;

        Entry(int id, int connection, Duration sent) {
            this.id = id;
            this.connection = connection;
            this.sent = sent;
        }

        @Override
        public String toString() {
            return "write " + id + " (sent at " + sent + ", settled at " + settled + ", " + answer + ")";
        }
    }

    private final Simulation sim;
    private final SqlGateways gateways;
    private final List<Entry> entries = new ArrayList<>();
    private int connections;
    private int columns;
    private int answeredTogether;
    private int running = CLIENTS;
    private boolean stopped;

    Pipeliners(Simulation sim, SqlGateways gateways) {
        this.sim = sim;
        this.gateways = gateways;
        gateways.run("CREATE TABLE IF NOT EXISTS a.scroll (place bigserial PRIMARY KEY, entry int)");
        gateways.run("CREATE TABLE IF NOT EXISTS a.tally (id int PRIMARY KEY, total bigint, pad text)");
        gateways.run("INSERT INTO a.tally VALUES (1, 0, ''), (2, 0, '') ON CONFLICT DO NOTHING");
        for (int i = 0; i < CLIENTS; i++) {
            connect(new SqlClient(sim, gateways));
        }
        disturb(new SqlClient(sim, gateways));
    }

    /** Ends the writing, and checks what every client was told against the tables. */
    void check() {
        stopped = true;
        sim.runUntil(() -> running == 0);
        sim.runFor(Duration.ofSeconds(2));
        List<Entry> landed = Stream.of(gateways.run("SELECT string_agg(entry::text, ' ' ORDER BY place) FROM a.scroll")
                        .split(" "))
                .map(id -> entries.get(Integer.parseInt(id)))
                .toList();
        Map<Entry, Integer> copies = new HashMap<>();
        landed.forEach(entry -> copies.merge(entry, 1, Integer::sum));
        for (Entry entry : entries) {
            boolean mayHave = entry.inserts && !entry.fails && (entry.answer.succeeded() || entry.answer.isUnknown());
            assertThat(copies.getOrDefault(entry, 0))
                    .as("the rows of %s", entry)
                    .isBetween(entry.inserts && entry.answer.succeeded() ? 1 : 0, mayHave ? 1 : 0);
        }
        assertThat(Long.parseLong(gateways.run("SELECT total FROM a.tally WHERE id = 1")))
                .isEqualTo(landed.stream()
                        .filter(entry -> entry.counts)
                        .mapToLong(entry -> entry.id)
                        .sum());
        checkOrder(landed);
        assertThat(answeredTogether).as("commits that shared an answer").isPositive();
    }

    private static void checkOrder(List<Entry> landed) {
        Map<Integer, Integer> lastOfConnection = new HashMap<>();
        Entry latest = landed.getFirst();
        long position = 0;
        for (Entry entry : landed) {
            assertThat(entry.id).as("%s", entry).isGreaterThan(lastOfConnection.getOrDefault(entry.connection, -1));
            lastOfConnection.put(entry.connection, entry.id);
            assertThat(entry.settled).as("%s landed after %s", entry, latest).isGreaterThanOrEqualTo(latest.sent);
            latest = entry.sent.compareTo(latest.sent) > 0 ? entry : latest;
            if (entry.answer.succeeded()) {
                assertThat(entry.position).as("the position of %s", entry).isGreaterThan(position);
                position = entry.position;
            }
        }
    }

    private void connect(SqlClient client) {
        if (stopped) {
            running--;
            return;
        }
        client.hangUp();
        client.query("SELECT 1", login -> {
            if (!login.succeeded()) {
                later(200, () -> connect(client));
                return;
            }
            client.prepare("insert", "INSERT INTO a.scroll (entry) VALUES ($1::int / $2::int)");
            client.prepare("count", "UPDATE a.tally SET total = total + $1::int WHERE id = 1");
            client.prepare("pad", "UPDATE a.tally SET pad = repeat($1::text, $2::int) WHERE id = 2");
            client.prepare("nothing", "DELETE FROM a.scroll WHERE place = -1");
            client.sync(prepared -> {
                if (prepared.succeeded()) {
                    write(client, ++connections);
                } else {
                    later(200, () -> connect(client));
                }
            });
        });
    }

    private void write(SqlClient client, int connection) {
        if (stopped || !client.isConnected()) {
            connect(client);
            return;
        }
        int size = 1 + sim.random().nextInt(sim.random().nextInt(20) == 0 ? 200 : 12);
        List<Entry> pipeline =
                IntStream.range(0, size).mapToObj(_ -> draw(connection)).toList();
        Iterator<Entry> unanswered = pipeline.iterator();
        int[] lastPacket = {-1};
        client.pipeline(pipeline.stream().map(entry -> entry.calls).toList(), answer -> {
            Entry entry = unanswered.next();
            entry.answer = answer;
            entry.settled = sim.elapsed().plus(answer.grace());
            if (answer.succeeded() && entry.inserts) {
                entry.position =
                        Frontier.parse(client.parameters.get(LAST_COMMIT)).position("a");
                answeredTogether += lastPacket[0] == client.heardAt.size() ? 1 : 0;
                lastPacket[0] = client.heardAt.size();
            }
            assertThat(answer.state())
                    .as("%s", entry)
                    .isIn(entry.fails ? DIVISION_BY_ZERO : null, SqlClient.BROKEN, "40003", "57P03", "57014", "53100");
            if (!unanswered.hasNext()) {
                later(60, () -> write(client, connection));
            }
        });
    }

    private Entry draw(int connection) {
        Entry entry = new Entry(entries.size(), connection, sim.elapsed());
        entries.add(entry);
        String id = String.valueOf(entry.id);
        entry.inserts = sim.random().nextInt(8) > 0;
        if (!entry.inserts) {
            entry.calls.add(new Call("nothing", List.of()));
            return entry;
        }
        entry.counts = sim.random().nextBoolean();
        if (entry.counts) {
            entry.calls.add(new Call("count", List.of(id)));
        }
        if (sim.random().nextInt(100) == 0) {
            // Some fill the log's entry, and some are too big for one.
            String repeats = String.valueOf(sim.random().nextInt(70_000));
            entry.calls.add(new Call("pad", List.of(id, repeats)));
        }
        entry.fails = sim.random().nextInt(25) == 0;
        entry.calls.add(new Call("insert", List.of(id, entry.fails ? "0" : "1")));
        return entry;
    }

    /** Raises fences, and runs transactions for which the primary keeps a workspace. */
    private void disturb(SqlClient client) {
        String sql = switch (sim.random().nextInt(6)) {
            case 0 -> "ALTER TABLE a.scroll ADD c" + ++columns + " int";
            case 1 -> "ALTER TABLE a.scroll DROP IF EXISTS c" + columns;
            default -> "UPDATE a.tally SET total = total WHERE id = 1 RETURNING id;".repeat(9);
        };
        if (!stopped) {
            client.query(sql, _ -> later(400, () -> disturb(client)));
        }
    }

    private void later(int mostMillis, Runnable task) {
        sim.after(Duration.ofMillis(sim.random().nextInt(mostMillis)), task);
    }
}
