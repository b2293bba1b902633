package io.freshet.source;

import static io.freshet.source.SimulatedSource.state;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.plan.Write;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes by key to a table that is many times the voters' memory. */
class EarlyReadsTest {
    private static final int ROWS = 40_000;
    private static final String ADD = "UPDATE s.t SET v = v + 1 WHERE id = $1";
    private static final String DELETE = "DELETE FROM s.t WHERE id = $1";
    private static final String UPSERT = "INSERT INTO s.t VALUES ($1, 1) ON CONFLICT (id) DO UPDATE SET v = t.v + 1";

    private final SimulatedSource source = new SimulatedSource(
            1, "CREATE TABLE s.t (id bigint PRIMARY KEY, v bigint)", "storage.memory_bytes", 40_000);
    private final Simulation sim = source.sim;
    private final Map<String, Write> prepared = new TreeMap<>();
    private final Map<Long, Long> expected = new TreeMap<>();
    private final SplittableRandom random = new SplittableRandom(1);

    @BeforeEach
    void load() {
        source.load("t", 1, ROWS, id -> new long[] {id, 0});
        LongStream.rangeClosed(1, ROWS).forEach(id -> expected.put(id, 0L));
        sim.runFor(Duration.ofSeconds(5));
        write(3, 1, ROWS);
    }

    @Test
    void thePrimarysLoopSeldomWaitsForTheDisk() {
        SimNode primary = sim.node(source.primary());
        long before = primary.disk().lookupsOnLoops();
        for (int round = 0; round < 10; round++) {
            write(30, 10, ROWS);
        }
        assertThat(primary.disk().lookupsOnLoops() - before).isLessThan(300);
        assertRows();
    }

    @Test
    void rowsThatChangeOrSpillAfterTheyWereReadAreNotTakenForOld() {
        SimulatedSource.VOTERS.forEach(voter -> sim.node(voter).setOffloadTime(Duration.ofMillis(30)));
        for (int round = 0; round < 8; round++) {
            write(200, 10, 3000);
        }
        assertRows();
    }

    @Test
    void aCommitThatIsTakenBackWhileItsRowsAreReadNeverLands() {
        sim.node(source.primary()).setOffloadTime(Duration.ofSeconds(1));
        List<TransactionResult> results = new ArrayList<>();
        List<List<Operation.Change>> commits = LongStream.rangeClosed(101, 120)
                .mapToObj(id -> List.of(change(ADD, id)))
                .toList();
        var cancel = source.writer.commitInOrder(commits, null, Prepare.DEFAULT, results::addAll);
        sim.runFor(Duration.ofMillis(2));
        cancel.accept(new SqlError(SqlState.QUERY_CANCELED, "canceled"));
        sim.runUntil(() -> !results.isEmpty());
        sim.runFor(Duration.ofSeconds(3));
        assertThat(state(results.getFirst())).isEqualTo("57014");
        assertRows();
    }

    /** Sends pipelines all at once. Each row has one kind of statement in a call, so their order doesn't matter. */
    private void write(int pipelines, int length, int mostId) {
        List<TransactionResult> results = new ArrayList<>();
        List<String> kinds = List.of(ADD, DELETE, UPSERT);
        int shift = random.nextInt(kinds.size());
        for (int i = 0; i < pipelines; i++) {
            List<List<Operation.Change>> commits = new ArrayList<>();
            while (commits.size() < length) {
                long id = 1L + random.nextInt(mostId);
                String kind = kinds.get((int) (id + shift) % kinds.size());
                commits.add(List.of(change(kind, id)));
                switch (kind) {
                    case ADD -> expected.computeIfPresent(id, (_, v) -> v + 1);
                    case DELETE -> expected.remove(id);
                    default -> expected.merge(id, 1L, Long::sum);
                }
            }
            var _ = source.writer.commitInOrder(commits, null, Prepare.DEFAULT, results::addAll);
        }
        sim.runUntil(() -> results.size() == pipelines * length);
        assertThat(results).allMatch(result -> state(result).equals("ok"));
    }

    private Operation.Change change(String sql, long id) {
        return new Operation.Change(prepared.computeIfAbsent(sql, source.sql::write), Statements.words(id), 0);
    }

    private void assertRows() {
        assertThat(source.select("SELECT * FROM s.t"))
                .isEqualTo(expected.entrySet().stream()
                        .map(row -> row.getKey() + "," + row.getValue())
                        .sorted()
                        .toList());
    }
}
