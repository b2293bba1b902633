package io.freshet.expr;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.row.Allowance;
import io.freshet.core.row.Effort;
import io.freshet.core.row.Vector;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.function.AggregateParts;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.function.FollowedTypeFunctions;
import io.freshet.expr.function.Signature;
import io.freshet.expr.function.TypePattern;
import io.freshet.expr.locale.Collations;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.ValueType;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls everything in the catalog on megabytes that are made to be slow, and sees that each call could be broken off. */
class CostlyArgumentsTest {
    private static final int MEGABYTE = 1 << 20;

    /** One pass over a megabyte takes a hundredth of this, and a pass for each of its bytes takes minutes. */
    private static final Duration LONGEST_DEAFNESS = Duration.ofSeconds(10);

    private static final Duration CANCELLED_AFTER = Duration.ofMillis(20);
    private static final int CALLS_OF_AN_OVERLOAD = Integer.getInteger("costly.calls", 4);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** They take only the types that a followed database defines. */
    private static final Set<String> OF_FOLLOWED_TYPES =
            Set.of(Exprs.ORDERED, FollowedTypeFunctions.ASCII_ONLY, FollowedTypeFunctions.NULL_FIELDS);

    private static final List<String> TEXTS = List.of(
            "a".repeat(MEGABYTE),
            "a".repeat(MEGABYTE / 2) + "b",
            "b".repeat(MEGABYTE) + "a",
            "я".repeat(MEGABYTE / 2),
            "9".repeat(MEGABYTE),
            "0".repeat(MEGABYTE) + "x",
            " ".repeat(MEGABYTE) + "x",
            "0x" + "f".repeat(MEGABYTE),
            "1 ".repeat(MEGABYTE / 2),
            "%1$s".repeat(MEGABYTE / 4),
            "%" + "-".repeat(MEGABYTE),
            "a%".repeat(MEGABYTE / 2),
            "a" + "\u0301\u0316".repeat(MEGABYTE / 4),
            "(a|b)*".repeat(MEGABYTE / 6),
            "[" + "a".repeat(MEGABYTE),
            "\\".repeat(MEGABYTE),
            "{" + "1e131071,".repeat(MEGABYTE / 9) + "1}",
            "[" + "1e131071,".repeat(MEGABYTE / 9) + "1]",
            "ß".repeat(MEGABYTE / 2),
            "İ".repeat(MEGABYTE / 2),
            "aΣ".repeat(MEGABYTE / 3),
            "\u0f73".repeat(MEGABYTE / 3),
            "\\1".repeat(MEGABYTE / 2),
            "a",
            "");

    private static final List<String> DOCUMENTS = List.of(
            "[" + "0,".repeat(MEGABYTE / 4) + "1]",
            "[" + "1,".repeat(MEGABYTE / 4) + "1]",
            "[".repeat(900) + "0,".repeat(MEGABYTE / 4) + "0" + "]".repeat(900),
            "[" + ("1" + "0".repeat(100_000) + ",").repeat(4) + "1]");

    private static final Map<SqlType, List<Datum>> VALUES = new ConcurrentHashMap<>();

    /** What a cancellation throws. */
    private static final class Cancelled extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    static Stream<String> names() {
        return Builtins.names().stream().filter(name -> !name.startsWith("enum_") && !OF_FOLLOWED_TYPES.contains(name));
    }

    @ParameterizedTest
    @MethodSource("names")
    void everyFunctionStopsWhenItIsCancelled(String name) {
        for (Signature signature : Builtins.signatures(name)) {
            for (SqlType element : List.of(SqlType.TEXT, SqlType.NUMERIC)) {
                List<SqlType> types = signature.parameters().stream()
                        .map(p -> typeOf(p, element))
                        .toList();
                check(new Expr.Call(name, columns(types), typeOf(signature.result(), element)));
                if (signature.parameters().stream().allMatch(TypePattern.Exact.class::isInstance)) {
                    break;
                }
            }
        }
    }

    @ParameterizedTest
    @MethodSource("types")
    void everyCastAndComparisonStopsWhenItIsCancelled(SqlType type) {
        Resolver resolver = new Resolver();
        check(resolver.cast(new Expr.Column(0, SqlType.TEXT), type, CastContext.EXPLICIT));
        check(resolver.cast(new Expr.Column(0, type), SqlType.TEXT, CastContext.EXPLICIT));
        if (type.isComparable()) {
            check(new Expr.Compare(Comparison.LESS, new Expr.Column(0, type), new Expr.Column(1, type)));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"C", "en-x-icu", "en_US.utf8"})
    void everyTextStopsUnderACollation(String collation) {
        Resolver resolver = new Resolver();
        Expr text = resolver.collate(
                new Expr.Column(0, SqlType.TEXT), Collations.named(collation).orElseThrow());
        Stream<Expr> calls =
                Stream.of("upper", "lower", "initcap", "normalize").map(name -> resolver.function(name, List.of(text)));
        for (Expr call : Stream.concat(
                        calls,
                        Stream.of(
                                resolver.cast(text, SqlType.FLOAT8, CastContext.EXPLICIT),
                                resolver.function(AggregateParts.SORT_KEY, List.of(text, Exprs.TRUE, Exprs.TRUE))))
                .toList()) {
            Evaluator evaluator = Evaluator.compile(call);
            for (Datum value : valuesOf(SqlType.TEXT)) {
                assertThat(timeUntilItStops(() -> evaluator.evaluate(row(List.of(value)), 1)))
                        .as("%s on %.9s", call, value.text())
                        .isLessThan(LONGEST_DEAFNESS);
            }
        }
    }

