package io.freshet.mirror.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.SqlException;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.geometry.Box;
import io.freshet.expr.geometry.Point;
import io.freshet.expr.value.Spellings;
import io.freshet.expr.value.ValueType;
import io.freshet.mirror.contents.Filter;
import io.freshet.plan.read.Region;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random filters come and go, and the sieve must give each at least the rows that it passes, once. */
class SieveTest {
    private static final List<SqlType> TYPES =
            List.of(SqlType.INT8, SqlType.INT8, SqlType.FLOAT8, SqlType.TEXT, SqlType.NUMERIC);
    private static final List<String> LETTERS = List.of("a", "b", "\u0001", "é", "%", "_", "\\", "𝄞");
    private static final int TEXT = 3;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void noRowThatPassesIsMissedOrDoubled(long seed) {
        Random random = new Random(seed);
        Sieve<Filter> sieve = new Sieve<>();
        long passed = 0;
        for (int round = 0; round < 150; round++) {
            for (int i = random.nextInt(20); i > 0; i--) {
                Filter filter = Filter.compile(TYPES, condition(random, 3));
                List<Region> regions = filter.regions();
                if (regions != null && !sieve.owners().contains(filter)) {
                    var _ = sieve.add(filter, regions);
                }
            }
            double leaving = round % 40 == 39 ? 0.9 : 0.02;
            List.copyOf(sieve.owners()).stream()
                    .filter(_ -> random.nextDouble() < leaving)
                    .forEach(sieve::remove);
            RowBatch.Builder rows = RowBatch.builder();
            for (int i = 0; i < 50; i++) {
                rows.add(
                        1,
                        Datum.toRow(IntStream.range(0, TYPES.size())
                                .mapToObj(column -> value(random, column))
                                .toList()));
            }
            RowBatch batch = rows.build();
            Map<Filter, RowBatch> dealt = new HashMap<>();
            assertThat(sieve.deal(batch, Long.MAX_VALUE, dealt::put)).isTrue();
            assertThat(sieve.owners()).containsAll(dealt.keySet());
            for (Filter filter : sieve.owners()) {
                RowBatch expected = filter.applyResidual(batch);
                assertThat(filter.applyResidual(dealt.getOrDefault(filter, RowBatch.EMPTY)))
                        .isEqualTo(expected);
                passed += expected.size();
            }
        }
        assertThat(passed).isGreaterThan(10_000);
    }

    @Test
    void boxesListsAlternativesAndPrefixesGetOnlyTheirOwnRows() {
        Sieve<Filter> sieve = new Sieve<>();
        for (long i = 0; i < 500; i++) {
            for (Expr condition : List.of(
                    Exprs.and(between(0, 7 * i % 1000, 40), between(1, 13 * i % 1000, 40)),
                    Exprs.or(equal(0, i), equal(0, i + 500), equal(0, i + 7)),
                    Exprs.or(equal(0, i), equal(1, i)),
                    like("dispatcher-" + i + "-%"))) {
                Filter filter = Filter.compile(TYPES, condition);
                assertThat(sieve.add(filter, filter.regions())).isTrue();
            }
        }
        RowBatch.Builder rows = RowBatch.builder();
        for (long i = 0; i < 1000; i++) {
            rows.add(
                    1,
                    new RowBuilder()
                            .addWord(i)
                            .addWord(i * 31 % 1000)
                            .addNull()
                            .addText("dispatcher-" + i + "-x")
                            .addNull());
        }
        RowBatch batch = rows.build();
        List<RowBatch> dealt = new ArrayList<>();
        assertThat(sieve.deal(batch, Long.MAX_VALUE, (filter, own) -> {
                    assertThat(filter.applyResidual(own)).isEqualTo(own);
                    dealt.add(own);
                }))
                .isTrue();
        assertThat(dealt.size()).isGreaterThan(1500);
        assertThat(sieve.deal(batch, 100, (_, _) -> {
                    throw new AssertionError("there was no room");
                }))
                .isFalse();
    }

