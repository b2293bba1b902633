package io.freshet.mirror.contents;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.row.RowBatch;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.IndexDef;
import io.freshet.plan.IndexScan;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import io.freshet.plan.Top;
import io.freshet.plan.ViewDef;
import io.freshet.runtime.Env;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import io.freshet.storage.Storage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads through a declared index against the same reads of every row, while rows come and go. */
class DeclaredIndexesTest {
    private static final List<ColumnDef> COLUMNS = List.of(
            ColumnDef.of("id", SqlType.INT8), ColumnDef.of("region", SqlType.INT8), ColumnDef.of("n", SqlType.INT8));
    private static final ViewDef VIEW =
            new ViewDef(1, "v", "", COLUMNS, new Plan.Values(ColumnDef.types(COLUMNS), List.of()), List.of());
    private static final Expr REGION = new Expr.Column(1, SqlType.INT8);
    private static final Expr N = new Expr.Column(2, SqlType.INT8);
    private static final int ROWS = 30_000;

    private final Random random = new Random(1);
    private final Simulation sim = new Simulation(1, SimClusters.of(List.of(), 1, 0, 0));
    private final Env env = sim.tool("gateway");
    private final ViewContents contents = new ViewContents(
            env, new Storage(env), Filter.compile(VIEW, Exprs.TRUE).keyColumns(), 0);
    private final Deque<byte[]> rows = new ArrayDeque<>();
    private long lastId;

    private static IndexDef index(long id, IndexDef.Key... keys) {
        return new IndexDef(id, "i" + id, VIEW.relation(), List.of(keys));
    }

    @BeforeEach
    void buildWhileRowsChange() {
        change(ROWS, 0);
        contents.declare(
                VIEW,
                List.of(
                        index(1, new IndexDef.Key("n", false, false)),
                        index(2, new IndexDef.Key("region", false, false), new IndexDef.Key("n", true, true))));
        change(5000, 5000);
        sim.runFor(Duration.ofSeconds(1));
    }

    @Test
    void givesWhatAScanGives() {
        for (int round = 0; round < 300; round++) {
            RowBatch last = change(random.nextInt(300), random.nextInt(300));
            List<RowBatch> later = random.nextBoolean() ? List.of(last) : List.of();
            Expr condition = randomCondition();
            boolean descending = random.nextBoolean();
            Top top = new Top(
                    List.of(new SortKey(2, descending, descending)),
                    random.nextBoolean() ? 1 + random.nextInt(900) : ROWS * 2);
            Filter filter = Filter.compile(VIEW, condition);
            IndexScan scan = contents.chooseIndex(VIEW, condition, top).orElseThrow();

            assertThat(first(top, contents.query(scan, filter, top.rows(), Changes.of(later))))
                    .as("%s, %s", condition, top)
                    .isEqualTo(first(top, new Query(filter, contents.candidates(filter), Changes.of(later))));
        }
    }

    @Test
    void readsOnlyTheLeavesThatItNeeds() {
        long all = contents.candidates(Filter.compile(VIEW, Exprs.TRUE)).byteSize();
        Top ten = new Top(List.of(new SortKey(2, false, false)), 10);
        Expr between = Exprs.and(compare(N, Comparison.GREATER, 500), compare(N, Comparison.LESS, 505));

        assertThat(bytesRead(Exprs.TRUE, ten)).isLessThan(all / 8);
        assertThat(bytesRead(compare(REGION, Comparison.EQUAL, 1), ten)).isLessThan(all / 8);
        assertThat(bytesRead(between, Top.ALL)).isLessThan(all / 8);
        assertThat(contents.chooseIndex(VIEW, compare(N, Comparison.NOT_EQUAL, 5), Top.ALL))
                .isEmpty();
    }

    private long bytesRead(Expr condition, Top top) {
        IndexScan scan = contents.chooseIndex(VIEW, condition, top).orElseThrow();
        return contents.query(scan, Filter.compile(VIEW, condition), top.rows(), Changes.NONE)
                .added()
                .byteSize();
    }

    private Expr randomCondition() {
        Comparison any = List.of(Comparison.values()).get(random.nextInt(Comparison.values().length));
        Expr onN = switch (random.nextInt(5)) {
            case 0 -> Exprs.TRUE;
            case 1 -> compare(N, any, random.nextInt(1000));
            case 2 -> new Expr.Compare(any, Exprs.int4(random.nextInt(1000)), N);
            case 3 -> Exprs.or(compare(N, Comparison.EQUAL, random.nextInt(1000)), new Expr.IsNull(N));
            default ->
                Exprs.and(
                        compare(N, Comparison.GREATER_OR_EQUAL, random.nextInt(1000)),
                        compare(N, Comparison.LESS, random.nextInt(1000)));
        };
        return random.nextBoolean() ? onN : Exprs.and(compare(REGION, Comparison.EQUAL, random.nextInt(4)), onN);
    }

    private static Expr compare(Expr column, Comparison operator, long value) {
        return new Expr.Compare(operator, column, Exprs.int8(value));
    }

    /** A fifth of the rows share one value, so that its ties span many leaves. */
    private RowBatch change(int added, int removed) {
        RowBatch.Builder changes = RowBatch.builder();
        for (int i = 0; i < added; i++) {
            Datum n = random.nextInt(50) == 0
                    ? Datum.NULL
                    : Datum.of(random.nextInt(5) == 0 ? 990 : random.nextInt(1000));
            rows.add(Datum.toRow(List.of(Datum.of(++lastId), Datum.of(random.nextInt(3)), n)));
            changes.add(1, rows.getLast());
        }
        IntStream.range(0, removed).forEach(_ -> changes.add(-1, rows.removeFirst()));
        RowBatch batch = changes.build();
        contents.add(batch);
        return batch;
    }

    /** The ids and counts of the first rows, with ties broken by the highest id. */
    private List<List<Long>> first(Top top, Query query) {
        CompletableFuture<List<RowBatch>> answer = query.run(env);
        sim.runUntil(answer::isDone);
        List<List<Long>> found = new ArrayList<>();
        for (RowBatch batch : answer.join()) {
            for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                List<Datum> values = Datum.fromRow(row.copyRow());
                long n = values.get(2).isNull() ? Long.MAX_VALUE : values.get(2).word();
                found.add(List.of(
                        top.order().getFirst().descending() ? -n : n,
                        -values.getFirst().word(),
                        row.diff()));
            }
        }
        found.sort(Comparator.<List<Long>, Long>comparing(List::getFirst).thenComparing(row -> row.get(1)));
        return found.subList(0, (int) Math.min(found.size(), top.rows()));
    }
}
