package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.simulation.SqlClient.Answer;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * SQL clients that each read the ids in one table, by any route, and add a row with what they saw to that table or another. The rows
 * alone then tell which transaction must come before which, and a serial order exists if that has no cycle.
 */
final class Registrars {
    private static final int CLIENTS = 4;
    private static final List<String> TABLES = List.of("a.x", "a.y", "b.z");
    private static final List<String> LEVELS =
            List.of("serializable", "serializable", "serializable", "repeatable read", "read committed");

    /** Each gives the ids in a table, whose name is %1$s, and %2$s without its source. */
    private static final List<String> ROUTES = List.of(
            "SELECT coalesce(string_agg(id::text, ' '), '') FROM %1$s",
            "SELECT ids FROM %2$s_ids",
            "SELECT ids FROM %2$s_over",
            "SELECT ids FROM %2$s_plain",
            "SELECT %2$s_called()",
            "SELECT ids FROM %2$s_over, %2$s_one",
            "SELECT ids FROM %2$s_ids WHERE NOT EXISTS (SELECT FROM %1$s WHERE id = -1)");

    private enum Form {
        BLOCK,
        BLOCK_THAT_WRITES_FIRST,
        BLOCK_THAT_UNDOES_ITS_READ,
        STATEMENT,
        STRING,
        PIPELINE,
        ONLY_READS
    }

    /** @param earlier what its session had been told is committed, by table */
    private record Attempt(
            int id, String level, Form form, String read, String written, Map<String, Set<Integer>> earlier) {
        boolean isSerializable() {
            return level.equals("serializable");
        }

        boolean crossesSources() {
            return read.charAt(0) != written.charAt(0);
        }
    }

    private final Simulation sim;
    private final SqlGateways gateways;
    private final List<Attempt> attempts = new ArrayList<>();
    private final Map<Integer, Answer> answers = new HashMap<>();

    /** By transaction and table, the ids that were seen. */
    private final Map<Integer, Map<String, Set<Integer>>> seen = new TreeMap<>();

    private int running = CLIENTS;
    private boolean stopped;

    Registrars(Simulation sim, SqlGateways gateways) {
        this.sim = sim;
        this.gateways = gateways;
        for (String table : TABLES) {
            gateways.run(fill("""
                    CREATE TABLE %1$s (id int PRIMARY KEY, saw text);
                    CREATE MATERIALIZED VIEW %2$s_ids AS SELECT coalesce(string_agg(id::text, ' '), '') AS ids FROM %1$s;
                    CREATE MATERIALIZED VIEW %2$s_over AS SELECT ids || ' ' AS ids FROM %2$s_ids;
                    CREATE MATERIALIZED VIEW %2$s_one AS SELECT count(*) FROM %1$s;
                    CREATE VIEW %2$s_plain AS TABLE %2$s_over;
                    CREATE FUNCTION %2$s_called() RETURNS text LANGUAGE sql STABLE AS 'SELECT ids FROM %2$s_plain'""", table));
            gateways.run(fill("SELECT 1 FROM %2$s_over, %2$s_one", table));
        }
        for (int i = 0; i < CLIENTS; i++) {
            next(new SqlClient(sim, gateways), Map.of());
        }
    }

    /** Ends the work, and judges it by the rows. */
    void check() {
        stopped = true;
        sim.runUntil(() -> running == 0);
        sim.runFor(Duration.ofSeconds(2));
        Map<String, Set<Integer>> stored = new TreeMap<>();
        TABLES.forEach(table -> stored.put(table, readRows(table)));
        for (Attempt attempt : attempts) {
            checkAlone(attempt, stored.get(attempt.written).contains(attempt.id));
        }
        assertThat(stored.get("a.x")).isNotEmpty();
        assertThat(inCycles(stored))
                .as("transactions that no serial order has a place for")
                .isEmpty();
    }

    private Set<Integer> readRows(String table) {
        String rows = gateways.run("SELECT coalesce(string_agg(id || ':' || saw, ','), '') FROM " + table);
        Set<Integer> ids = new TreeSet<>();
        for (String row : rows.isEmpty() ? new String[0] : rows.split(",", -1)) {
            int id = Integer.parseInt(row.substring(0, row.indexOf(':')));
            ids.add(id);
            seen.put(id, Map.of(attempts.get(id).read, parse(row.substring(row.indexOf(':') + 1))));
        }
        return ids;
    }

    private void checkAlone(Attempt attempt, boolean isStored) {
        Answer answer = answers.get(attempt.id);
        String what = attempt + " gave " + answer;
        if (attempt.form != Form.ONLY_READS && !answer.isUnknown()) {
            assertThat(isStored).as(what).isEqualTo(answer.succeeded());
        }
        if (attempt.form == Form.ONLY_READS || !attempt.isSerializable() || !attempt.crossesSources()) {
            assertThat(answer.state()).as(what).isNotEqualTo("0A000");
        }
        if (attempt.form == Form.STATEMENT) {
            assertThat(answer.state()).as(what).isNotEqualTo("40001");
        }
        if (isStored) {
            Set<Integer> missed = new TreeSet<>(attempt.earlier.getOrDefault(attempt.read, Set.of()));
            missed.removeAll(seen.get(attempt.id).get(attempt.read));
            assertThat(missed)
                    .as("its session's commits that %s missed", attempt)
                    .isEmpty();
        }
    }

