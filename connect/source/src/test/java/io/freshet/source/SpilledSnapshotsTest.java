package io.freshet.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.KeyRange;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Snapshots of a table that is mostly on disk, where the second reads the columns that the first has copied. */
class SpilledSnapshotsTest {
    private static final int ROWS = 20_000;

    private final SimulatedSource source = new SimulatedSource(1, Ledger.SCHEMA, "storage.memory_bytes", 200_000);

    /** The rows that replicas give for a condition, in so many key ranges. */
    private List<String> snapshot(long position, String query, int ranges) {
        return snapshot(position, query, ranges, false);
    }

    private List<String> snapshot(long position, String query, int ranges, boolean isDump) {
        Operation.Scan scan = source.sql.scan(query);
        int[] columns = IntStream.range(0, scan.table().columns().size()).toArray();
        Collected collected = new Collected();
        for (int range = 0; range < ranges; range++) {
            Selection selection = new Selection(
                    List.of(Selection.TableColumns.of(scan.table(), columns)), new KeyRange(range, ranges), 3);
            source.reader
                    .open(selection, isDump ? Narrowing.ALL_IN_BULK : Narrowing.ofFill(columns, scan.where()))
                    .snapshot(position, collected);
        }
        source.sim.runUntil(() -> collected.completed == ranges);
        assertThat(collected.entries).isEqualTo(collected.rows.size());
        return collected.rows.keySet().stream()
                .map(row -> row.stream().map(String::valueOf).collect(Collectors.joining(",")))
                .sorted()
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "owner < 3 AND (balance > 0 OR id > 15000), false"})
    void agreeWithThePrimaryAtEveryPosition(String condition, boolean isDump) {
        String query = "SELECT * FROM s.accounts WHERE " + condition;
        Map<Long, List<String>> expected = new LinkedHashMap<>();
        expected.put(source.load("accounts", 1, ROWS, id -> new long[] {id, id % 7, 0}), source.select(query));
        for (String change : List.of(
                "UPDATE s.accounts SET balance = 5, owner = 6 - owner WHERE id % 50 = 0",
                "DELETE FROM s.accounts WHERE id % 70 = 0",
                "INSERT INTO s.accounts VALUES (70, 1, 1), (-1, 2, 2)",
                "UPDATE s.accounts SET balance = balance + 1 WHERE id % 3 = 0")) {
            expected.put(SimulatedSource.position(source.commit(change)), source.select(query));
            source.sim.runFor(Duration.ofSeconds(2));
            expected.forEach((position, rows) -> assertThat(snapshot(position, query, expected.size(), isDump))
                    .isEqualTo(rows));
        }
    }

    @Test
    void rowsFromBeforeAColumnWasAddedHaveItsDefault() {
        source.load("accounts", 1, ROWS, id -> new long[] {id, id % 7, 0});
        source.sql.alter("ALTER TABLE s.accounts ADD COLUMN grade bigint DEFAULT 4");
        source.load("accounts", ROWS + 1, 2 * ROWS, id -> new long[] {id, 1, 2, id % 9});
        source.sql.alter("ALTER TABLE s.accounts ADD COLUMN branch bigint DEFAULT 8");
        source.sim.runFor(Duration.ofSeconds(10));
        String query = "SELECT * FROM s.accounts WHERE grade > 3";
        for (int ranges : List.of(1, 2)) {
            assertThat(snapshot(source.head(), query, ranges))
                    .hasSizeGreaterThan(ROWS)
                    .isEqualTo(source.select(query));
            assertThat(snapshot(source.head(), "SELECT * FROM s.accounts", ranges, true))
                    .isEqualTo(source.select("SELECT * FROM s.accounts"));
        }
    }
}
