package io.freshet.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.optimize.Hints;
import io.freshet.expr.Datum;
import io.freshet.plan.TableDef;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class HotKeysTest {
    private static final int ROWS = 200_000;
    private static final int KEYS = 30_000;
    private static final int RANGES = 8;
    private static final int HOT = 7;

    private final Schema schema = new Schema("s")
            .define("CREATE TABLE s.loads (id integer PRIMARY KEY, k integer, v integer);"
                    + "CREATE TABLE s.rates (id integer PRIMARY KEY, k integer, v integer)");
    private final TableDef loads = schema.table("loads");
    private final TableDef rates = schema.table("rates");
    private final ViewDef view = schema.view(
            "v", "SELECT count(*), sum(l.id + r.id) FROM s.loads l JOIN s.rates r ON r.k = l.k WHERE l.v <= r.v");
    private final Random random = new Random(1);

    private Dataflow compile(List<Hints.HotValue> hot) {
        Map<Long, Long> sizes = Map.of(loads.id(), (long) ROWS, rates.id(), (long) KEYS);
        return Dataflow.compile(List.of(view), List.of(), RANGES, new Hints(sizes, hot));
    }

    /** Rows whose last column is always the same, and is no key. */
    private static RowBatch rows(int count, IntUnaryOperator key) {
        RowBatch.Builder rows = RowBatch.builder();
        for (int id = 0; id < count; id++) {
            rows.add(1, new RowBuilder().addWord(id).addWord(key.applyAsInt(id)).addWord(0));
        }
        return rows.build();
    }

    private RowBatch skewed(int count) {
        return rows(count, _ -> random.nextInt(10) < 4 ? HOT : random.nextInt(KEYS));
    }

    @Test
    void theSamplerFindsTheHotValueOfAJoinKeyAndNothingElse() {
        Dataflow dataflow = compile(List.of());
        int input = dataflow.inputs().stream().map(TableInput::table).toList().indexOf(loads);
        KeySampler sampler = dataflow.newKeySampler();
        for (int step = 0; step < 50; step++) {
            sampler.sample(input, skewed(200));
        }
        assertThat(sampler.take()).singleElement().satisfies(found -> {
            assertThat(found.column().name()).isEqualTo("k");
            assertThat(found.value()).isEqualTo(Datum.of(HOT));
            assertThat(found.rows()).isBetween(3300L, 4700L);
        });
        assertThat(sampler.take()).isEmpty();
    }

    @Test
    void aKnownHotKeyIsSpreadOverTheRangesAndTheAnswerIsTheSame() {
        RowBatch changes = skewed(ROWS);
        Contents plain = new Contents();
        Contents spread = new Contents();
        assertThat(fullestToMean(compile(List.of()), changes, plain)).isGreaterThan(2);
        assertThat(fullestToMean(compile(List.of(new Hints.HotValue("s.loads", "k", "7"))), changes, spread))
                .isLessThan(1.2);
        assertThat(spread.lines(view))
                .isEqualTo(plain.lines(view))
                .singleElement()
                .asString()
                .startsWith("200000");
    }

    private double fullestToMean(Dataflow dataflow, RowBatch changes, Contents contents) {
        Ranges ranges = new Ranges(dataflow, RANGES, Limits.NONE);
        ranges.feed(rates, rows(KEYS, id -> id));
        ranges.feed(loads, changes);
        ranges.completeStep(contents);
        return (double) ranges.mostStateBytes() * RANGES / ranges.stateBytes();
    }
}
