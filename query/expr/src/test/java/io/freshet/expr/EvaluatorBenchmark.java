package io.freshet.expr;

import io.freshet.core.row.Vector;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.resolve.Resolver;
import io.freshet.expr.value.ValueType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Prints nanoseconds a row for typical expressions and conversions. All run in turn, so no call site stays simple. */
final class EvaluatorBenchmark {
    private static final int ROWS = 1024;
    private static final int ROUNDS = 9;
    private static final int REPEATS = 300;

    private final Resolver resolver = new Resolver();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Vector> columns = new ArrayList<>();
    private final Map<String, LongSupplier> cases = new LinkedHashMap<>();

    private EvaluatorBenchmark() {}

    public static void main(String[] arguments) {
        new EvaluatorBenchmark().run();
    }

    private void run() {
        Supplier<String> money = () -> random.nextInt(100_000) + ".25";
        Supplier<String> instant = () -> "2027-01-04 12:30:" + random.nextInt(10, 60);
        Expr count = column(SqlType.INT4, () -> Integer.toString(random.nextInt(1000)));
        Expr amount = column(SqlType.NUMERIC, money);
        Expr huge = column(SqlType.NUMERIC, () -> "100000000000000000" + money.get());
        Expr eta = column(SqlType.TIMESTAMP, instant);
        Expr status = column(
                SqlType.TEXT, () -> List.of("booked", "picked_up", "delivered").get(random.nextInt(3)));
        Expr late = resolver.operator(">", eta, column(SqlType.TIMESTAMP, instant));
        Expr open = resolver.operator("<>", status, Exprs.unknown("delivered"));
        add("timestamp > timestamp", late);
        add("text <> constant", open);
        add("both, with AND", Exprs.and(late, open));
        add("CASE on the first", resolver.caseWhen(List.of(new Expr.When(late, Exprs.int4(1))), Exprs.int4(0)));
        add("integer + integer", resolver.operator("+", count, count));
        add("integer * integer", resolver.operator("*", count, count));
        add("integer / constant", resolver.operator("/", count, Exprs.int4(250)));
        add("numeric - numeric, words", resolver.operator("-", amount, amount));
        add("numeric - numeric, bytes", resolver.operator("-", huge, huge));
        add("numeric / numeric", resolver.operator("/", amount, amount));
        add("timestamp + interval", resolver.operator("+", eta, Exprs.unknown("15 minutes")));
        add("extract(hour)", resolver.function("extract", List.of(Exprs.text("hour"), eta)));
        add(
                "IN, 3 constants",
                resolver.in(
                        count, IntStream.range(0, 3).<Expr>mapToObj(Exprs::int4).toList()));
        add(
                "IN, 500 constants",
                resolver.in(
                        count,
                        IntStream.range(0, 500).<Expr>mapToObj(Exprs::int4).toList()));
        addForms(SqlType.numeric(12, 2), money.get());
        addForms(SqlType.TIMESTAMP, instant.get());
        addForms(SqlType.TIMESTAMP, "Jan 4 2027 12:30:00");
        report();
    }

    private Expr column(SqlType type, Supplier<String> text) {
        Vector values = new Vector(ROWS);
        for (int row = 0; row < ROWS; row++) {
            ValueType.of(type).parse(text.get()).setIn(values, row);
        }
        columns.add(values);
        return new Expr.Column(columns.size() - 1, type);
    }

    private void add(String name, Expr expr) {
        Evaluator evaluator = Evaluator.compile(expr);
        Vector[] inputs = columns.toArray(Vector[]::new);
        cases.put(name, () -> evaluator.evaluate(inputs, ROWS).word(ROWS - 1));
        cases.put(
                name + " (batches of one)",
                eachRow(() -> evaluator.evaluate(inputs, 1).word(0)));
    }

    private void addForms(SqlType type, String text) {
        ValueType forms = ValueType.of(type);
        Datum value = forms.parse(text);
        cases.put("read " + text, eachRow(() -> forms.parse(text).word()));
        cases.put("write " + text, eachRow(() -> forms.formatUtf8(value).length));
    }

    private static LongSupplier eachRow(LongSupplier one) {
        return () -> {
            long sum = 0;
            for (int row = 0; row < ROWS; row++) {
                sum += one.getAsLong();
            }
            return sum;
        };
    }

    private void report() {
        Map<String, List<Double>> timings = new LinkedHashMap<>();
        long checksum = 0;
        for (int round = 0; round < ROUNDS; round++) {
            for (Map.Entry<String, LongSupplier> entry : cases.entrySet()) {
                long start = System.nanoTime();
                for (int i = 0; i < REPEATS; i++) {
                    checksum += entry.getValue().getAsLong();
                }
                double nanos = (double) (System.nanoTime() - start) / REPEATS / ROWS;
                timings.computeIfAbsent(entry.getKey(), _ -> new ArrayList<>()).add(nanos);
            }
        }
        timings.forEach((name, nanos) -> System.out.printf(
                "%-48s %7.1f ns%n", name, nanos.stream().sorted().toList().get(ROUNDS / 2)));
        System.out.println("checksum " + checksum);
    }
}
