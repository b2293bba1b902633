package io.freshet.dataflow;

import io.freshet.core.Check;
import io.freshet.core.KeyRange;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowReader;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.lower.Lowering;
import io.freshet.dataflow.lower.Sentries;
import io.freshet.dataflow.optimize.Hints;
import io.freshet.dataflow.optimize.Optimizer;
import io.freshet.dataflow.optimize.Program;
import io.freshet.dataflow.optimize.ScanSize;
import io.freshet.plan.OperatorProfile;
import io.freshet.plan.Plan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers one query, on one thread at a time. Its inputs are fed in any order and in any pieces. It keeps least if each is {@linkplain
 * #end ended} before the next begins, and the biggest comes last.
 */
public final class OneShot {
    private static final List<Long> ONE_VIEW = List.of(0L);

    private final Compiled compiled;
    private final RunningRange range;
    private final InputEnds ends;

    /** A plan that can be run any number of times, on any threads. */
    public static final class Compiled {
        private final Program program;
        private final Profiler profiler;
        private final Set<Node> growing;
        private final Map<Plan, Source> sources = new LinkedHashMap<>();

        private record Source(Node node, Layout layout) {}

        /**
         * Compiles a plan whose parameters and {@code now()} have been replaced by literals.
         *
         * @param followed the leaves that have the rows of a followed table
         */
        public Compiled(Plan plan, Set<Plan> followed) {
            this(plan, followed, _ -> ScanSize.UNKNOWN);
        }

        /** The same, with its joins ordered by the sizes of its leaves. */
        public Compiled(Plan plan, Set<Plan> followed, Function<Plan, ScanSize> sizes) {
            Graph graph = new Graph();
            this.program = Optimizer.optimize(
                    graph,
                    List.of(Lowering.alone(graph, plan)),
                    Sentries.ofQuery(graph, plan, followed),
                    1,
                    Hints.ofRows(Map.of()),
                    sizes,
                    Set.of());
            this.profiler = new Profiler(program, ONE_VIEW);
            this.growing = InputEnds.growing(program);
            for (Program.Step source : program.sources()) {
                int[] places = IntStream.range(0, source.live().length())
                        .map(column -> source.live().get(column) ? column : Layout.SKIP)
                        .toArray();
                sources.put(
                        ((Op.Source) source.node().op()).scan(),
                        new Source(source.node(), new Layout(source.node().width(), places)));
            }
        }

        /** The distinct scans whose rows it needs. */
        public List<Plan> leaves() {
            return List.copyOf(sources.keySet());
        }

        /** The number of operators. */
        public int size() {
            return program.steps().size();
        }

        private Source sourceOf(Plan leaf) {
            return Check.notNull(sources.get(leaf), "a scan of the query");
        }
    }

    /** @param keepsErrors lets the result's rows hold ERROR values, for a caller that may not need them all */
    public OneShot(Compiled compiled, Limits limits, boolean keepsErrors) {
        this.compiled = compiled;
        this.range =
                new RunningRange(compiled.program, compiled.profiler, ONE_VIEW, KeyRange.ALL, limits, compiled.growing);
        this.ends = new InputEnds(compiled.program, range.circuit());
        range.results().keepErrorsApart(keepsErrors);
    }

    /** The operators that would compute a plan, each after its inputs. */
    public static List<OperatorProfile> explain(Plan plan, Function<Plan, ScanSize> sizes) {
        return new Compiled(plan, Sentries.followedIn(Stream.of(plan)), sizes).profiler.operatorsOf(0);
    }

    /** Computes a plan from whole inputs. */
    public static RowBatch evaluate(Plan plan, Function<Plan, Iterable<RowBatch>> inputs, Limits limits) {
        Compiled compiled = new Compiled(plan, Sentries.followedIn(Stream.of(plan)));
        OneShot query = new OneShot(compiled, limits, false);
        for (Plan leaf : compiled.leaves()) {
            inputs.apply(leaf).forEach(rows -> query.feed(leaf, rows));
            query.end(leaf);
        }
        query.finish();
        RowBatch rows = query.take(Integer.MAX_VALUE);
        query.close();
        return rows == null ? RowBatch.EMPTY : rows;
    }

    /** Takes some rows of a scan, with all their columns and with positive counts. */
    public void feed(Plan leaf, RowBatch rows) {
        ends.begin();
        Compiled.Source source = compiled.sourceOf(leaf);
        range.feed(source.node, source.layout, rows);
        range.rest();
    }

    /** Says that a scan has no more rows. */
    public void end(Plan leaf) {
        ends.end(compiled.sourceOf(leaf).node);
    }

    /**
     * Computes what is left, once every input has been fed.
     *
     * @throws io.freshet.core.SqlException if the query fails or passes a limit
     */
    public void finish() {
        range.beginPass(false);
        RowBatch.Cursor errors = range.results().takeErrorApart().cursor();
        if (errors.next()) {
            throw new RowReader().wrap(errors).error(0).toException();
        }
    }

    /** About so many bytes of the result's rows with their counts, in no particular order, or null if there are no more. */
    public @Nullable RowBatch take(int bytes) {
        List<ViewDelta> output = range.takeOutput(bytes);
        return output.isEmpty() ? null : output.getFirst().rows();
    }

    /** The memory that it holds. */
    public long heldBytes() {
        return range.stateBytes();
    }

    /** Frees its files. Any thread may, at any time. */
    public void close() {
        range.close();
    }
}
