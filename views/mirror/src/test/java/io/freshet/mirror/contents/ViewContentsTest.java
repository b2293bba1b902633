package io.freshet.mirror.contents;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.IndexDef;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueType;
import io.freshet.mirror.runs.Run;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.read.AccessPath;
import io.freshet.runtime.Env;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import io.freshet.store.rows.RowBag;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewContentsTest {
    private static final Expr ID = new Expr.Column(0, SqlType.INT8);
    private static final Expr AMOUNT = new Expr.Column(1, SqlType.NUMERIC);
    private static final Expr NAME = new Expr.Column(2, SqlType.TEXT);
    private static final List<ColumnDef> COLUMNS = List.of(
            ColumnDef.of("id", SqlType.INT8),
            ColumnDef.of("amount", SqlType.NUMERIC),
            ColumnDef.of("name", SqlType.TEXT));
    private static final ViewDef VIEW =
            new ViewDef(1, "v", "", COLUMNS, new Plan.Values(ColumnDef.types(COLUMNS), List.of()), List.of());

    private final Simulation sim = new Simulation(1, SimClusters.of(List.of(), 1, 0, 0));
    private final Env env = sim.tool("gateway");
    private final List<ViewContents> views = new ArrayList<>();
    private final RunMemory memory = new RunMemory(env, 100_000, () -> views);
    private ViewContents contents = newView(KeyColumns.NONE);

    private ViewContents newView(KeyColumns columns) {
        views.add(new ViewContents(env, memory, columns, () -> {}));
        return views.getLast();
    }

    @Test
    void anIndexFindsEqualNumbersHoweverTheyAreWritten() {
        for (long id = 0; id < 5000; id++) {
            add(1, id, id % 1000 + (id < 2000 ? ".0" : ".000"), "x");
        }

        assertThat(ids(equal(AMOUNT, numeric("7")))).containsExactlyInAnyOrder(7L, 1007L, 2007L, 3007L, 4007L);
    }

    @Test
    void nullEqualsNothing() {
        add(1, 1, "1", null);

        assertThat(ids(equal(NAME, Exprs.nullOf(SqlType.TEXT)))).isEmpty();
        assertThat(ids(new Expr.IsNull(NAME))).containsExactly(1L);
    }

    @Test
    void anIndexThatIsBuiltWhileRowsChangeEndsUpRight() {
        LongStream.range(0, 40_000).forEach(id -> add(1, id, "1", id % 2 == 0 ? "hot" : "name" + id));
        Expr hot = equal(NAME, Exprs.text("hot"));
        assertThat(contents.prepare(Filter.compile(VIEW, hot))).isFalse();
        LongStream.range(1, 20_000).forEach(half -> add(-1, 2 * half, "1", "hot"));

        assertThat(ids(hot)).containsExactly(0L);
        assertThat(ids(Exprs.TRUE)).hasSize(20_001);
        assertThat(ids(Exprs.and(equal(ID, Exprs.int4(7)), equal(NAME, Exprs.text("name7")))))
                .containsExactly(7L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSpilledViewIsReadThroughIndexesWhileItChanges(boolean startsWithAKey) {
        Expr hot = equal(NAME, Exprs.text("hot"));
        contents =
                newView(Filter.compile(VIEW, startsWithAKey ? hot : Exprs.TRUE).keyColumns());
        for (long id = 0; id < 20_000; id++) {
            add(1, id, id % 1000 + ".0", id % 2 == 0 ? "hot" : "name" + id);
            if (id % 3000 == 0) {
                sim.runFor(Duration.ofSeconds(1));
            }
        }
        Expr seven = equal(AMOUNT, numeric("7"));
        var _ = contents.prepare(Filter.compile(VIEW, seven));
        LongStream.range(2, 10_000).forEach(half -> add(-1, 2 * half, 2 * half % 1000 + ".0", "hot"));
        add(-1, 1007, "7.0", "name1007");
        assertThat(ids(hot)).containsExactlyInAnyOrder(0L, 2L);
        sim.runFor(Duration.ofSeconds(2));

        assertThat(ids(hot)).containsExactlyInAnyOrder(0L, 2L);
        assertThat(ids(seven)).hasSize(19).contains(7L, 19_007L).doesNotContain(1007L);
        assertThat(ids(Exprs.TRUE)).hasSize(10_001).doesNotHaveDuplicates();
        assertThat(contents.runs().fileBytes()).as("rows on disk").isPositive();
        assertThat(contents.runs().heapBytes()).isLessThan(100_000);
        assertThat(Search.of(Filter.compile(VIEW, seven)).count(contents.runs().runs()))
                .as("rows read for one key")
                .isLessThan(50);
    }

    @Test
    void manySmallViewsStayWithinTheLimit() {
        for (long view = 0; view < 300; view++) {
            contents = newView(KeyColumns.NONE);
            for (long id = 0; id < 30; id++) {
                add(1, 1000 * view + id, "1", "x".repeat(100));
            }
            sim.runFor(Duration.ofMillis(10));
        }
        sim.runFor(Duration.ofSeconds(2));

        assertThat(views.stream().mapToLong(view -> view.runs().heapBytes()).sum())
                .isLessThanOrEqualTo(100_000);
        contents = views.get(51);
        Changes before = contents.candidates(Filter.compile(VIEW, Exprs.TRUE));
        add(-1, 50_000, "1", "x".repeat(100));
        assertThat(ids(Exprs.TRUE))
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.range(50_001, 50_030).boxed().toList());
        assertThat(before.runs().stream().mapToLong(Run::size).sum()).isEqualTo(30);
    }

    @Test
    void manyIndexesOfOneViewStayNearTheLimitWhileTheyAreBuilt() {
        long limit = 2_000_000;
        List<ViewContents> own = new ArrayList<>();
        contents = new ViewContents(env, new RunMemory(env, limit, () -> own), KeyColumns.NONE, () -> {});
        own.add(contents);
        LongStream.range(0, 5000).forEach(id -> add(1, id, "1", id + "x".repeat(90)));
        sim.runFor(Duration.ofSeconds(2));
        contents.declare(
                VIEW,
                LongStream.range(0, 16)
                        .mapToObj(n -> new IndexDef(
                                n,
                                "i" + n,
                                VIEW.relation(),
                                List.of(
                                        new IndexDef.Key("name", (n & 1) == 0, (n & 2) == 0),
                                        new IndexDef.Key("id", (n & 4) == 0, (n & 8) == 0))))
                        .toList());

        for (int millis = 0; millis < 3000; millis++) {
            sim.runFor(Duration.ofMillis(1));
            assertThat(contents.runs().heapBytes()).isLessThan(2 * limit);
        }
        assertThat(contents.runs().fileBytes()).isGreaterThan(2 * limit);
    }

    @Test
    void rowsThatAreRewrittenOrDeletedTakeNoRoomForLong() {
        for (int round = 0; round < 50; round++) {
            for (long id = 0; id < 2000; id++) {
                add(1, id, Integer.toString(round + 1), "x");
                if (round > 0) {
                    add(-1, id, Integer.toString(round), "x");
                }
            }
            sim.runFor(Duration.ofMillis(50));
            assertThat(contents.runs().byteSize()).isLessThan(100_000);
            assertThat(contents.runs().runs()).hasSizeLessThan(10);
        }
        LongStream.range(0, 2000).forEach(id -> add(-1, id, "50", "x"));
        sim.runFor(Duration.ofSeconds(3));

        assertThat(contents.runs().byteSize()).isZero();
    }

    @Test
    void aDifferenceIsNotMergedAgainAndAgainForTheRowsThatItTakesBack() {
        List<ViewContents> own = new ArrayList<>();
        own.add(new ViewContents(env, new RunMemory(env, 1 << 30, () -> own), KeyColumns.NONE, () -> {}));
        Set<Run> written = new HashSet<>();
        for (int part = 0; part < 100; part++) {
            RowBatch.Builder rows = RowBatch.builder();
            for (int id = 0; id < 2000; id++) {
                rows.add(
                        id % 2 == 0 ? -1 : 1,
                        new RowBuilder().addWord(part).addWord(id).addText("x".repeat(40)));
            }
            own.getFirst().load(rows.build());
            sim.runFor(Duration.ofMillis(5));
            written.addAll(own.getFirst().runs().runs());
        }

        assertThat(written.stream().mapToLong(Run::size).sum()).isBetween(150_000L, 3 * 200_000L);
    }

    @Test
    void aFilterFailsOnlyOnRowsThatAreStillThere() {
        Expr condition = equal(new Expr.Cast(NAME, SqlType.INT8, true), Exprs.int8(5));
        add(1, 1, "1", "5");
        add(1, 2, "1", "five");
        assertThat(((SqlException) run(condition).exceptionNow()).state())
                .isEqualTo(SqlState.INVALID_TEXT_REPRESENTATION);

        add(-1, 2, "1", "five");
        assertThat(ids(condition)).containsExactly(1L);
    }

    @Test
    void aStreamedReadOfAnEarlierVersionFailsBeforeItsFirstRowIfThatHadAnError() {
        RowBag rows = new RowBag();
        RowBatch mending = error(-1, "mended since");
        RowBag later = new RowBag();
        later.add(mending);
        rows.add(RowBatch.builder()
                .add(1, new RowBuilder().addBytes(new byte[1000]))
                .build());

        assertFailsAtOnce(Changes.of(rows), Changes.of(later));
        assertFailsAtOnce(
                Changes.of(rows), Changes.of(List.of(mending, rows.image().toBatch())));
    }

    @Test
    void aStreamedReadFailsBeforeItsFirstRowHoweverLongTheError() {
        RowBag errors = new RowBag();
        errors.add(error(1, "x".repeat(1 << 20)));

        assertFailsAtOnce(Changes.of(errors), Changes.NONE);
    }

    private void assertFailsAtOnce(Changes added, Changes removed) {
        CompletableFuture<List<RowBatch>> rows =
                new Query(Filter.compile(VIEW, Exprs.TRUE), added, removed, AccessPath.SCAN).run(env);
        sim.runUntil(rows::isDone);
        assertThat(rows.exceptionNow()).isInstanceOf(SqlException.class);
    }

    private static RowBatch error(long diff, String message) {
        SqlError error = new SqlError(SqlState.DIVISION_BY_ZERO, message);
        return RowBatch.builder().add(diff, new RowBuilder().addError(error)).build();
    }

    private void add(long diff, long id, String amount, String name) {
        byte[] row =
                Datum.toRow(List.of(Datum.of(id), numeric(amount).value(), name == null ? Datum.NULL : Datum.of(name)));
        contents.add(RowBatch.builder().add(diff, row).build());
    }

    private CompletableFuture<List<RowBatch>> run(Expr condition) {
        Filter filter = Filter.compile(VIEW, condition);
        sim.runUntil(() -> contents.prepare(filter));
        CompletableFuture<List<RowBatch>> result =
                new Query(filter, contents.candidates(filter), Changes.NONE).run(env);
        sim.runUntil(result::isDone);
        return result;
    }

    private List<Long> ids(Expr condition) {
        List<Long> ids = new ArrayList<>();
        for (RowBatch batch : run(condition).resultNow()) {
            for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                assertThat(row.diff()).isEqualTo(1);
                ids.add(Datum.fromRow(row.copyRow()).getFirst().word());
            }
        }
        return ids;
    }

    private static Expr equal(Expr left, Expr right) {
        return new Expr.Compare(Comparison.EQUAL, left, right);
    }

    private static Expr.Literal numeric(String text) {
        return new Expr.Literal(ValueType.of(SqlType.NUMERIC).parse(text), SqlType.NUMERIC);
    }
}
