package io.freshet.source.expiry;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ExpiryRule;
import io.freshet.catalog.Property;
import io.freshet.core.row.RowBuilder;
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
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What expiry costs, by the bytes that it logs and the steps that it takes. */
class ExpirerTest {
    private static final long SECOND = 1_000_000;
    private static final long LIFE = 3600 * SECOND;
    private static final int ROWS = 600_000;
    private static final long MICROS_PER_ROW = 1000;

    private static final TableDef TABLE = new TableDef(
                    1, "s", "t", List.of(ColumnDef.of("at", SqlType.TIMESTAMPTZ)), List.of())
            .with(Upstream.declared(1, 1, new Declaration(Map.of(), Datum.NULL, 2, Declaration.Kind.RECORDS, true)));
    private static final ExpiryRule RULE = new ExpiryRule(
            TABLE, new Property.Expiry(1, 0, Interval.of(0, 0, LIFE).toDatum()), List.of());

    private final Database database = new Database(Database.Use.REPLICA, new LogPoint(0, 0, 0));

    /** Without pacing, rows that are five minutes out of order would each be written again about a hundred times. */
    @ParameterizedTest
    @CsvSource({"1, 3, 0.25", "5000000, 25, 15", "300000000, 25, 113"})
    void bundlesAreWrittenAgainOnlyAFewTimes(long disorderMicros, int mostTimes, double mostSecondsLate) {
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

        Expirer expirer = new Expirer(database, () -> {}, new SimpleMeterRegistry());
        long logged = 0;
        for (long cutoff = 0; database.table(1).rowCount() > 0; cutoff += SECOND / 4) {
            expirer.take(new ExpiryOrder(List.of(RULE), cutoff + LIFE));
            while (expirer.hasMore()) {
                Expirer.Step step = expirer.next(16_384, _ -> true);
                byte[] changes = step == null ? new byte[0] : step.changes();
                Changes.of(changes).forEach(database::write);
                logged += changes.length;
            }
            int gone = ROWS - (int) database.table(1).rowCount();
            assertThat(gone == 0 ? -1 : times[gone - 1]).isLessThan(cutoff);
            assertThat(gone == ROWS ? cutoff : times[gone])
                    .isGreaterThanOrEqualTo(cutoff - (long) (mostSecondsLate * SECOND));
        }
        assertThat(logged).isLessThan((long) mostTimes * bundles.length());
    }
}