    static Stream<SqlType> types() {
        return Stream.concat(Samples.TYPES.stream(), Stream.of(SqlType.NUMERIC.array()))
                .distinct();
    }

    @ParameterizedTest
    @ValueSource(strings = {"strpos", "replace", "split_part", "translate", "btrim", "string_to_array"})
    void searchesTakeOnePassAndAreNotDoneOnALoop(String name) {
        List<SqlType> types = switch (name) {
            case "replace", "translate" -> List.of(SqlType.TEXT, SqlType.TEXT, SqlType.TEXT);
            case "split_part" -> List.of(SqlType.TEXT, SqlType.TEXT, SqlType.INT4);
            default -> List.of(SqlType.TEXT, SqlType.TEXT);
        };
        Evaluator search = Evaluator.compile(new Resolver().function(name, columns(types)));
        for (String sought : TEXTS.subList(1, 3)) {
            Vector[] row = row(List.of(
                    Datum.of(TEXTS.getFirst()),
                    Datum.of(sought),
                    name.equals("split_part") ? Datum.of(1) : Datum.of("")));

            assertThat(new Effort().ifLight(() -> search.evaluate(row, 1))).isEmpty();
            long start = THREADS.getCurrentThreadCpuTime();
            assertThat(search.evaluate(row, 1).isError(0)).isFalse();
            assertThat(Duration.ofNanos(THREADS.getCurrentThreadCpuTime() - start))
                    .isLessThan(LONGEST_DEAFNESS);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"string_to_array", "regexp_split_to_array"})
    void aValueThatIsBuiltPieceByPieceCountsEachPieceOnce(String name) {
        Evaluator split =
                Evaluator.compile(new Resolver().function(name, columns(List.of(SqlType.TEXT, SqlType.TEXT))));
        Vector[] row = row(List.of(Datum.of("late truck ".repeat(6000)), Datum.of(" ")));

        assertThat(new Effort(16).ifLight(() -> split.evaluate(row, 1))).isPresent();
    }

