package io.freshet.dataflow;

import io.freshet.core.Check;
import io.freshet.core.Hashing;
import io.freshet.core.KeyRange;
import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.graph.AppendOnly;
import io.freshet.dataflow.graph.Band;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.JoinKey;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.operator.ClockOperator;
import io.freshet.dataflow.operator.Columns;
import io.freshet.dataflow.operator.ConsolidateOperator;
import io.freshet.dataflow.operator.ConstantOperator;
import io.freshet.dataflow.operator.DeferringOperator;
import io.freshet.dataflow.operator.ExchangeOperator;
import io.freshet.dataflow.operator.ExpandOperator;
import io.freshet.dataflow.operator.FilterOperator;
import io.freshet.dataflow.operator.FirstFewOperator;
import io.freshet.dataflow.operator.IndexOperator;
import io.freshet.dataflow.operator.JoinOperator;
import io.freshet.dataflow.operator.LookupOperator;
import io.freshet.dataflow.operator.Operator;
import io.freshet.dataflow.operator.OutputOperator;
import io.freshet.dataflow.operator.ProjectOperator;
import io.freshet.dataflow.operator.Relay;
import io.freshet.dataflow.operator.RisingBound;
import io.freshet.dataflow.operator.SentryOperator;
import io.freshet.dataflow.operator.Surge;
import io.freshet.dataflow.operator.ThresholdOperator;
import io.freshet.dataflow.operator.TopKOperator;
import io.freshet.dataflow.operator.Workspace;
import io.freshet.dataflow.operator.aggregate.AggregateOperator;
import io.freshet.dataflow.operator.aggregate.GroupJoinOperator;
import io.freshet.dataflow.operator.band.BandJoinOperator;
import io.freshet.dataflow.operator.recursion.FixpointOperator;
import io.freshet.dataflow.operator.window.WindowOperator;
import io.freshet.dataflow.optimize.Program;
import io.freshet.dataflow.state.StateStore;
import io.freshet.plan.JoinKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** One range's operators, wired as a program says and sorted into stages. */
final class Circuit {
    /** @param operators those whose input is whole in this stage, inputs first */
    record Stage(List<DeferringOperator> operators, Outbox outbox) {}

    /** The hash of the empty key. Its range holds whatever must be in a single range. */
    private static final long NO_KEY = Hashing.hash(new byte[0]);

    private record Part(Operator operator, StateStore store) {}

    private final KeyRange here;
    private final Set<Node> growing;
    private final Set<Node> appendOnly;
    private final List<Part> parts = new ArrayList<>();
    private final Workspace workspace;
    private final List<Stage> stages;
    private final List<ExchangeOperator> exchanges = new ArrayList<>();
    private final List<ThresholdOperator> thresholds = new ArrayList<>();
    private final Map<Node, Operator> operators = new HashMap<>();

    private final Map<Integer, Operator> feedbacks = new HashMap<>();
    private final ClockOperator clock;

    Circuit(Program program, KeyRange here, Workspace workspace, Evictions evictions, Set<Node> growing) {
        this.here = here;
        this.growing = growing;
        this.appendOnly = AppendOnly.among(
                program.steps().stream().map(Program.Step::node).toList());
        this.workspace = workspace;
        this.clock = new ClockOperator(workspace.store());
        this.stages = Stream.generate(() -> new Stage(new ArrayList<>(), new Outbox(here.count())))
                .limit(program.stages())
                .toList();
        for (Program.Step step : program.steps()) {
            StateStore own = workspace.store().part();
            Runnable watch = evictions.nextCheckpoint(step.node().op());
            Operator operator = create(step, new Workspace(own, workspace.results(), () -> {
                watch.run();
                workspace.checkpoint().run();
            }));
            evictions.add(operator);
            parts.add(new Part(operator, own));
            operators.put(step.node(), operator);
            if (operator instanceof DeferringOperator holding) {
                stages.get(step.stage()).operators.add(holding);
            }
            connect(step.node(), operator);
        }
    }

    List<Stage> stages() {
        return stages;
    }

    Usage usage(long[] nanos) {
        return new Usage(
                parts.stream().mapToLong(part -> part.store.bytes()).toArray(),
                parts.stream().mapToLong(part -> part.operator.emitted()).toArray(),
                nanos);
    }

    /** Frees the state of the operators that have been stopped, while none is at work. */
    void discardStopped() {
        for (Part part : parts) {
            if (part.operator.isStopped()) {
                part.store.discard();
            }
        }
    }

    /** Stops an operator that has done all its work, and frees its state. */
    void discard(Operator operator) {
        operator.stop();
        parts.stream().filter(part -> part.operator.equals(operator)).forEach(part -> part.store.discard());
    }

    /** Gives a source rows that are laid out like this. */
    void feed(Node source, Layout layout, RowBatch rows) {
        Operator operator = operatorOf(source);
        layout.decode(rows, chunk -> {
            workspace.checkpoint().run();
            operator.accept(chunk);
        });
    }

    Inbox open(List<byte[]> messages) {
        return new Inbox(messages, exchanges.size());
    }

    void deliver(Inbox inbox) {
        inbox.deliver((exchange, data, starts, diffs, size) -> {
            workspace.checkpoint().run();
            exchanges.get(exchange).receive(data, starts, diffs, size);
        });
    }

