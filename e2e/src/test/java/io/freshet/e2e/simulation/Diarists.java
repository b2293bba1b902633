package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import java.util.stream.Stream;
import java.util.List;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.HashSet;
import org.jspecify.annotations.Nullable;
import java.util.Iterator;
import java.util.Set;
import java.util.ArrayList;
import io.freshet.e2e.simulation.SqlClient.Answer;

/** SQL clients that append numbers to one row, in every kind of transaction. The row then tells in which order they landed. */
final class Diarists {
    private static final int CLIENTS = 4;
    private static final String APPEND = "UPDATE a.diary SET entries = entries || ' %d' WHERE id = 1";

    /** One transaction, and what its client was told. */
    private static final class Entry {
        final int id;
        Duration sent = Duration.ZERO;
        @Nullable Answer answer;

        /** From then on, whatever is sent must come after it. */
        Duration settled = Duration.ZERO;

        Entry(int id) {
            this.id = id;
        }

        @Override
        public String toString() {
            return "write " + id + " (sent at " + sent + ", settled at " + settled + ", " + answer + ")";
        }
    }

    private final Simulation sim;
    private final SqlGateways gateways;
    private final List<Entry> entries = new ArrayList<>();
    private int running = CLIENTS;
    private boolean stopped;

    Diarists(Simulation sim, SqlGateways gateways) {
        this.sim = sim;
        this.gateways = gateways;
        gateways.run("CREATE TABLE IF NOT EXISTS a.diary (id int PRIMARY KEY, entries text)");
        gateways.run("INSERT INTO a.diary VALUES (1, '0') ON CONFLICT DO NOTHING");
        for (int i = 0; i < CLIENTS; i++) {
            write(new SqlClient(sim, gateways));
        }
    }

    /** Ends the writing, and checks what every client was told against the row. */
    void check() {
        stopped = true;
        sim.runUntil(() -> running == 0);
        sim.runFor(Duration.ofSeconds(2));
        List<Entry> landed = Stream.of(gateways.run("SELECT entries FROM a.diary").split(" "))
                .skip(1)
                .map(id -> entries.get(Integer.parseInt(id)))
                .toList();
        assertThat(landed).isNotEmpty().doesNotHaveDuplicates();
        Set<Entry> present = new HashSet<>(landed);
        for (Entry entry : entries) {
            if (!entry.answer.isUnknown()) {
                assertThat(present.contains(entry)).as("%s landed", entry).isEqualTo(entry.answer.succeeded());
            }
        }
        Entry latest = landed.getFirst();
        for (Entry entry : landed) {
            assertThat(entry.settled).as("%s landed after %s", entry, latest).isGreaterThanOrEqualTo(latest.sent);
            latest = entry.sent.compareTo(latest.sent) > 0 ? entry : latest;
        }
    }

    private void write(SqlClient client) {
        if (stopped) {
            running--;
            return;
        }
        Entry entry = new Entry(entries.size());
        entries.add(entry);
        send(client, entry, script(APPEND.formatted(entry.id)).iterator());
    }

    private List<String> script(String append) {
        return switch (sim.random().nextInt(7)) {
            case 0 -> List.of("BEGIN", append, "COMMIT");
            case 1 -> List.of("BEGIN", "SAVEPOINT s", APPEND.formatted(-1), "ROLLBACK TO s", append + "; COMMIT");
            // So many statements that the primary keeps a workspace for them.
            case 2 -> List.of("BEGIN", "DELETE FROM a.diary WHERE id = 2;".repeat(9), append, "COMMIT");
            case 3 -> List.of(append + " RETURNING id");
            default -> List.of(append);
        };
    }

    private void send(SqlClient client, Entry entry, Iterator<String> script) {
        entry.sent = sim.elapsed();
        client.query(script.next(), answer -> {
            if (answer.succeeded() && script.hasNext()) {
                send(client, entry, script);
                return;
            }
            entry.answer = script.hasNext() ? new Answer("unsent", answer.message(), null) : answer;
            entry.settled = sim.elapsed().plus(answer.grace());
            if (!answer.succeeded()) {
                client.hangUp();
            }
            sim.after(Duration.ofMillis(sim.random().nextInt(answer.succeeded() ? 30 : 200)), () -> write(client));
        });
    }
}
