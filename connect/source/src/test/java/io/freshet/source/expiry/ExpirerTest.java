package io.freshet.source.expiry;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ExpiryRule;
import io.freshet.catalog.Property;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.Interval;
import io.freshet.expr.value.Times;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Declaration;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.source.ExpiryOrder;
import io.freshet.source.log.Bundles;
import io.freshet.source.log.Changes;
import io.freshet.source.log.LogPoint;
import io.freshet.source.state.Database;
import io.freshet.source.state.Ranks;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The order in which bundled rows expire, and what that costs in the log. */
class ExpirerTest {
    private static final long SECOND = 1_000_000;
    private static final long LIFE = 3600 * SECOND;
    private static final int ROWS = 600_000;
    private static final long MICROS_PER_ROW = 1000;

    private static final TableDef TABLE = new TableDef(
                    1, "s", "t", List.of(ColumnDef.of("at", SqlType.TIMESTAMPTZ)), List.of())
            .with(Upstream.declared(1, 1, new Declaration(Map.of(), Datum.NULL, 2, Declaration.Kind.RECORDS, true)));
    static final ExpiryRule RULE = new ExpiryRule(
            TABLE, new Property.Expiry(1, 0, Interval.of(0, 0, LIFE).toDatum()), List.of());

    private final Database database = new Database(Database.Use.REPLICA, new LogPoint(0, 0, 0));
    private int gone;

    /** Rows that are five minutes out of order would each be written again about a hundred times, if their bundles stayed whole. */
    @ParameterizedTest
    @CsvSource({
        "1, 3, 0.25",
        "5000000, 25, 0.25",
        "300000000, 25, 0.25",
        "1, 3, 100",
        "5000000, 25, 100",
        "300000000, 25, 100"
    })
    void rowsGoInOrderAndAreWrittenAgainOnlyAFewTimes(long disorderMicros, int mostTimes, double secondsPerOrder) {
        Random random = new Random(1);
        long[] times = LongStream.range(0, ROWS)
                .map(row -> row * MICROS_PER_ROW + random.nextLong(disorderMicros))
                .toArray();
        RowBuilder inserts = new RowBuilder();
        for (int row = 0; row < ROWS; row++) {
            Changes.append(
                    inserts,
                    1,
                    Slice.of(new RowBuilder().addWord(row)),
                    null,
                    Slice.of(new RowBuilder().addWord(times[row] + Times.UNIX_EPOCH)));
        }
        RowBuilder bundles = new RowBuilder();
        Bundles.pack(Changes.of(inserts.toBytes()), 1, bundles);
        database.table(1).addRange(new Ranks(TABLE, 0));
        var _ = database.table(1).tidy();
        Changes.of(bundles.toBytes()).forEach(database::write);
        Arrays.sort(times);

        Expirer expirer = new Expirer(database, () -> {}, Runnable::run, new SimpleMeterRegistry());
        long logged = 0;
        boolean wasRefused = false;
        for (long cutoff = 0; gone < ROWS; cutoff += (long) (secondsPerOrder * SECOND)) {
            expirer.take(new ExpiryOrder(List.of(RULE), cutoff + LIFE));
            boolean isRefused = false;
            while (expirer.hasMore()) {
                Expirer.Step step = expirer.next(16_384, _ -> true);
                isRefused = step != null && random.nextInt(5) == 0;
                if (step != null && !isRefused) {
                    make(step, times);
                    logged += step.changes().length;
                }
            }
            assertThat(gone == 0 ? -1 : times[gone - 1]).isLessThan(cutoff);
            if (!isRefused && !wasRefused && gone < ROWS) {
                assertThat(times[gone]).isGreaterThanOrEqualTo(cutoff);
            }
            wasRefused = isRefused;
        }
        assertThat(logged).isLessThan((long) mostTimes * bundles.length());
    }

    @Test
    void aStepEndsAtTheFirstRowThatFillsIt() {
        byte[] wide = new byte[200_000];
        database.table(1).addRange(new Ranks(TABLE, 0));
        var _ = database.table(1).tidy();
        long[] times = LongStream.range(0, 40).toArray();
        for (long time : times) {
            RowBuilder row = new RowBuilder().addWord(time + Times.UNIX_EPOCH).addBytes(wide, 0, wide.length);
            database.write(1, Slice.of(new RowBuilder().addWord(time)), null, Slice.of(row));
        }
        Expirer expirer = new Expirer(database, () -> {}, Runnable::run, new SimpleMeterRegistry());
        expirer.take(new ExpiryOrder(List.of(RULE), 2 * LIFE));
        while (expirer.hasMore()) {
            Expirer.Step step = Objects.requireNonNull(expirer.next(512, _ -> true));
            assertThat(step.changes().length).isLessThan(2 * wide.length);
            make(step, times);
        }
        assertThat(gone).isEqualTo(times.length);
    }

    /** Checks that it takes just the oldest of the rows that are left. */
    private void make(Expirer.Step step, long[] times) {
        Map<Long, Integer> lost = new TreeMap<>();
        Changes.of(step.changes()).forEach((table, key, oldRow, newRow) -> {
            assertThat(database.table(table).get(key)).isEqualTo(oldRow);
            database.write(table, key, oldRow, newRow);
            Bundles.rowsOf(oldRow).forEach(row -> lost.merge(timeOf(row), 1, Integer::sum));
            Bundles.rowsOf(newRow).forEach(row -> lost.merge(timeOf(row), -1, Integer::sum));
        });
        long[] taken = lost.entrySet().stream()
                .flatMapToLong(time -> LongStream.generate(time::getKey).limit(time.getValue()))
                .toArray();
        assertThat(Arrays.mismatch(taken, 0, taken.length, times, gone, gone + taken.length))
                .as("the first out of order")
                .isEqualTo(-1);
        gone += taken.length;
        step.onMade().run();
    }

    private static long timeOf(Slice row) {
        return RowFormat.word(row.data(), row.offset()) - Times.UNIX_EPOCH;
    }
}
