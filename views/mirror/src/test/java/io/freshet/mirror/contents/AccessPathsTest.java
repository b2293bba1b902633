package io.freshet.mirror.contents;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.IndexDef;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.ValueOrder;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import io.freshet.plan.read.AccessPath;
import io.freshet.plan.read.Conditions;
import io.freshet.plan.read.Wanted;
import io.freshet.runtime.Env;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Random reads through whatever path is chosen, against a list of the rows that is filtered and sorted, while rows come and go. */
class AccessPathsTest {
    private static final List<ColumnDef> COLUMNS = List.of(
            ColumnDef.of("id", SqlType.INT8),
            ColumnDef.of("region", SqlType.INT4),
            ColumnDef.of("n", SqlType.INT4),
            ColumnDef.of("amount", SqlType.NUMERIC),
            ColumnDef.of("ratio", SqlType.FLOAT8),
            ColumnDef.of("name", SqlType.TEXT));
    private static final List<SqlType> TYPES = ColumnDef.types(COLUMNS);
    private static final ViewDef VIEW = new ViewDef(1, "v", "", COLUMNS, new Plan.Values(TYPES, List.of()), List.of());
    private static final int ROWS = 12_000;

    private final Simulation sim = new Simulation(1, SimClusters.of(List.of(), 1, 0, 0));
    private final Env env = sim.tool("gateway");
    private final Env reader = env.fork("reader");
    private final List<ViewContents> views = new ArrayList<>();
    private final List<byte[]> rows = new ArrayList<>();
    private final List<List<SortKey>> orders = new ArrayList<>();
    private Random random = new Random(0);
    private long lastId;

