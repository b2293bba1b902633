package io.freshet.gateway.query;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowFormat;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.rows.Beginning;
import io.freshet.plan.read.KeyLink;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Opens the inputs of a join one after another, the likeliest to be short first. Where one proves short, those that it is joined to
 * are read only for its values.
 */
final class JoinedInputs {
    static final int MOST_VALUES = 2000;

    private static final long MOST_BYTES = 256 << 10;

    private final Job job;
    private final CompiledQuery query;
    private final BiFunction<Input, Expr, CompletableFuture<Answer>> open;
    private final List<Integer> unopened;
    /** The views that have proved long with no values to look for. Opening one costs little, so it is done again if some turn up. */
    private final List<Integer> provisional = new ArrayList<>();

    private final Map<Integer, Answer> opened = new HashMap<>();
    private final Map<Integer, List<RowBatch>> shortOnes = new HashMap<>();

    private JoinedInputs(
            Job job,
            CompiledQuery query,
            List<Integer> order,
            BiFunction<Input, Expr, CompletableFuture<Answer>> open) {
        this.job = job;
        this.query = query;
        this.open = open;
        this.unopened = new ArrayList<>(order);
    }

    /**
     * The answers, in the order of the query's inputs.
     *
     * @param order from {@link #order}
     * @param open opens an input under one more condition, which it may ignore
     */
    static CompletableFuture<List<Answer>> open(
            Job job,
            CompiledQuery query,
            List<Integer> order,
            BiFunction<Input, Expr, CompletableFuture<Answer>> open) {
        JoinedInputs inputs = new JoinedInputs(job, query, order, open);
        return Futures.repeat(() -> inputs.openNext())
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        inputs.opened.values().forEach(answer -> answer.rows().close());
                    }
                })
                .thenApply(_ -> IntStream.range(0, order.size())
                        .mapToObj(inputs.opened::get)
                        .toList());
    }

    /** The places of the inputs, by how many rows each is guessed to give. */
    static List<Integer> order(CompiledQuery query, IntToLongFunction guessedRows) {
        return IntStream.range(0, query.inputs.size())
                .boxed()
                .sorted(Comparator.comparingLong(guessedRows::applyAsLong))
                .toList();
    }

    private CompletableFuture<Boolean> openNext() {
        for (int place : pending()) {
            Expr condition = conditionOn(place);
            if (!condition.equals(Exprs.TRUE)) {
                return Futures.againAfter(open(place, condition));
            }
        }
        return unopened.isEmpty() ? Futures.stop() : Futures.againAfter(open(unopened.getFirst(), Exprs.TRUE));
    }

    private List<Integer> pending() {
        List<Integer> pending = new ArrayList<>(unopened);
        pending.addAll(provisional);
        return pending;
    }

    private CompletableFuture<Done> open(int place, Expr condition) {
        unopened.remove(Integer.valueOf(place));
        provisional.remove(Integer.valueOf(place));
        List<Integer> pending = pending();
        Input input = query.inputs.get(place);
        return open.apply(input, condition).thenCompose(answer -> {
            opened.put(place, answer);
            if (query.links.stream()
                    .noneMatch(link -> CompiledQuery.place(link.from().leaf()) == place
                            && pending.contains(CompiledQuery.place(link.to().leaf())))) {
                return Futures.done();
            }
            return Beginning.of(job, answer.rows(), MOST_BYTES).thenApply(start -> {
                long rows = start.batches().stream().mapToLong(RowBatch::size).sum();
                opened.put(
                        place,
                        new Answer(
                                start.whole(),
                                answer.moment(),
                                answer.size()
                                        .withGiven(
                                                start.isAll()
                                                        ? rows
                                                        : Math.max(
                                                                rows,
                                                                answer.size().given()))));
                if (start.isAll()) {
                    shortOnes.put(place, start.batches());
                } else if (input instanceof Input.View && condition.equals(Exprs.TRUE)) {
                    provisional.add(place);
                }
                return Done.DONE;
            });
        });
    }

    private Expr conditionOn(int place) {
        List<Expr> tests = new ArrayList<>();
        for (KeyLink link : query.links) {
            List<RowBatch> rows = CompiledQuery.place(link.to().leaf()) == place
                    ? shortOnes.get(CompiledQuery.place(link.from().leaf()))
                    : null;
            Set<Datum> values = rows == null ? null : valuesOf(rows, link.from().column());
            if (values != null) {
                tests.add(link.conditionFor(values));
            }
        }
        return tests.contains(Exprs.FALSE) ? Exprs.FALSE : Exprs.and(tests);
    }

    /** Null if they are too many, or one is an ERROR. */
    private static @Nullable Set<Datum> valuesOf(List<RowBatch> batches, int column) {
        Set<Datum> values = new LinkedHashSet<>();
        for (RowBatch batch : batches) {
            for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                Datum value = Datum.decode(row.data(), RowFormat.skip(row.data(), row.offset(), column));
                if (value instanceof Datum.Failure
                        || (!value.isNull() && values.add(value) && values.size() > MOST_VALUES)) {
                    return null;
                }
            }
        }
        return values;
    }
}