    /** A serializable reader comes after each writer that it saw, and before each that it didn't. */
    private List<Attempt> inCycles(Map<String, Set<Integer>> stored) {
        Map<Integer, Set<Integer>> before = new TreeMap<>();
        seen.keySet().forEach(id -> before.put(id, new TreeSet<>()));
        seen.forEach((reader, tables) -> tables.forEach((table, ids) -> {
            assertThat(ids).isSubsetOf(stored.get(table));
            for (int writer : stored.get(table)) {
                if (writer != reader && attempts.get(reader).isSerializable()) {
                    boolean saw = ids.contains(writer);
                    before.get(saw ? reader : writer).add(saw ? writer : reader);
                }
            }
        }));
        Set<Integer> left = new TreeSet<>(before.keySet());
        for (boolean placed = true; placed; ) {
            placed = left.removeAll(left.stream()
                    .filter(id -> before.get(id).stream().noneMatch(left::contains))
                    .collect(Collectors.toSet()));
        }
        return left.stream().limit(5).map(attempts::get).toList();
    }

    private void next(SqlClient client, Map<String, Set<Integer>> earlier) {
        if (stopped) {
            running--;
            return;
        }
        String read = pick(TABLES);
        String written = sim.random().nextBoolean() ? read : pick(TABLES);
        Attempt attempt =
                new Attempt(attempts.size(), pick(LEVELS), pick(List.of(Form.values())), read, written, earlier);
        attempts.add(attempt);
        Script script = new Script(client, attempt);
        script.send("SET default_transaction_isolation = '" + attempt.level + "'", _ -> script.run());
    }

    private final class Script {
        private final SqlClient client;
        private final Attempt attempt;
        private final String query;

        Script(SqlClient client, Attempt attempt) {
            this.client = client;
            this.attempt = attempt;
            this.query = fill(pick(ROUTES), attempt.read);
        }

        void run() {
            String insert = "INSERT INTO " + attempt.written + " VALUES (" + attempt.id + ", %s)";
            String update = "UPDATE " + attempt.written + " SET saw = %s WHERE id = " + attempt.id;
            String subquery = "(" + query + ")";
            switch (attempt.form) {
                case STATEMENT -> client.query(insert.formatted(subquery), this::end);
                case STRING -> client.query(insert.formatted("''") + "; " + update.formatted(subquery), this::end);
                case PIPELINE -> {
                    client.pipe(query, insert.formatted(subquery));
                    client.sync(this::end);
                }
                case BLOCK -> send("BEGIN; " + query, ids -> commit(insert, ids));
                case BLOCK_THAT_WRITES_FIRST ->
                    send("BEGIN; " + insert.formatted("''"), _ -> send(query, ids -> commit(update, ids)));
                case BLOCK_THAT_UNDOES_ITS_READ ->
                    send(
                            "BEGIN; SAVEPOINT s; " + query + "; " + insert.formatted("''") + "; ROLLBACK TO s",
                            ids -> commit(insert, ids));
                case ONLY_READS -> readBoth();
            }
        }

        private void commit(String write, String ids) {
            // So many statements that the primary keeps a workspace for them.
            String more = ("; DELETE FROM " + attempt.written + " WHERE id = -1").repeat(pick(List.of(0, 9)));
            send(write.formatted("'" + ids + "'") + more, _ -> client.query("COMMIT", this::end));
        }

        private void readBoth() {
            send(
                    "BEGIN; " + query,
                    first -> send(fill(pick(ROUTES), attempt.written), second -> {
                        Map<String, Set<Integer>> both = new TreeMap<>(Map.of(attempt.read, parse(first)));
                        both.put(attempt.written, parse(second));
                        seen.put(attempt.id, both);
                        client.query("COMMIT", this::end);
                    }));
        }

        void send(String sql, Consumer<@Nullable String> then) {
            client.query(sql, answer -> {
                if (answer.succeeded()) {
                    sim.after(Duration.ofMillis(sim.random().nextInt(10)), () -> then.accept(answer.value()));
                } else {
                    end(answer.isUnknown() ? new Answer("unsent", answer.message(), null) : answer);
                }
            });
        }

        private void end(Answer answer) {
            answers.put(attempt.id, answer);
            Map<String, Set<Integer>> earlier = new TreeMap<>(answer.succeeded() ? attempt.earlier : Map.of());
            if (!answer.succeeded()) {
                client.hangUp();
            } else if (attempt.form != Form.ONLY_READS) {
                Set<Integer> ids = new LinkedHashSet<>(earlier.getOrDefault(attempt.written, Set.of()));
                ids.add(attempt.id);
                earlier.put(attempt.written, ids);
            }
            sim.after(Duration.ofMillis(pick(List.of(0, 0, 5, 150))), () -> next(client, earlier));
        }
    }

    private <T> T pick(List<T> choices) {
        return choices.get(sim.random().nextInt(choices.size()));
    }

    private static String fill(String pattern, String table) {
        return pattern.formatted(table, table.substring(2));
    }

    private static Set<Integer> parse(String ids) {
        return Stream.of(ids.split(" "))
                .filter(id -> !id.isEmpty())
                .map(Integer::valueOf)
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
