package io.freshet.e2e.differential;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.ScratchFile;
import io.freshet.dataflow.Dataflow;
import io.freshet.dataflow.Limits;
import io.freshet.dataflow.OneShot;
import io.freshet.dataflow.RangeDataflow;
import io.freshet.dataflow.TableInput;
import io.freshet.dataflow.ViewDelta;
import io.freshet.dataflow.state.Tape;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.Plan;
import io.freshet.plan.Pushdown;
import io.freshet.plan.TableDef;
import io.freshet.sim.SimScratchFile;
import io.freshet.sql.rel.Lists;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;

/** One group of views on some key ranges, stepped in lockstep as workers would, with its outputs summed. */
final class Engine {
    /** A row of a table, added or removed. */
    record Change(TableDef table, long diff, List<Datum> row) {}

    private final Dataflow dataflow;
    private final Limits limits;
    private List<RangeDataflow> ranges;
    private final Map<Long, Bag> rows = new HashMap<>();
    private final Map<Long, Bag> errors = new HashMap<>();
    private Bindings bindings = Bindings.NONE;

    Engine(List<ViewDef> views, Catalog catalog, int rangeCount, Map<Long, Long> tableRows) {
        this(views, catalog, rangeCount, tableRows, Limits.NONE);
    }

    Engine(List<ViewDef> views, Catalog catalog, int rangeCount, Map<Long, Long> tableRows, Limits limits) {
        this.limits = limits;
        dataflow = Dataflow.compile(views, catalog.views(), rangeCount, tableRows);
        ranges = IntStream.range(0, rangeCount)
                .mapToObj(i -> dataflow.open(i, limits))
                .toList();
        for (ViewDef view : views) {
            rows.put(view.id(), new Bag());
            errors.put(view.id(), new Bag());
        }
    }

    void setTime(Instant time) {
        long micros = ChronoUnit.MICROS.between(Instant.EPOCH, time);
        bindings = new Bindings(List.of(), micros);
        ranges.forEach(range -> range.setTime(micros));
    }

    void feed(List<Change> changes) {
        List<TableInput> inputs = dataflow.inputs();
        for (int input = 0; input < inputs.size(); input++) {
            TableInput wanted = inputs.get(input);
            List<RowBatch.Builder> slices = Lists.map(ranges, _ -> RowBatch.builder());
            for (Change change : changes) {
                if (change.table.id() == wanted.table().id()) {
                    int range = Math.floorMod(
                            Lists.map(change.table.primaryKey(), change.row::get)
                                    .hashCode(),
                            ranges.size());
                    slices.get(range).add(change.diff, Datum.toRow(Lists.map(wanted.columns(), change.row::get)));
                }
            }
            for (int range = 0; range < ranges.size(); range++) {
                if (!slices.get(range).isEmpty()) {
                    ranges.get(range).feed(input, slices.get(range).build());
                }
            }
        }
    }

    void pass(boolean moreInput) {
        List<List<byte[]>> sent = Lists.map(ranges, range -> range.beginPass(moreInput));
        while (!sent.getFirst().isEmpty()) {
            List<List<byte[]>> previous = sent;
            sent = IntStream.range(0, ranges.size())
                    .mapToObj(i -> ranges.get(i).nextStage(Lists.map(previous, messages -> messages.get(i))))
                    .toList();
        }
    }

    void finishStep() {
        do {
            pass(false);
        } while (!ranges.stream().allMatch(RangeDataflow::stepComplete));
        for (RangeDataflow range : ranges) {
            while (range.hasOutput()) {
                for (ViewDelta delta : range.takeOutput(200)) {
                    rows.get(delta.viewId()).add(delta.rows());
                    errors.get(delta.viewId()).add(delta.errors());
                }
            }
        }
    }

    /** Goes on from a checkpoint of each range, between steps. */
    void restart() {
        List<RangeDataflow> old = ranges;
        ranges = IntStream.range(0, old.size())
                .mapToObj(i -> {
                    Saved saved = new Saved(new ArrayDeque<>(), new ArrayDeque<>());
                    old.get(i).save(saved);
                    RangeDataflow fresh = dataflow.open(i, limits);
                    fresh.load(saved);
                    return fresh;
                })
                .toList();
    }

    private record Saved(Deque<ByteBuffer> blocks, Deque<ScratchFile> files) implements Tape.Sink, Tape.Source {
        @Override
        public void write(ByteBuffer block) {
            blocks.add(ByteBuffer.allocate(block.remaining()).put(block).flip());
        }

        @Override
        public void keep(ScratchFile file) {
            files.add(((SimScratchFile) file).copy());
        }

        @Override
        public ByteBuffer read() {
            return blocks.remove();
        }

        @Override
        public ScratchFile nextFile() {
            return files.remove();
        }
    }

    /** Throws one of the view's errors, if it has any. */
    List<List<Datum>> rows(ViewDef view) {
        List<List<Datum>> failures = errors.get(view.id()).rows();
        if (!failures.isEmpty()) {
            throw ((Datum.Failure) failures.getFirst().getFirst()).error().toException();
        }
        return rows.get(view.id()).rows();
    }

    Answer read(ViewDef view, List<Type> types) {
        Set<String> states = new TreeSet<>();
        errors.get(view.id())
                .rows()
                .forEach(row -> states.add(
                        ((Datum.Failure) row.getFirst()).error().state().code()));
        return states.isEmpty() ? answer(rows.get(view.id()), view, types) : new Answer(List.of(), states);
    }

    /** The view computed in one go from its inputs' current rows, as a gateway computes a SELECT. */
    Answer recompute(ViewDef view, List<Type> types, Function<TableDef, RowBatch> tables) {
        try {
            Bag result = new Bag();
            Function<Plan, Iterable<RowBatch>> inputs = scan -> List.of(
                    scan instanceof Plan.ViewScan other
                            ? rows.get(other.viewId()).toBatch()
                            : tables.apply(((Plan.TableScan) scan).table()));
            Expr now = new Expr.Literal(Evaluator.compile(new Expr.Now()).value(bindings), SqlType.TIMESTAMPTZ);
            Plan plan = view.plan()
                    .mapExpressions(expr -> Exprs.transform(expr, node -> node instanceof Expr.Now ? now : node));
            result.add(OneShot.evaluate(Pushdown.apply(plan), inputs, Limits.NONE));
            return answer(result, view, types);
        } catch (SqlException failure) {
            return new Answer(List.of(), Set.of(failure.state().code()));
        }
    }

    private static Answer answer(Bag bag, ViewDef view, List<Type> types) {
        List<ValueType> forms = Lists.map(view.types(), ValueType::of);
        return Answer.of(Lists.map(
                bag.rows(),
                row -> Answer.row(
                        IntStream.range(0, row.size())
                                .mapToObj(i -> row.get(i).isNull()
                                        ? null
                                        : forms.get(i).format(row.get(i)))
                                .toList(),
                        types)));
    }
}
