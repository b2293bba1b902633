package io.freshet.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.operator.Surge;
import io.freshet.dataflow.operator.TimeWentBack;
import io.freshet.dataflow.state.TestOverflow;
import io.freshet.plan.TableDef;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Events stream through a window of the last two minutes. */
class PassingTimeTest {
    private static final long SECOND = 1_000_000;

    private final Schema schema = new Schema("s").define("CREATE TABLE s.events (id bigint PRIMARY KEY, at bigint)");
    private final TableDef table = schema.table("events");
    private final Contents contents = new Contents();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "to_timestamp(at) > now() - interval '2 min'",
                "now() - to_timestamp(at) < interval '2 min'",
                "at * 1000 > extract(epoch FROM now()) * 1000 - 120000"
            })
    void stateLevelsOff(String recent) {
        ViewDef view = schema.view("v", "SELECT count(DISTINCT id) FROM s.events WHERE " + recent);
        Ranges ranges = open(view, 2, Limits.NONE);
        long early = 0;
        for (int second = 0; second <= 3000; second++) {
            ranges.setTime(second * SECOND);
            ranges.feed(table, events(1, second * 100L, 100, second));
            ranges.completeStep(contents);
            early = second == 300 ? ranges.stateBytes() : early;
        }
        assertThat(contents.lines(view)).containsExactly("12000");
        assertThat(ranges.stateBytes()).isLessThan(early * 3 / 2);
    }

    @Test
    void randomChangesAndClocksGiveTheRightCountOrAskForAFill() {
        ViewDef view = schema.view(
                "v",
                "SELECT count(*), coalesce(sum(id), 0) FROM s.events WHERE to_timestamp(at) > now() - interval '2 min'");
        int fills = 0;
        for (int seed = 0; seed < 30; seed++) {
            Random random = new Random(seed);
            TestOverflow disk = new TestOverflow(seed);
            Limits limits = seed % 2 == 0
                    ? Limits.NONE
                    : new Limits(Long.MAX_VALUE, _ -> {}, Long.MAX_VALUE, disk.overflow(2000, 1 << 30));
            Map<Long, Long> rows = new TreeMap<>();
            Ranges ranges = open(view, 1 + seed % 3, limits);
            Contents seen = new Contents();
            long now = 0;
            long latest = 0;
            for (int step = 0; step < 200; step++) {
                now += random.nextInt(8) == 0 ? -random.nextInt(120) : random.nextInt(40);
                latest = Math.max(latest, now);
                RowBatch.Builder changes = RowBatch.builder();
                for (int change = random.nextInt(8); change > 0; change--) {
                    long id = random.nextInt(200);
                    long at = now + random.nextInt(-400, 100);
                    Optional.ofNullable(rows.put(id, at)).ifPresent(old -> changes.addAll(events(-1, id, 1, old)));
                    changes.addAll(events(1, id, 1, at));
                }
                try {
                    ranges.setTime(now * SECOND);
                    ranges.feed(table, changes.build());
                    ranges.completeStep(seen);
                } catch (TimeWentBack _) {
                    assertThat(latest - now).as("how far the clock is back").isGreaterThan(60);
                    fills++;
                    ranges.close();
                    ranges = open(view, 1 + seed % 3, limits);
                    seen = new Contents();
                    ranges.setTime(now * SECOND);
                    rows.forEach((id, at) -> changes.addAll(events(1, id, 1, at)));
                    ranges.feed(table, changes.build());
                    ranges.completeStep(seen);
                }
                long from = now - 120;
                LongSummaryStatistics ids = rows.keySet().stream()
                        .filter(id -> rows.get(id) > from)
                        .mapToLong(id -> id)
                        .summaryStatistics();
                assertThat(seen.lines(view))
                        .as("seed %d, step %d", seed, step)
                        .containsExactly(ids.getCount() + "|" + ids.getSum());
                if (random.nextInt(10) == 0) {
                    ranges.restart(disk);
                }
            }
            ranges.close();
        }
        assertThat(fills).isPositive();
    }

    @Test
    void aBoundThatFallsEachDayKeepsItsRows() {
        ViewDef view = schema.view("v", "SELECT count(*) FROM s.events WHERE at < extract(hour FROM now())");
        Ranges ranges = open(view, 1, Limits.NONE);
        ranges.feed(table, events(1, 0, 10, 5));
        for (int hour = 0; hour < 50; hour++) {
            ranges.setTime(hour * 3600L * SECOND);
            ranges.completeStep(contents);
            assertThat(contents.lines(view)).containsExactly(hour % 24 > 5 ? "10" : "0");
        }
    }

    @ParameterizedTest
    @CsvSource({">, 0", ">=, 1"})
    void rowsThatExpireTogetherAreForeseen(String comparison, long lateMicros) {
        Ranges ranges = open(
                schema.view("v", "SELECT id FROM s.events WHERE to_timestamp(at) " + comparison + " now()"),
                1,
                Limits.NONE);
        ranges.setTime(0);
        ranges.feed(table, events(1, 0, 500, 10));
        ranges.feed(table, events(1, 500, 5000, 40));
        ranges.completeStep(contents);

        assertThat(ranges.surges(123, 30 * SECOND, 1000)).isEmpty();
        assertThat(ranges.surges(123, 60 * SECOND, 1000)).containsExactly(new Surge(40 * SECOND + lateMicros, 5000));
    }

    private Ranges open(ViewDef view, int count, Limits limits) {
        return new Ranges(Dataflow.compile(List.of(view), schema.views(), count, Map.of()), count, limits);
    }

    private static RowBatch events(long diff, long firstId, int count, long at) {
        RowBatch.Builder rows = RowBatch.builder();
        LongStream.range(firstId, firstId + count)
                .forEach(id -> rows.add(diff, new RowBuilder().addWord(id).addWord(at)));
        return rows.build();
    }
}