    @Test
    void aLongStringIsFoundWhereTheLibraryFindsIt() {
        Evaluator strpos =
                Evaluator.compile(new Resolver().function("strpos", columns(List.of(SqlType.TEXT, SqlType.TEXT))));
        Random random = new Random(1);
        for (int i = 0; i < 2000; i++) {
            String text =
                    random.ints(300, 0, 12).mapToObj(n -> n == 0 ? "b" : "a").collect(Collectors.joining());
            int start = random.nextInt(250);
            String sought = text.substring(start, start + 40) + (random.nextBoolean() ? "a" : "b");

            assertThat(strpos.evaluate(row(List.of(Datum.of(text), Datum.of(sought))), 1)
                            .word(0))
                    .isEqualTo(text.indexOf(sought) + 1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"[0,0,0,0][0,0,0,0].keyvalue()", ".a.string()"})
    void theItemsThatAPathMakesCountAsMemory(String maker) {
        Resolver resolver = new Resolver();
        Evaluator first = Evaluator.compile(resolver.function(
                "jsonb_path_query_first",
                List.of(new Expr.Column(0, SqlType.JSONB), Exprs.unknown("$" + "[0,0,0,0]".repeat(9) + maker))));
        Vector[] row = row(List.of(ValueType.of(SqlType.JSONB).parse("{\"a\": \"" + "x".repeat(5000) + "\"}")));

        assertThatThrownBy(() -> Allowance.within(() -> first.evaluate(row, 1)))
                .hasMessageContaining("there is no room");
    }

    @Test
    void theTreeOfADocumentAndThePartsOfATemplateCountAsMemory() {
        String document = "[" + "{},".repeat(20_000_000) + "{}]";
        assertThatThrownBy(
                        () -> Allowance.within(() -> ValueType.of(SqlType.JSONB).parse(document)))
                .hasMessageContaining("there is no room");

        Evaluator format = Evaluator.compile(
                new Resolver().function("to_char", columns(List.of(SqlType.TIMESTAMP, SqlType.TEXT))));
        Vector[] row = row(List.of(Datum.of(0), Datum.of("-".repeat(14_000_000))));
        assertThatThrownBy(() -> Allowance.within(() -> format.evaluate(row, 1)))
                .hasMessageContaining("there is no room");
    }

    private static void check(Expr call) {
        List<SqlType> types = call.children().stream().map(Expr::type).toList();
        List<List<Datum>> choices =
                types.stream().map(CostlyArgumentsTest::valuesOf).toList();
        long combinations = choices.stream().mapToLong(List::size).reduce(1, (a, b) -> a * b);
        Evaluator evaluator = Evaluator.compile(call);
        Random random = new Random(call.toString().hashCode());
        for (int i = 0; i < Math.min(2 * combinations - 1, CALLS_OF_AN_OVERLOAD) && !types.isEmpty(); i++) {
            List<Integer> picks = choices.stream()
                    .map(values -> random.nextInt(values.size()))
                    .toList();
            Vector[] row = row(IntStream.range(0, picks.size())
                    .mapToObj(n -> choices.get(n).get(picks.get(n)))
                    .toList());
            assertThat(timeUntilItStops(() -> evaluator.evaluate(row, 1)))
                    .as("%s on values %s", call, picks)
                    .isLessThan(LONGEST_DEAFNESS);
        }
    }

    /** In processor time, which a busy machine doesn't stretch. */
    private static Duration timeUntilItStops(Supplier<Vector> work) {
        long start = THREADS.getCurrentThreadCpuTime();
        long cancelledAt = System.nanoTime() + CANCELLED_AFTER.toNanos();
        try {
            Effort.until(
                    () -> {
                        if (System.nanoTime() - cancelledAt > 0) {
                            throw new Cancelled();
                        }
                    },
                    work);
        } catch (Cancelled | StackOverflowError _) {
            // A statement ends with either.
        }
        return Duration.ofNanos(THREADS.getCurrentThreadCpuTime() - start);
    }

    private static List<Datum> valuesOf(SqlType type) {
        return VALUES.computeIfAbsent(type, CostlyArgumentsTest::makeValues);
    }

    private static List<Datum> makeValues(SqlType type) {
        if (type.isArray()) {
            List<Datum> elements = makeValues(type.elementType());
            Stream<List<Datum>> lists = Stream.of(
                    Collections.nCopies(4, elements.getFirst()), Collections.nCopies(MEGABYTE / 8, elements.getLast()));
            return Stream.concat(
                            lists,
                            type.elementType().kind().isString()
                                    ? Stream.of(collidingTexts(), Collections.nCopies(900, Datum.of("0")))
                                    : Stream.empty())
                    .map(ArrayValues::of)
                    .toList();
        }
        List<String> spellings = switch (type.kind()) {
            case TEXT, VARCHAR, BPCHAR, CITEXT -> TEXTS;
            case BYTEA -> TEXTS.subList(0, 3);
            case JSON, JSONB ->
                Stream.concat(DOCUMENTS.stream(), Stream.of("1")).toList();
            case NUMERIC -> List.of("9".repeat(131_072), "1e131071", "1e-16383", "0." + "7".repeat(16_383), "2");
            case INT4, INT8 -> List.of("2147483647", "-131072", "1");
            case FLOAT4, FLOAT8, INT2 -> List.of("1");
            case BOOLEAN -> List.of("true");
            case DATE, TIMESTAMP, TIMESTAMPTZ -> List.of("2000-01-01", "200000-01-01");
            case INTERVAL -> List.of("1 microsecond");
            default -> List.of();
        };
        return spellings.isEmpty()
                ? List.of(Datum.NULL)
                : spellings.stream()
                        .map(ValueType.of(type.withoutModifier())::parse)
                        .toList();
    }

    /** They all have one hash code. */
    private static List<Datum> collidingTexts() {
        return IntStream.range(1 << 16, 1 << 17)
                .mapToObj(n ->
                        Datum.of(Integer.toBinaryString(n).replace("0", "Aa").replace("1", "BB")))
                .toList();
    }

    private static SqlType typeOf(TypePattern pattern, SqlType element) {
        return pattern instanceof TypePattern.Exact(SqlType type)
                ? type
                : pattern == TypePattern.Family.ANYARRAY ? element.array() : element;
    }

    private static List<Expr> columns(List<SqlType> types) {
        return IntStream.range(0, types.size())
                .<Expr>mapToObj(i -> new Expr.Column(i, types.get(i)))
                .toList();
    }

    private static Vector[] row(List<Datum> values) {
        return values.stream()
                .map(value -> {
                    Vector vector = new Vector(1);
                    value.setIn(vector, 0);
                    return vector;
                })
                .toArray(Vector[]::new);
    }
}
