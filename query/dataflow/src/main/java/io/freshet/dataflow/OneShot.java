package io.freshet.dataflow;

import io.freshet.core.Check;
import io.freshet.core.KeyRange;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowReader;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.lower.Lowering;
import io.freshet.dataflow.lower.Sentries;
import io.freshet.dataflow.optimize.Hints;
import io.freshet.dataflow.optimize.Optimizer;
import io.freshet.dataflow.optimize.Program;
import io.freshet.plan.OperatorProfile;
import io.freshet.plan.Plan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Answers one query, on whichever thread calls it. Its inputs are fed in any order and in any pieces. */
public final class OneShot {
    private final RunningRange range;
    private final Map<Plan, Program.Step> sources = new LinkedHashMap<>();

    /**
     * Compiles a plan whose parameters and {@code now()} have been replaced by literals.
     *
     * @param followed the leaves that have the rows of a followed table
     */
    public OneShot(Plan plan, Set<Plan> followed, Limits limits) {
        Program program = compile(plan, followed);
        range = new RunningRange(program, List.of(0L), KeyRange.ALL, limits);
        program.sources()
                .forEach(source -> sources.put(((Op.Source) source.node().op()).scan(), source));
    }

    /** The operators that would compute a plan, each after its inputs. */
    public static List<OperatorProfile> explain(Plan plan) {
        return new Profiler(compile(plan, Sentries.followedIn(Stream.of(plan))), List.of(0L)).operatorsOf(0);
    }

    private static Program compile(Plan plan, Set<Plan> followed) {
        Graph graph = new Graph();
        return Optimizer.optimize(
                graph,
                List.of(Lowering.alone(graph, plan)),
                Sentries.ofQuery(graph, plan, followed),
                1,
                Hints.ofRows(Map.of()),
                Set.of());
    }

    /** Lets the result's rows hold ERROR values, for a caller that may not need them all. Call it before any input is fed. */
    public void keepErrorsInRows() {
        range.keepErrorsInRows();
    }

    /** The distinct scans whose rows it needs. */
    public List<Plan> leaves() {
        return List.copyOf(sources.keySet());
    }

    /** Takes some rows of a scan, with all their columns. */
    public void feed(Plan leaf, RowBatch rows) {
        Program.Step source = Check.notNull(sources.get(leaf), "a scan of the query");
        int[] places = IntStream.range(0, source.live().length())
                .map(column -> source.live().get(column) ? column : Layout.SKIP)
                .toArray();
        range.feed(source.node(), new Layout(source.node().width(), places), rows);
    }

    /** Computes a plan from whole inputs. */
    public static RowBatch evaluate(Plan plan, Function<Plan, Iterable<RowBatch>> inputs, Limits limits) {
        OneShot query = new OneShot(plan, Sentries.followedIn(Stream.of(plan)), limits);
        query.leaves().forEach(leaf -> inputs.apply(leaf).forEach(rows -> query.feed(leaf, rows)));
        return query.finish();
    }

    /**
     * The rows with their counts, in no particular order.
     *
     * @throws io.freshet.core.SqlException if the query fails or passes a limit
     */
    public RowBatch finish() {
        range.beginPass(false);
        List<ViewDelta> output = range.takeOutput(Integer.MAX_VALUE);
        if (output.isEmpty()) {
            return RowBatch.EMPTY;
        }
        RowBatch.Cursor errors = output.getFirst().errors().cursor();
        if (errors.next()) {
            throw new RowReader().wrap(errors).error(0).toException();
        }
        return output.getFirst().rows();
    }
}
