package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.simulation.SqlClient.Answer;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** SQL clients that append numbers to one row, in every kind of transaction. The row then tells in which order they landed. */
final class Diarists {
    private static final int CLIENTS = 4;
    private static final String GET_ID = "SELECT pg_current_xact_id()";
    private static final String GET_STATUS = "SELECT pg_xact_status('%s')";
    private static final String NO_CHANGE = "UPDATE a.diary SET entries = entries";
    private static final String APPEND = "UPDATE a.diary SET entries = entries || ' %d' WHERE id = 1";

    /** One transaction, and what its client was told. */
    private static final class Entry {
        final int id;
        final boolean appends;
        Duration sent = Duration.ZERO;

        @Nullable
        Answer answer;

        @Nullable
        String transaction;

        /** What {@code pg_xact_status} has said of it, other than that it is in progress. */
        final Set<String> statuses = new TreeSet<>();

        /** From then on, whatever is sent must come after it. */
        Duration settled = Duration.ZERO;

        Entry(int id, boolean appends) {
            this.id = id;
            this.appends = appends;
        }

        @Override
        public String toString() {
            return "write " + id + " (sent at " + sent + ", settled at " + settled + ", " + answer + ", " + statuses
                    + ")";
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
            inquire(new SqlClient(sim, gateways));
        }
    }

    /** Ends the writing, and checks what every client was told against the row. */
    void check() {
        stopped = true;
        sim.runUntil(() -> running == 0);
        sim.runFor(Duration.ofSeconds(2));
        List<Entry> landed = Stream.of(
                        gateways.run("SELECT entries FROM a.diary").split(" "))
                .skip(1)
                .map(id -> entries.get(Integer.parseInt(id)))
                .toList();
        assertThat(landed).isNotEmpty().doesNotHaveDuplicates();
        Set<Entry> present = new HashSet<>(landed);
        for (Entry entry : entries) {
            if (entry.transaction != null && !entry.answer.succeeded()) {
                entry.statuses.add(gateways.run(GET_STATUS.formatted(entry.transaction)));
            }
            boolean committed = entry.appends
                    ? present.contains(entry)
                    : entry.answer.succeeded() || entry.statuses.contains("committed");
            if (!entry.answer.isUnknown()) {
                assertThat(committed).as("%s was committed", entry).isEqualTo(entry.answer.succeeded());
            }
            assertThat(entry.statuses).as("the status of %s", entry).isSubsetOf(committed ? "committed" : "aborted");
        }
        assertThat(entries).anyMatch(entry -> !entry.statuses.isEmpty());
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
        Entry entry = new Entry(entries.size(), sim.random().nextInt(8) > 0);
        entries.add(entry);
        send(
                client,
                entry,
                script(entry.appends ? APPEND.formatted(entry.id) : NO_CHANGE).iterator());
    }

    /** Asks about a recent transaction, preferably one that has not gone well so far. */
    private void inquire(SqlClient client) {
        List<Entry> recent = entries.reversed().stream()
                .filter(entry -> entry.transaction != null)
                .limit(200)
                .toList();
        List<Entry> doubtful = recent.stream()
                .filter(entry -> entry.answer == null || entry.answer.isUnknown())
                .toList();
        List<Entry> choices = doubtful.isEmpty() || sim.random().nextBoolean() ? recent : doubtful;
        Runnable again = () -> sim.after(Duration.ofMillis(sim.random().nextInt(200)), () -> inquire(client));
        if (stopped) {
            return;
        }
        if (choices.isEmpty()) {
            again.run();
            return;
        }
        Entry entry = choices.get(sim.random().nextInt(choices.size()));
        client.query(GET_STATUS.formatted(entry.transaction), answer -> {
            if (answer.succeeded() && !"in progress".equals(answer.value())) {
                entry.statuses.add(String.valueOf(answer.value()));
            }
            assertThat(answer.state()).as(answer.message()).isIn(null, SqlClient.BROKEN, "08001", "57014");
            again.run();
        });
    }

    private List<String> script(String append) {
        return switch (sim.random().nextInt(7)) {
            case 0 -> List.of("BEGIN", GET_ID, append, "COMMIT");
            case 4 -> List.of("BEGIN", GET_ID, append + "; COMMIT");
            case 1 -> List.of("BEGIN", "SAVEPOINT s", APPEND.formatted(-1), "ROLLBACK TO s", append + "; COMMIT");
            // So many statements that the primary keeps a workspace for them.
            case 2 -> List.of("BEGIN", "DELETE FROM a.diary WHERE id = 2;".repeat(9), append, GET_ID, "COMMIT");
            case 3 -> List.of(append + " RETURNING id");
            default -> List.of(append);
        };
    }

    private void send(SqlClient client, Entry entry, Iterator<String> script) {
        entry.sent = sim.elapsed();
        String sql = script.next();
        client.query(sql, answer -> {
            if (sql.equals(GET_ID) && answer.succeeded()) {
                entry.transaction = answer.value();
            }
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