    List<Surge> surges(long fromMicros, long toMicros, long leastRows) {
        return thresholds.stream()
                .filter(threshold -> !threshold.isStopped())
                .flatMap(threshold -> threshold.surges(fromMicros, toMicros, leastRows).stream())
                .sorted(Comparator.comparingLong(Surge::atMicros))
                .toList();
    }

    void setTime(long microsSince1970) {
        thresholds.forEach(threshold -> threshold.setTime(microsSince1970));
        if (here.contains(NO_KEY)) {
            clock.set(microsSince1970);
        }
    }

    private void connect(Node node, Operator operator) {
        switch (operator) {
            case JoinOperator _ -> {} // It listens to its indexes.
            case BandJoinOperator join -> {
                operatorOf(node.input()).addReader(join.input(0));
                operatorOf(node.inputs().getLast()).addReader(join.input(1));
            }
            case GroupJoinOperator join -> {
                operatorOf(node.input()).addReader(join.input(0));
                operatorOf(node.inputs().getLast()).addReader(join.input(1));
            }
            case ThresholdOperator threshold -> {
                thresholds.add(threshold);
                operatorOf(node.input()).addReader(threshold);
                operatorOf(node.inputs().getLast()).addReader(threshold.boundInput());
            }
            default -> node.inputs().forEach(input -> operatorOf(input).addReader(operator));
        }
        if (node.op() instanceof Op.Fixpoint fixpoint) {
            operator.addReader(feedback(fixpoint.loop()));
            Graph.reachable(List.of(node.inputs().getLast())).stream()
                    .map(this::operatorOf)
                    .filter(ConsolidateOperator.class::isInstance)
                    .map(DeferringOperator.class::cast)
                    .forEach(((FixpointOperator) operator)::flushEachRound);
        }
    }

    private Operator feedback(int loop) {
        return feedbacks.computeIfAbsent(loop, _ -> new Relay());
    }

    private Operator create(Program.Step step, Workspace workspace) {
        Node node = step.node();
        Columns columns = new Columns(step.read(), step.live(), node.width());
        return switch (node.op()) {
            case Op.Source _, Op.Union _ -> new Relay();
            case Op.Constant constant ->
                here.contains(NO_KEY) ? new ConstantOperator(constant, workspace.store()) : new Relay();
            case Op.Filter filter -> new FilterOperator(filter, columns, workspace);
            case Op.Project project -> new ProjectOperator(project, columns);
            case Op.Lookup lookup -> new LookupOperator(lookup, columns, workspace);
            case Op.Index index -> new IndexOperator(index, node.input().isUniqueOn(index.keys()), columns, workspace);
            case Op.Expand expand -> new ExpandOperator(expand, columns, workspace);
            case Op.Join(JoinKind _, List<JoinKey> keys, Band band)
            when band != null -> new BandJoinOperator(node, keys, band, columns, workspace);
            case Op.Join join ->
                new JoinOperator(
                        join.kind(),
                        (IndexOperator) operatorOf(node.input()),
                        (IndexOperator) operatorOf(node.inputs().getLast()),
                        node.input().width(),
                        columns,
                        workspace);
            case Op.Aggregate aggregate ->
                new AggregateOperator(
                        aggregate, node.input().types(), growing.contains(node.input()), columns, workspace);
            case Op.GroupJoin join -> new GroupJoinOperator(node, join, columns, workspace);
            case Op.TopK top
            when FirstFewOperator.suits(top) ->
                new FirstFewOperator(
                        top,
                        node.input().types(),
                        growing.contains(node.input()) || appendOnly.contains(node.input()),
                        columns,
                        workspace);
            case Op.TopK top -> new TopKOperator(top, node.input().types(), columns, workspace);
            case Op.Window window ->
                new WindowOperator(window, node.input().types(), growing.contains(node.input()), columns, workspace);
            case Op.Threshold threshold ->
                new ThresholdOperator(
                        threshold, node.types().get(threshold.column()), RisingBound.of(node), columns, workspace);
            case Op.Clock _ -> clock;
            case Op.Fixpoint fixpoint -> FixpointOperator.of(fixpoint, columns, workspace);
            case Op.Feedback feedback -> feedback(feedback.loop());
            case Op.Boundary boundary ->
                boundary.consolidates() ? new ConsolidateOperator(columns, workspace) : new Relay();
            case Op.Exchange exchange -> exchange(step, exchange, false, columns);
            case Op.Broadcast _ -> exchange(step, new Op.Exchange(List.of()), true, columns);
            case Op.Sentry sentry -> new SentryOperator(sentry, workspace);
            case Op.Output output ->
                new OutputOperator(output, NetChanges.reach(output, node.input()), columns, workspace);
        };
    }

    private Operator exchange(Program.Step step, Op.Exchange by, boolean broadcast, Columns columns) {
        Outbox outbox = stages.get(step.stage() - 1).outbox;
        int number = exchanges.size();
        ExchangeOperator exchange = new ExchangeOperator(
                by,
                broadcast,
                columns,
                here,
                (rows, diffs, targets, size) -> outbox.add(number, rows, diffs, targets, size));
        exchanges.add(exchange);
        return exchange;
    }

    Operator operatorOf(Node node) {
        return Check.notNull(operators.get(node), "a node's operator");
    }
}