    /** A filter must also be dealt every row on which it fails. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aBoxGetsThePointsThatItHolds(long seed) {
        Random random = new Random(seed);
        SqlType point = SqlType.of(TypeKind.POINT);
        List<SqlType> types = List.of(SqlType.FLOAT8, point, SqlType.FLOAT8, SqlType.INT8);
        List<Double> odd = List.of(Double.NaN, -0.0, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);
        DoubleSupplier number = () -> random.nextInt(10) == 0 ? odd.get(random.nextInt(4)) : random.nextInt(-3, 4);
        Supplier<Point> anywhere = () -> new Point(number.getAsDouble(), number.getAsDouble());
        Expr made = new Expr.Call(
                "point", List.of(new Expr.Column(0, types.get(0)), new Expr.Column(2, types.get(2))), point);
        Supplier<Expr> inBox = () -> {
            Expr tested = random.nextBoolean() ? made : new Expr.Column(1, point);
            Expr box =
                    new Expr.Literal(Box.between(anywhere.get(), anywhere.get()).toDatum(), SqlType.of(TypeKind.BOX));
            return random.nextBoolean()
                    ? new Expr.Call("<@", List.of(tested, box), SqlType.BOOLEAN)
                    : new Expr.Call("@>", List.of(box, tested), SqlType.BOOLEAN);
        };
        Expr one = new Expr.Literal(Datum.of(1L), SqlType.INT8);
        Expr divides = new Expr.Compare(
                Comparison.EQUAL,
                new Expr.Call("/", List.of(one, new Expr.Column(3, SqlType.INT8)), SqlType.INT8),
                one);
        Sieve<Filter> sieve = new Sieve<>();
        for (int i = 0; i < 100; i++) {
            for (Expr condition :
                    List.of(inBox.get(), Exprs.or(inBox.get(), inBox.get()), Exprs.and(inBox.get(), divides))) {
                Filter filter = Filter.compile(types, condition);
                assertThat(sieve.owners().contains(filter) || sieve.add(filter, filter.regions()))
                        .isTrue();
            }
        }
        int wanted = 0;
        int spared = 0;
        for (int i = 0; i < 500; i++) {
            RowBatch row = RowBatch.builder()
                    .add(
                            1,
                            Datum.toRow(Stream.of(
                                            Datum.ofDouble(number.getAsDouble()),
                                            anywhere.get().toDatum(),
                                            Datum.ofDouble(number.getAsDouble()),
                                            Datum.of(random.nextLong(2)))
                                    .map(value -> random.nextInt(12) == 0 ? Datum.NULL : value)
                                    .toList()))
                    .build();
            Map<Filter, RowBatch> dealt = new HashMap<>();
            assertThat(sieve.deal(row, Long.MAX_VALUE, dealt::put)).isTrue();
            for (Filter filter : sieve.owners()) {
                if (passesOrFails(filter, row)) {
                    assertThat(dealt).containsKey(filter);
                    wanted++;
                }
            }
            spared += sieve.owners().size() - dealt.size();
        }
        assertThat(wanted).isGreaterThan(10_000);
        assertThat(spared).isGreaterThan(80_000);
    }

    private static boolean passesOrFails(Filter filter, RowBatch row) {
        try {
            return !filter.applyResidual(row).isEmpty();
        } catch (SqlException _) {
            return true;
        }
    }

    private static Expr between(int column, long from, long width) {
        return Exprs.and(
                compare(Comparison.GREATER_OR_EQUAL, column, Datum.of(from)),
                compare(Comparison.LESS_OR_EQUAL, column, Datum.of(from + width)));
    }

    private static Expr equal(int column, long value) {
        return compare(Comparison.EQUAL, column, Datum.of(value));
    }

    private static Expr compare(Comparison operator, int column, Datum value) {
        return new Expr.Compare(
                operator, new Expr.Column(column, TYPES.get(column)), new Expr.Literal(value, TYPES.get(column)));
    }

    private static Expr like(String pattern) {
        return textTest("~~", pattern);
    }

    private static Expr textTest(String function, String argument) {
        return new Expr.Call(
                function, List.of(new Expr.Column(TEXT, SqlType.TEXT), Exprs.text(argument)), SqlType.BOOLEAN);
    }

    private static Expr condition(Random random, int depth) {
        int column = random.nextInt(TYPES.size());
        return switch (random.nextInt(depth == 0 ? 7 : 13)) {
            case 0 -> new Expr.IsNull(new Expr.Column(column, TYPES.get(column)));
            case 1 -> like(text(random) + "%");
            case 2 -> textTest("starts_with", text(random));
            case 3, 4, 5, 6 ->
                compare(
                        List.of(Comparison.values()).get(random.nextInt(Comparison.values().length)),
                        column,
                        value(random, column));
            case 7 -> new Expr.Not(condition(random, depth - 1));
            case 8, 9 -> Exprs.or(condition(random, depth - 1), condition(random, depth - 1), condition(random, 0));
            default -> Exprs.and(condition(random, depth - 1), condition(random, depth - 1));
        };
    }

    private static String text(Random random) {
        return random.ints(random.nextInt(3), 0, LETTERS.size())
                .mapToObj(LETTERS::get)
                .collect(Collectors.joining());
    }

    private static Datum value(Random random, int column) {
        if (random.nextInt(12) == 0) {
            return Datum.NULL;
        }
        SqlType type = TYPES.get(column);
        String text = switch (column) {
            case 2 -> List.of("NaN", "-0", "0", "1.5", "-Infinity", "-2").get(random.nextInt(6));
            case TEXT -> text(random);
            case 4 -> List.of("1", "1.00", "-0.5", "0", "1e30", "NaN").get(random.nextInt(6));
            default -> Long.toString(random.nextInt(10) == 0 ? Long.MAX_VALUE : random.nextInt(-4, 5));
        };
        byte[] bytes = text.getBytes(UTF_8);
        return Spellings.read(type, ValueType.of(type), bytes, 0, bytes.length);
    }
}