    @ParameterizedTest
    @CsvSource({"1, 1000000000", "2, 1000000000", "3, 200000", "4, 200000", "5, 20000"})
    void everyPathGivesTheRowsAndErrorsOfAScan(int seed, long memoryBytes) {
        random = new Random(seed);
        ViewContents contents =
                new ViewContents(env, new RunMemory(env, memoryBytes, () -> views), KeyColumns.NONE, () -> {});
        views.add(contents);
        contents.load(change(ROWS, 0));
        contents.declare(VIEW, IntStream.range(0, 8).mapToObj(this::randomIndex).toList());
        Set<String> taken = new HashSet<>();
        for (int round = 0; round < 300; round++) {
            List<byte[]> before = List.copyOf(rows);
            int most = random.nextInt(40) == 0 ? ROWS / 2 : 100;
            RowBatch last = change(random.nextInt(most), Math.min(random.nextInt(most), rows.size() / 2));
            contents.add(last);
            sim.runFor(Duration.ofMillis(random.nextInt(10) == 0 ? 3000 : random.nextInt(2)));
            boolean isEarlier = random.nextInt(3) == 0;
            List<SortKey> order = orders.get(random.nextInt(orders.size()));
            int fixed = random.nextInt(order.size());
            Expr condition = randomCondition(order, fixed);
            Wanted wanted = randomWanted(order.subList(fixed, order.size()), condition);

            Object found = read(contents, condition, wanted, isEarlier ? Changes.of(List.of(last)) : Changes.NONE);

            assertThat(found)
                    .as("%s, %s", condition, wanted)
                    .isEqualTo(expected(isEarlier ? before : rows, condition, wanted));
            ViewContents.Outlook outlook = contents.explain(condition, Filter.compile(VIEW, condition), wanted);
            if (outlook != null) {
                AccessPath path = outlook.access().path();
                taken.add(
                        path instanceof AccessPath.InOrder inOrder && inOrder.stop() != null
                                ? "Stop"
                                : path.getClass().getSimpleName());
            }
        }
        assertThat(taken).contains("Scan", "ByKey", "InOrder", "Stop", "Several", "Total");
        assertThat(contents.runs().fileBytes() > 0).isEqualTo(memoryBytes < 1 << 20);
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "5, 0", "1, 2", "4, 4"})
    void aCountBeyondABigintDoesNotWrapAround(int loaded, int added) {
        ViewContents contents =
                new ViewContents(env, new RunMemory(env, 1 << 30, () -> views), KeyColumns.NONE, () -> {});
        views.add(contents);
        contents.load(hugeCopies(loaded));
        contents.add(hugeCopies(added));

        BigInteger count = BigInteger.ZERO;
        for (RowBatch batch :
                answer(contents, Exprs.TRUE, new Wanted.Count(), Changes.NONE).resultNow()) {
            for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                count = count.add(BigInteger.valueOf(row.diff()));
            }
        }
        assertThat(count).isEqualTo(BigInteger.valueOf(loaded + added).shiftLeft(62));
    }

    private RowBatch hugeCopies(int different) {
        RowBatch.Builder batch = RowBatch.builder();
        for (int i = 0; i < different; i++) {
            List<Datum> values = new ArrayList<>(Collections.nCopies(TYPES.size(), Datum.NULL));
            values.set(0, Datum.of(++lastId));
            batch.add(1L << 62, Datum.toRow(values));
        }
        return batch.build();
    }

    @Test
    void rangesAndFirstRowsReadLittleOfTheView() {
        ViewContents contents =
                new ViewContents(env, new RunMemory(env, 1 << 30, () -> views), KeyColumns.NONE, () -> {});
        views.add(contents);
        contents.load(change(ROWS, 0));
        IndexDef.Key region = new IndexDef.Key("region", false, false);
        contents.declare(
                VIEW,
                List.of(
                        new IndexDef(1, "i1", VIEW.relation(), List.of(new IndexDef.Key("n", false, false))),
                        new IndexDef(2, "i2", VIEW.relation(), List.of(region, new IndexDef.Key("n", true, true)))));
        contents.add(change(ROWS / 6, ROWS / 6));
        sim.runFor(Duration.ofSeconds(3));
        Wanted ten = new Wanted.First(List.of(new SortKey(2, false, false)), 10);
        Expr inRegion = new Expr.Compare(Comparison.EQUAL, column(1), Exprs.int4(1));
        Expr between = Exprs.and(
                new Expr.Compare(Comparison.GREATER, column(2), Exprs.int4(500)),
                new Expr.Compare(Comparison.LESS, column(2), Exprs.int4(505)));

        // The reader applies the limit, so it is given every row that was read.
        for (Expr condition : List.of(Exprs.TRUE, inRegion)) {
            assertThat(answer(contents, condition, ten, Changes.NONE).resultNow().stream()
                            .mapToInt(RowBatch::size)
                            .sum())
                    .isBetween(10, ROWS / 100);
            assertThat(contents.explain(condition, Filter.compile(VIEW, condition), ten)
                            .access()
                            .path())
                    .isInstanceOfSatisfying(
                            AccessPath.InOrder.class,
                            path -> assertThat(path.stop()).isNotNull());
        }
        assertThat(contents.explain(between, Filter.compile(VIEW, between), Wanted.ALL)
                        .rows())
                .isBetween(1L, ROWS / 100L);
    }

    private CompletableFuture<List<RowBatch>> answer(
            ViewContents contents, Expr condition, Wanted wanted, Changes later) {
        CompletableFuture<List<RowBatch>> answer;
        while ((answer = contents.read(condition, Filter.compile(VIEW, condition), wanted, later, reader, () -> true))
                == null) {
            sim.runFor(Duration.ofMillis(1));
        }
        sim.runUntil(answer::isDone);
        return answer;
    }

    private Object read(ViewContents contents, Expr condition, Wanted wanted, Changes later) {
        CompletableFuture<List<RowBatch>> answer = answer(contents, condition, wanted, later);
        if (answer.isCompletedExceptionally()) {
            return ((SqlException) answer.exceptionNow()).state();
        }
        List<byte[]> found = new ArrayList<>();
        for (RowBatch batch : answer.resultNow()) {
            for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                assertThat(row.diff()).isPositive();
                found.addAll(Collections.nCopies((int) row.diff(), row.copyRow()));
            }
        }
        return summary(found, wanted);
    }

    private static Object expected(List<byte[]> all, Expr condition, Wanted wanted) {
        RowBatch.Builder batch = RowBatch.builder();
        all.forEach(row -> batch.add(1, row));
        Vector[] columns = batch.build().toColumns(TYPES.size());
        List<Expr> tests = Exprs.conjuncts(condition);
        List<Vector> verdicts = tests.stream()
                .map(test -> Evaluator.compile(test).evaluate(columns, all.size()))
                .toList();
        List<byte[]> passed = new ArrayList<>();
        for (int i = 0; i < all.size(); i++) {
            int row = i;
            if (verdicts.stream().allMatch(verdict -> Evaluator.isTrue(verdict, row) || verdict.isError(row))) {
                for (Vector verdict : verdicts) {
                    if (verdict.isError(row)) {
                        return verdict.error(row).state();
                    }
                }
                passed.add(all.get(row));
            }
        }
        return summary(passed, wanted);
    }

    /** What the reader would make of the rows. Ties go by their bytes, the highest first, which no index has. */
    private static Object summary(List<byte[]> found, Wanted wanted) {
        return switch (wanted) {
            case Wanted.All _ -> first(found, List.of(), Long.MAX_VALUE);
            case Wanted.First(List<SortKey> order, long limit) -> first(found, order, limit);
            case Wanted.Count _ -> found.size();
            case Wanted.Extremes(List<SortKey> keys) ->
                keys.stream()
                        .map(key -> found.stream()
                                .map(row ->
                                        Datum.toRow(List.of(Datum.fromRow(row).get(key.column()))))
                                .filter(value -> !Datum.decode(value, 0).isNull())
                                .min(Comparator.<byte[], byte[]>comparing(
                                                value -> value,
                                                (a, b) -> orderOf(key).compare(a, 0, b, 0))
                                        .thenComparing(Arrays::compare))
                                .map(Datum::fromRow))
                        .toList();
        };
    }

    private static List<String> first(List<byte[]> found, List<SortKey> keys, long limit) {
        Comparator<byte[]> order = (_, _) -> 0;
        for (SortKey key : keys) {
            ValueOrder values = orderOf(key);
            order = order.thenComparing((a, b) ->
                    values.compare(a, RowFormat.skip(a, 0, key.column()), b, RowFormat.skip(b, 0, key.column())));
        }
        return found.stream()
                .sorted(order.thenComparing((a, b) -> Arrays.compare(b, a)))
                .limit(limit)
                .map(HexFormat.of()::formatHex)
                .toList();
    }

    private static ValueOrder orderOf(SortKey key) {
        return ValueOrder.of(TYPES.get(key.column()), key.descending(), key.nullsFirst());
    }

    private IndexDef randomIndex(int id) {
        List<IndexDef.Key> keys = random.ints(0, COLUMNS.size())
                .distinct()
                .limit(1 + random.nextInt(3))
                .mapToObj(column ->
                        new IndexDef.Key(COLUMNS.get(column).name(), random.nextBoolean(), random.nextBoolean()))
                .toList();
        IndexDef index = new IndexDef(id, "i" + id, VIEW.relation(), keys);
        orders.add(index.order(VIEW));
        return index;
    }

    private Wanted randomWanted(List<SortKey> keys, Expr condition) {
        boolean backwards = random.nextBoolean();
        List<SortKey> order = keys.subList(0, 1 + random.nextInt(keys.size())).stream()
                .map(key -> new SortKey(
                        key.column(),
                        key.descending() != (backwards != (random.nextInt(8) == 0)),
                        key.nullsFirst() != (backwards != (random.nextInt(5) == 0))))
                .toList();
        int column = keys.getFirst().column();
        return switch (random.nextInt(6)) {
            case 0 -> Wanted.ALL;
            case 1 -> condition.equals(Exprs.TRUE) ? new Wanted.Count() : Wanted.ALL;
            case 2 -> new Wanted.Extremes(List.of(new SortKey(column, false, false), new SortKey(column, true, false)));
            default -> new Wanted.First(order, random.nextInt(random.nextBoolean() ? 5 : 500));
        };
    }

    /** Mostly one that suits an index: values for its first keys, and some test of the next. */
    private Expr randomCondition(List<SortKey> order, int fixed) {
        List<Expr> tests = new ArrayList<>();
        order.subList(0, fixed).forEach(key -> tests.add(someValues(key.column())));
        int next = order.get(fixed).column();
        switch (random.nextInt(7)) {
            case 0 -> tests.add(anyTest(next));
            case 1 -> tests.add(Exprs.and(compare(next, Comparison.GREATER_OR_EQUAL), compare(next, Comparison.LESS)));
            case 2 ->
                tests.add(Exprs.or(Exprs.and(anyTest(next), anyTest(random.nextInt(TYPES.size()))), anyTest(next)));
            case 3 -> tests.add(rowComparison(order.subList(fixed, order.size())));
            case 4 -> tests.add(someValues(next));
            default -> {}
        }
        if (random.nextInt(4) == 0) {
            tests.add(anyTest(random.nextInt(TYPES.size())));
        }
        if (random.nextInt(8) == 0) {
            Expr divisor = new Expr.Call("-", List.of(column(2), Exprs.int4(random.nextInt(1200))), SqlType.INT4);
            tests.add(new Expr.Compare(
                    Comparison.LESS,
                    new Expr.Call("/", List.of(Exprs.int4(100), divisor), SqlType.INT4),
                    Exprs.int4(50)));
            assertThat(Conditions.canFail(tests.getLast())).isTrue();
        }
        return Exprs.and(tests);
    }

    private Expr someValues(int column) {
        List<Datum> values =
                Stream.generate(() -> value(column)).limit(random.nextInt(5)).toList();
        SqlType type = TYPES.get(column);
        return switch (random.nextInt(6)) {
            case 0 -> Exprs.or(compare(column, Comparison.EQUAL), compare(column, Comparison.EQUAL));
            case 1 ->
                new Expr.Call(
                        Builtins.ANY,
                        List.of(
                                Exprs.text("="),
                                column(column),
                                new Expr.Literal(ArrayValues.of(values), type.array())),
                        SqlType.BOOLEAN);
            case 2 -> new Expr.IsNull(column(column));
            default -> compare(column, Comparison.EQUAL);
        };
    }

    private Expr anyTest(int column) {
        Comparison operator = List.of(Comparison.values()).get(random.nextInt(Comparison.values().length));
        return switch (random.nextInt(6)) {
            case 0 -> someValues(column);
            case 1 -> new Expr.Not(new Expr.IsNull(column(column)));
            case 2 -> new Expr.Compare(operator, literal(column), column(column));
            default -> compare(column, operator);
        };
    }

    /** As the binder writes {@code (a, b) > (x, y)}. */
    private Expr rowComparison(List<SortKey> keys) {
        Comparison operator = List.of(
                        Comparison.LESS, Comparison.LESS_OR_EQUAL, Comparison.GREATER, Comparison.GREATER_OR_EQUAL)
                .get(random.nextInt(4));
        List<Expr.When> branches = new ArrayList<>();
        for (SortKey key : keys) {
            Expr value = literal(key.column());
            branches.add(new Expr.When(
                    Exprs.not(Exprs.isTrue(new Expr.Compare(Comparison.EQUAL, column(key.column()), value))),
                    new Expr.Compare(operator, column(key.column()), value)));
        }
        Expr last = random.nextBoolean() || keys.size() == 1
                ? compare(0, operator)
                : branches.removeLast().result();
        return new Expr.Case(branches, last, SqlType.BOOLEAN);
    }

    private Expr compare(int column, Comparison operator) {
        return new Expr.Compare(operator, column(column), literal(column));
    }

    private static Expr column(int index) {
        return new Expr.Column(index, TYPES.get(index));
    }

    private Expr literal(int column) {
        return new Expr.Literal(value(column), TYPES.get(column));
    }

    /** With ties that span many blocks, equal values that are written differently, and keys that are longer than an index keeps. */
    private Datum value(int column) {
        if (random.nextInt(25) == 0) {
            return Datum.NULL;
        }
        ValueType type = ValueType.of(TYPES.get(column));
        return switch (column) {
            case 0 -> Datum.of(random.nextLong(lastId + 1));
            case 1 -> Datum.of(random.nextInt(4) - 1);
            case 2 -> Datum.of(random.nextInt(5) == 0 ? 255 : random.nextInt(1000));
            case 3 ->
                type.parse(
                        random.nextInt(30) == 0
                                ? "NaN"
                                : random.nextInt(200) - 100 + ".5" + "0".repeat(random.nextInt(3)));
            case 4 ->
                type.parse(
                        random.nextInt(5) == 0
                                ? List.of("NaN", "-0", "0", "Infinity", "-Infinity")
                                        .get(random.nextInt(5))
                                : Double.toString((random.nextInt(200) - 100) / 8.0));
            default ->
                Datum.of("x".repeat(random.nextInt(4) == 0 ? 100 + 9 * random.nextInt(4) : 0)
                        + "\u0001é".substring(random.nextInt(3))
                        + random.nextInt(40));
        };
    }

    private RowBatch change(int added, int removed) {
        RowBatch.Builder changes = RowBatch.builder();
        for (int i = 0; i < removed; i++) {
            Collections.swap(rows, random.nextInt(rows.size()), rows.size() - 1);
            changes.add(-1, rows.removeLast());
        }
        for (int i = 0; i < added; i++) {
            List<Datum> values = new ArrayList<>(List.of(Datum.of(++lastId)));
            IntStream.range(1, TYPES.size()).forEach(column -> values.add(value(column)));
            rows.add(
                    !rows.isEmpty() && random.nextInt(20) == 0
                            ? rows.get(random.nextInt(rows.size()))
                            : Datum.toRow(values));
            changes.add(1, rows.getLast());
        }
        return changes.build();
    }
}
