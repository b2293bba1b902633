package io.freshet.source.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ExpiryRule;
import io.freshet.catalog.Property;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.Interval;
import io.freshet.expr.value.Times;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.source.ExpiryOrder;
import io.freshet.source.expiry.Expirer;
import io.freshet.source.log.Changes;
import io.freshet.source.log.LogPoint;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A range index gets rows in the order of their hashes, so expiry must not go by one that lacks some. */
class PartialIndexTest {
    private static final int ROWS = 5000;
    private static final long HOUR = 3_600_000_000L;
    private static final TableDef TABLE =
            new TableDef(1, "s", "t", List.of(ColumnDef.of("at", SqlType.TIMESTAMPTZ)), List.of(0));
    private static final ExpiryRule RULE = new ExpiryRule(
            TABLE, new Property.Expiry(1, 0, Interval.of(0, 0, HOUR).toDatum()), List.of());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOldestRowsGoFirstWhileAnIndexIsBuiltOrATransactionMerged(boolean isMerged) {
        Database database = new Database(Database.Use.REPLICA, new LogPoint(0, 0, 0));
        Table table = database.table(1);
        table.write(row(HOUR), null, row(HOUR));
        Overlay big = new Overlay(false);
        if (isMerged) {
            table.addRange(new Ranks(TABLE, 0));
            var _ = table.tidy();
            LongStream.range(0, ROWS).forEach(time -> big.write(row(time), false, row(time)));
            table.publish(big);
        } else {
            LongStream.range(0, ROWS).forEach(time -> table.write(row(time), null, row(time)));
        }

        Expirer expirer = new Expirer(database, () -> {}, Runnable::run, new SimpleMeterRegistry());
        List<Long> gone = new ArrayList<>();
        for (int order = 0; order < 100; order++) {
            expirer.take(new ExpiryOrder(List.of(RULE), HOUR + HOUR / 2 + order));
            Expirer.Step step = expirer.next(512, _ -> true);
            List<Long> taken = new ArrayList<>();
            Changes.of(step == null ? new byte[0] : step.changes()).forEach((id, key, oldRow, newRow) -> {
                database.write(id, key, oldRow, newRow);
                taken.add(RowFormat.word(key.data(), key.offset()) - Times.UNIX_EPOCH);
            });
            gone.addAll(taken.stream().sorted().toList());
            var _ = table.tidy();
        }
        assertThat(gone).hasSize(ROWS).isSorted();
    }

    private static Slice row(long micros) {
        return Slice.of(new RowBuilder().addWord(micros + Times.UNIX_EPOCH));
    }
}
