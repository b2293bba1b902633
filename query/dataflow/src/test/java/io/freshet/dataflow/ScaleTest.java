package io.freshet.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.value.Times;
import io.freshet.plan.TableDef;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Big inputs and deep plans. Work is counted in checkpoints, of which there is one for each chunk of rows. */
class ScaleTest {
    private static final int ROWS = 100_000;
    private static final int FEW_CHUNKS = 40;

    private final Schema schema = new Schema("s")
            .define("CREATE TABLE s.big (id integer PRIMARY KEY, k integer, v integer);"
                    + "CREATE TABLE s.small (id integer PRIMARY KEY, k integer, v integer)");
    private final TableDef big = schema.table("big");
    private final TableDef small = schema.table("small");
    private final Contents contents = new Contents();
    private int chunks;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT big.id, small.k FROM s.big JOIN s.small ON small.id = big.k",
                "SELECT big.id FROM s.big LEFT JOIN s.small ON small.id = big.k",
                "SELECT id FROM s.big WHERE k IN (SELECT id FROM s.small WHERE v > 0)",
                "SELECT id FROM s.big WHERE k NOT IN (SELECT id FROM s.small WHERE v > 0)",
                "SELECT small.v, sum(big.v) FROM s.big JOIN s.small ON small.id = big.k GROUP BY small.v",
                "SELECT id FROM s.big WHERE v > (SELECT max(v) FROM s.small)",
                "SELECT id FROM s.big x WHERE NOT EXISTS (SELECT 1 FROM s.big y WHERE y.k = x.k AND y.v < x.v)",
                "SELECT k, min(v), max(v), count(DISTINCT v) FROM s.big GROUP BY k",
                "SELECT id, rank() OVER (ORDER BY v), sum(v) OVER (ORDER BY v) FROM s.big",
                "SELECT id, lag(v) OVER (ORDER BY v) FROM s.big",
                "SELECT id FROM s.big ORDER BY v DESC LIMIT 50000",
                "SELECT big.id FROM s.small JOIN s.big ON big.v BETWEEN small.v AND small.v + 10",
                "SELECT big.id FROM s.small LEFT JOIN s.big ON big.v < small.v",
                "SELECT id FROM s.big x WHERE v > (SELECT avg(v) FROM s.big y WHERE y.k = x.k)",
                "SELECT * FROM (SELECT id, rank() OVER (ORDER BY v DESC) AS n FROM s.big) z WHERE n <= 3"
            })
    void smallChangesUnderAHotKeyTakeLittleWork(String query) {
        Ranges ranges = start(schema.view("v", query), 2, Long.MAX_VALUE);
        ranges.feed(small, row(1, 1, 1, 5).build());
        ranges.feed(big, rows(ROWS, _ -> 1));
        ranges.completeStep(contents);
        chunks = 0;
        ranges.feed(big, row(-1, ROWS - 1, 1, ROWS - 1).build());
        ranges.feed(small, row(-1, 1, 1, 5).addAll(row(1, 1, 1, 6).build()).build());
        ranges.completeStep(contents);
        assertThat(chunks).isLessThan(FEW_CHUNKS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "to_timestamp(big.v * 100) < now()",
                "now() - to_timestamp(big.v * 100) > small.v * interval '0 s'",
                "extract(epoch FROM now() - to_timestamp(big.v * 100)) / 60 > 0",
                "extract(epoch FROM now()) - big.v * 100 > 0"
            })
    void tickOfADayVisitsOnlyTheRowsThatCameDue(String late) {
        ViewDef view = schema.view("v", "SELECT count(*) FROM s.big JOIN s.small ON small.id = big.k AND " + late);
        Ranges ranges = start(view, 2, Long.MAX_VALUE);
        ranges.setTime(0);
        ranges.feed(small, row(1, 1, 1, 5).build());
        ranges.feed(big, rows(ROWS, _ -> 1));
        ranges.completeStep(contents);

        chunks = 0;
        ranges.setTime(Times.MICROS_PER_DAY);
        ranges.completeStep(contents);
        assertThat(contents.lines(view)).containsExactly("864");
        assertThat(chunks).isLessThan(FEW_CHUNKS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM s.big x WHERE NOT EXISTS (SELECT FROM s.big y WHERE y.k = x.k AND y.v > x.v)",
                "SELECT DISTINCT k, first_value(id) OVER (PARTITION BY k ORDER BY v DESC) FROM s.big",
                "SELECT k, length((array_agg(repeat('x', 200) ORDER BY v DESC))[1]) FROM s.big GROUP BY k",
                "SELECT big.id, small.v FROM s.big JOIN s.small ON small.id = big.k ORDER BY big.v DESC LIMIT 1",
                "SELECT count(*) FROM s.big x, LATERAL (SELECT id FROM s.big y WHERE y.v < x.v ORDER BY y.v DESC LIMIT 1) z",
                "SELECT count(*) FROM s.big x JOIN s.big y ON int4range(y.v, y.v + 2) @> x.v",
                "SELECT count(*) FROM s.big x JOIN s.big y ON circle(point(y.v / 300, y.v % 300), 1)::polygon @> point(x.v / 300, x.v % 300)",
                "SELECT count(*) FROM s.big x JOIN s.big y ON point(y.v / 300, y.v % 300) <-> point(x.v / 300, x.v % 300) < 1.5"
            })
    void aLaterRowAndItsChangedParentTakeLittleWork(String query) {
        ViewDef view = schema.view("v", query);
        Ranges ranges = start(view, 2, 256 << 20);
        ranges.feed(small, row(1, 1, 1, 5).build());
        ranges.feed(big, rows(ROWS, _ -> 1));
        ranges.completeStep(contents);
        chunks = 0;

        ranges.feed(big, row(1, ROWS, 1, ROWS).build());
        ranges.feed(small, row(-1, 1, 1, 5).addAll(row(1, 1, 1, 6).build()).build());
        ranges.completeStep(contents);

        assertThat(chunks).isLessThan(FEW_CHUNKS);
        assertThat(contents.lines(view)).singleElement().isNotEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED.code());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rank()",
                "dense_rank()",
                "row_number()",
                "percent_rank()",
                "sum(k)",
                "avg(id)",
                "max(id)",
                "first_value(id)"
            })
    void aRowThatPassesAFewOthersCostsOnlyThose(String function) {
        ViewDef view = schema.view("v", "SELECT id, " + function + " OVER (ORDER BY v) FROM s.big");
        Ranges ranges = start(view, 1, Long.MAX_VALUE);
        ranges.feed(big, rows(ROWS, id -> id % 7));
        ranges.completeStep(contents);

        chunks = 0;
        for (int id : new int[] {100, ROWS / 2}) {
            ranges.feed(
                    big,
                    row(-1, id, id % 7, id)
                            .addAll(row(1, id, id % 7, id + 50).build())
                            .build());
            ranges.feed(
                    big,
                    row(-1, id + 50, (id + 50) % 7, id + 50)
                            .addAll(row(1, id + 50, (id + 50) % 7, id).build())
                            .build());
        }
        ranges.completeStep(contents);

        assertThat(chunks).isLessThan(12);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "avg(now() - to_timestamp(big.v))",
                "avg(extract(epoch FROM now() - to_timestamp(big.v)))",
                "max(now() - to_timestamp(big.v))",
                "sum(big.v * small.v)",
                "avg(big.v::numeric(12, 2) * (1 - small.v * 0.01))",
                "sum(big.v::numeric - small.v)"
            })
    void aNewTimeOrRateCostsARowForEachGroup(String aggregate) {
        ViewDef view = schema.view("v", "SELECT " + aggregate + " FROM s.big JOIN s.small ON small.id = big.k");
        Ranges ranges = start(view, 2, Long.MAX_VALUE);
        ranges.setTime(0);
        ranges.feed(small, row(1, 1, 1, 5).build());
        ranges.feed(big, rows(ROWS, _ -> 1));
        ranges.completeStep(contents);

        chunks = 0;
        ranges.setTime(1_000_000);
        ranges.feed(small, row(-1, 1, 1, 5).addAll(row(1, 1, 1, 6).build()).build());
        ranges.completeStep(contents);

        assertThat(chunks).isLessThan(FEW_CHUNKS);
    }

    @ParameterizedTest
    @CsvSource({"200, 20000000", "700, 54000"})
    void anAggregatedValueMayBeAsLongAsAnyOther(int each, String outcome) {
        ViewDef view = schema.view("v", "SELECT length(string_agg(repeat('x', k), '')) FROM s.big");
        Ranges ranges = start(view, 2, Long.MAX_VALUE);
        ranges.feed(big, rows(ROWS, _ -> each));
        ranges.completeStep(contents);

        assertThat(contents.lines(view)).containsExactly(outcome);
    }

    @Test
    void aFilteredParentIsJoinedFirstHoweverTheJoinsAreWritten() {
        String query =
                "SELECT f.id, a.v AS a, b.v AS b FROM s.big f, # WHERE a.id = f.k AND b.id = f.k AND c.id = f.v AND c.k = 7";
        List<Long> states = Stream.of("s.small c, s.small a, s.small b", "s.small a, s.small b, s.small c")
                .map(parents -> {
                    Ranges ranges = start(
                            schema.view("v" + schema.views().size(), query.replace("#", parents)), 1, Long.MAX_VALUE);
                    ranges.feed(small, row(1, 1, 7, 5).build());
                    ranges.feed(big, rows(ROWS, _ -> 1));
                    ranges.completeStep(contents);
                    return ranges.stateBytes();
                })
                .toList();

        assertThat(states.getLast()).isLessThan(states.getFirst() * 11 / 10);
    }

    @Test
    void aFilterStaysBelowItsJoinUnlessAnotherJoinCanShareTheWholeTable() {
        String query = "SELECT small.id, big.k FROM s.small JOIN s.big ON big.id = small.k WHERE big.v < ";
        List<ViewDef> views = List.of(schema.view("one", query + "10"), schema.view("other", query + "big.k"));
        Function<List<ViewDef>, Long> stateOf = group -> {
            Dataflow dataflow = Dataflow.compile(group, views, 1, Map.of(big.id(), (long) ROWS, small.id(), 1L));
            Ranges ranges = new Ranges(dataflow, 1, Limits.NONE);
            ranges.feed(big, rows(ROWS, _ -> 10));
            ranges.completeStep(contents);
            return ranges.stateBytes();
        };

        assertThat(stateOf.apply(views.subList(0, 1))).isLessThan(ROWS);
        assertThat(stateOf.apply(views)).isGreaterThan(ROWS);
    }

    @Test
    void aLateralItemIsComputedOnlyForTheRowsThatTheWhereKeeps() {
        String query = "SELECT f.id, near.id AS other FROM s.big f,"
                + " LATERAL (SELECT id FROM s.big WHERE id > f.id ORDER BY id LIMIT 2) near WHERE f.id = 5";
        ViewDef view = schema.view("v", query);
        Ranges ranges = start(view, 1, 32 << 20);
        ranges.feed(big, rows(10_000, _ -> 1));
        ranges.completeStep(contents);

        assertThat(contents.counts(view)).hasSize(2);
    }

    @Test
    void longSeriesOfManyRowsStopAtTheLimit() {
        String query = "SELECT count(*) FROM s.big, generate_series(to_timestamp(v), to_timestamp(v + 1000000), '1 s')";
        Ranges ranges = start(schema.view("v", query), 1, Long.MAX_VALUE);
        assertThatThrownBy(() -> ranges.feed(big, rows(1000, _ -> 1))).hasMessageContaining("over 256 MB");
    }

    @Test
    void exchangeThatOutgrowsItsMessagesTakesMorePasses() {
        ViewDef view = schema.view(
                "v", "SELECT count(*) FROM (SELECT DISTINCT repeat('x', 200) || id, id::bigint FROM s.big) q");
        Ranges ranges = start(view, 2, Long.MAX_VALUE);
        ranges.feed(big, rows(ROWS, id -> id));
        assertThat(ranges.pass(false)).isFalse();
        ranges.completeStep(contents);
        assertThat(contents.lines(view)).containsExactly(Integer.toString(ROWS));
    }

    @Test
    void stateIsGivenBackWhenTheRowsGo() {
        ViewDef view = schema.view("v", "SELECT x.k, max(y.v) FROM s.big x JOIN s.big y ON x.id = y.v GROUP BY x.k");
        Ranges ranges = start(view, 1, Long.MAX_VALUE);
        RowBatch rows = rows(ROWS, id -> id);
        ranges.feed(big, rows);
        ranges.completeStep(contents);
        long full = ranges.stateBytes();
        RowBatch.Builder deletes = RowBatch.builder();
        for (RowBatch.Cursor cursor = rows.cursor(); cursor.next(); ) {
            deletes.add(-1, cursor.copyRow());
        }
        ranges.feed(big, deletes.build());
        ranges.completeStep(contents);
        assertThat(contents.lines(view)).isEmpty();
        assertThat(ranges.stateBytes()).isLessThan(full / 10);
    }

    @Test
    void aJoinWithAnAggregateKeepsOneEntryForEachKeyUnlessItsRowsAreShared() {
        String query =
                "SELECT big.v, x.n FROM s.big JOIN (SELECT k, count(*) AS n FROM s.small GROUP BY k) x ON x.k = big.id";
        ViewDef view = schema.view("v", query);
        ViewDef other = schema.view("other", "SELECT big.v FROM s.big JOIN s.small ON small.v = big.id");

        assertThat(Dataflow.compile(List.of(view), List.of(), 1, Map.of()).explain())
                .noneMatch(line -> line.startsWith("Index"));
        assertThat(Dataflow.compile(List.of(view, other), List.of(), 1, Map.of())
                        .explain())
                .filteredOn(line -> line.equals("Index by big.id"))
                .hasSize(1);
    }

    @Test
    void viewsStackThousandsDeep() {
        ViewDef top = schema.view("v0", "SELECT id, v FROM s.big");
        for (int level = 1; level <= 3000; level++) {
            top = schema.view("v" + level, "SELECT id, v + 1 AS v FROM v" + (level - 1) + " WHERE id >= 0");
        }
        Ranges ranges = start(top, 2, Long.MAX_VALUE);
        ranges.feed(big, row(1, 1, 0, 0).build());
        ranges.completeStep(contents);
        assertThat(contents.lines(top)).containsExactly("1|3000");
    }

    @Test
    void viewsThatEachNeedAnExchangeTakeFewStages() {
        ViewDef top = schema.view("v0", "SELECT k, v FROM s.big");
        for (int level = 1; level <= 100; level++) {
            top = schema.view(
                    "v" + level,
                    "SELECT p.v + 1 AS k, max(p.k) AS v FROM v" + (level - 1)
                            + " p LEFT JOIN s.small ON id = p.k GROUP BY 1");
        }
        assertThat(Dataflow.compile(List.of(top), schema.views(), 3, Map.of()).stages())
                .isLessThan(15);
        Ranges ranges = start(top, 3, Long.MAX_VALUE);
        ranges.feed(big, rows(3, id -> 10 * id));
        ranges.completeStep(contents);
        assertThat(contents.lines(top)).containsExactly("50|50", "60|51", "70|52");
    }

    @Test
    void viewsThatReadTheirInputTwiceDoNotDoubleTheWork() {
        schema.view("v0", "SELECT id FROM s.big");
        for (int level = 1; level <= 50; level++) {
            schema.view("v" + level, "SELECT id FROM v# UNION ALL SELECT id FROM v#".replace("#", "" + (level - 1)));
        }
        ViewDef count = schema.view("total", "SELECT count(*) FROM v50");
        Ranges ranges = start(count, 2, Long.MAX_VALUE);
        ranges.feed(big, row(1, 1, 0, 0).build());
        ranges.completeStep(contents);
        assertThat(contents.lines(count)).containsExactly(Long.toString(1L << 50));
    }

    @Test
    void countThatOverflowsStopsRatherThanWraps() {
        Ranges ranges =
                start(schema.view("v", "SELECT count(*) FROM s.big a, s.big b, s.big c, s.big d"), 1, Long.MAX_VALUE);
        assertThatThrownBy(() -> {
                    ranges.feed(
                            big,
                            RowBatch.builder()
                                    .add(
                                            ROWS,
                                            new RowBuilder()
                                                    .addWord(1)
                                                    .addWord(1)
                                                    .addWord(1))
                                    .build());
                    ranges.completeStep(contents);
                })
                .hasMessageContaining("more rows than a bigint can count");
    }

    @Test
    void movingHalfOfATreeDeeperAndBackVisitsOnlyItsTop() {
        ViewDef view = schema.view("v", """
        WITH RECURSIVE seen (id) AS (SELECT id FROM s.big WHERE id = 1 UNION SELECT b.id FROM s.big b JOIN seen ON b.k = seen.id)
        SELECT count(*) FROM seen""");
        Ranges ranges = start(view, 2, Long.MAX_VALUE);
        ranges.feed(big, rows(ROWS, id -> id / 2));
        ranges.completeStep(contents);

        int parent = 1;
        for (int next : new int[] {3, 1, 7, 3, 1}) {
            chunks = 0;
            ranges.feed(
                    big,
                    row(-1, 2, parent, 2).addAll(row(1, 2, next, 2).build()).build());
            ranges.completeStep(contents);
            parent = next;
            assertThat(contents.lines(view)).containsExactly(Integer.toString(ROWS - 1));
            assertThat(chunks).isLessThan(FEW_CHUNKS);
        }
    }

    /** Release 0.4.1 tests every pair, and may be computing the same definition. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "circle(point(0, 0), 1 / small.k) @> point(nullif(big.k, 0), 0)",
                "circle(point(0, 0), nullif(small.k, 0)) @> point(1 / big.k, 0)",
                "point(small.k, 0) <-> point(1 / big.k, 0) < nullif(small.k, 0)"
            })
    void aShapeOrAPointThatFailsMeetsEvenANull(String condition) {
        ViewDef view = schema.view("v", "SELECT big.id FROM s.big JOIN s.small ON " + condition);
        Ranges ranges = start(view, 2, Long.MAX_VALUE);
        ranges.feed(small, row(1, 1, 0, 0).build());
        ranges.feed(big, rows(3, _ -> 0));
        ranges.completeStep(contents);

        assertThat(contents.errorCounts(view).values()).containsExactly(3L);
    }

    @Test
    void theFirstRowsOfAJoinHaveTheColumnsOfAParentWhoseKeyIsNull() {
        TableDef totals = schema.define(
                        "CREATE TABLE s.totals ON EXPIRY AS SELECT k, count(*) AS n FROM s.small GROUP BY 1")
                .table("totals");
        ViewDef view = schema.view(
                "v",
                "SELECT big.id, t.n FROM s.big JOIN s.totals t ON t.k IS NOT DISTINCT FROM nullif(big.k, 0) ORDER BY big.id LIMIT 1");
        Ranges ranges = start(view, 2, Long.MAX_VALUE);
        ranges.feed(
                totals,
                RowBatch.builder().add(1, new RowBuilder().addNull().addWord(7)).build());
        ranges.feed(big, rows(3, _ -> 0));
        ranges.completeStep(contents);

        assertThat(contents.lines(view)).singleElement().asString().endsWith("7");
    }

    @Test
    void keysThatCannotBeHeldAreOneErrorAndEndNoFusedJoin() {
        ViewDef view = schema.view(
                "v",
                "SELECT small.id, small.v, g.n FROM s.small JOIN (SELECT k, count(*) AS n FROM s.big GROUP BY k) g ON g.k = small.id");
        Ranges ranges = start(view, 1, Long.MAX_VALUE);
        ranges.feed(big, rows(3, _ -> 1));
        ranges.feed(small, row(1, 1, 0, 5).build());
        SqlError unreadable = new SqlError(SqlState.FEATURE_NOT_SUPPORTED, "this key can't be held");
        for (long diff : new long[] {1, -1}) {
            for (int v : new int[] {6, 7}) {
                ranges.feed(
                        small,
                        RowBatch.builder()
                                .add(
                                        diff,
                                        new RowBuilder()
                                                .addError(unreadable)
                                                .addWord(0)
                                                .addWord(v))
                                .build());
            }
            ranges.completeStep(contents);
        }

        assertThat(contents.lines(view)).containsExactly("1|5|3");
    }

    @Test
    void aRecursionThatOnlyCopiesHasNoLimitOfRounds() {
        ViewDef view = schema.view("v", """
            WITH RECURSIVE seen (id) AS (SELECT id FROM s.big WHERE id = 1 UNION SELECT b.id FROM s.big b JOIN seen ON b.k = seen.id)
            SELECT count(*) FROM seen""");
        Ranges ranges = start(view, 1, Long.MAX_VALUE);
        ranges.feed(big, rows(ROWS + 10, id -> id - 1));
        ranges.completeStep(contents);

        assertThat(contents.lines(view)).containsExactly("100009");
    }

    @Test
    void endlessRecursionFailsUntilItsCycleIsBroken() {
        ViewDef view = schema.view(
                "v",
                "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT k FROM r JOIN s.big ON id = n) SELECT * FROM r");
        Ranges ranges = start(view, 1, Long.MAX_VALUE);
        ranges.feed(big, row(1, 1, 2, 0).addAll(row(1, 2, 1, 0).build()).build());
        ranges.completeStep(contents);
        assertThat(contents.lines(view)).containsExactly(SqlState.PROGRAM_LIMIT_EXCEEDED.code());
        ranges.feed(big, row(-1, 2, 1, 0).build());
        ranges.completeStep(contents);
        assertThat(contents.lines(view)).containsExactly("1", "2");
    }

    @Test
    void joinThatExplodesStopsAtTheLimit() {
        Ranges ranges = start(schema.view("v", "SELECT x.id, y.v FROM s.big x JOIN s.big y USING (k)"), 1, 32 << 20);
        assertThatThrownBy(() -> ranges.feed(big, rows(ROWS, _ -> 1)))
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
    }

    private Ranges start(ViewDef view, int count, long maxBytes) {
        Map<Long, Long> hints = Map.of(big.id(), (long) ROWS, small.id(), 1L);
        return new Ranges(
                Dataflow.compile(List.of(view), schema.views(), count, hints),
                count,
                new Limits(maxBytes, _ -> chunks++));
    }

    private static RowBatch rows(int count, IntUnaryOperator key) {
        RowBatch.Builder rows = RowBatch.builder();
        for (int id = 0; id < count; id++) {
            rows.addAll(row(1, id, key.applyAsInt(id), id).build());
        }
        return rows.build();
    }

    private static RowBatch.Builder row(long diff, int id, int k, int v) {
        return RowBatch.builder()
                .add(diff, new RowBuilder().addWord(id).addWord(k).addWord(v));
    }
}
