package io.freshet.dataflow;

import io.freshet.core.Check;
import io.freshet.core.KeyRange;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.Effort;
import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.batch.UpdateCollapser;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.operator.Results;
import io.freshet.dataflow.operator.Surge;
import io.freshet.dataflow.operator.Timesheet;
import io.freshet.dataflow.operator.Workspace;
import io.freshet.dataflow.optimize.Program;
import io.freshet.dataflow.state.StateStore;
import io.freshet.dataflow.state.Tape;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * Runs passes. A stage is flushed only while no range has reported unfinished work in this pass, so that operators
 * that aren't linear see whole inputs, and a fill of many passes gives each of their rows once.
 */
final class RunningRange implements RangeDataflow {
    private final Program program;
    private final List<Long> viewIds;
    private final Limits limits;
    private final StateStore store;
    private final Results results;
    private final Circuit circuit;
    private final Outbox[] outboxes;
    private final Timesheet timesheet;
    private final Evictions evictions;

    /** How many of the evicted views the other ranges have been told of. */
    private int announced;

    /** The stage that runs next, which is 0 between passes. */
    private int nextStage;

    private boolean unfinished;

    /** Whether this pass's messages may be taken in a later one, of which they must say nothing. */
    private boolean isFree;

    RunningRange(Program program, List<Long> viewIds, KeyRange here, Limits limits) {
        this(program, new Profiler(program, viewIds), viewIds, here, limits, Set.of());
    }

    /** @param growing the nodes that are known never to take a row back */
    RunningRange(
            Program program, Profiler profiler, List<Long> viewIds, KeyRange here, Limits limits, Set<Node> growing) {
        this.program = program;
        this.viewIds = viewIds;
        this.limits = limits;
        this.store = limits.overflow() == null ? StateStore.inMemory() : StateStore.spillingTo(limits.overflow());
        this.results = new Results(store, limits.rowBytes());
        this.timesheet = new Timesheet(program.steps().size(), limits.clocks());
        this.evictions = new Evictions(profiler, viewIds.size(), here.count(), limits.joinRows(), timesheet);
        this.circuit = new Circuit(program, here, new Workspace(store, results, this::checkpoint), evictions, growing);
        this.outboxes = circuit.stages().stream().map(Circuit.Stage::outbox).toArray(Outbox[]::new);
        store.keep(evictions::transfer);
    }

    @Override
    public void feed(int input, RowBatch changes) {
        Program.Step source = program.sources().get(input);
        Layout layout = new Layout(source.node().width(), source.live().stream().toArray());
        feed(source.node(), layout, UpdateCollapser.collapse(changes));
    }

    Circuit circuit() {
        return circuit;
    }

    Results results() {
        return results;
    }

    void feed(Node source, Layout layout, RowBatch changes) {
        Check.that(nextStage == 0, "fed in the middle of a pass");
        Check.that(!results.isPartlyTaken(), "fed while some output was left");
        evictions.fed(changes.size());
        watched(() -> circuit.feed(source, layout, changes));
    }

    @Override
    public void setTime(long microsSince1970) {
        Check.that(nextStage == 0, "the time was set in the middle of a pass");
        circuit.setTime(microsSince1970);
    }

    @Override
    public List<byte[]> beginPass(boolean moreInput) {
        isFree = false;
        return begin(moreInput);
    }

    @Override
    public List<byte[]> beginFreePass() {
        isFree = true;
        return begin(true);
    }

    private List<byte[]> begin(boolean moreInput) {
        Check.that(nextStage == 0, "a pass began in the middle of another");
        Check.that(!results.isPartlyTaken(), "a pass began while some output was left");
        if (moreInput) {
            store.expectBurst();
        }
        betweenPasses();
        unfinished = moreInput;
        return finishStage();
    }

    @Override
    public List<byte[]> nextStage(List<byte[]> received) {
        Check.that(nextStage > 0, "no pass is running");
        Inbox inbox = circuit.open(received);
        unfinished |= inbox.isUnfinished();
        evictions.evict(inbox.evicted());
        watched(() -> circuit.deliver(inbox));
        return finishStage();
    }

    @Override
    public boolean stepComplete() {
        return nextStage == 0 && !unfinished;
    }

    @Override
    public boolean hasOutput() {
        return !results.isEmpty();
    }

    @Override
    public boolean isOutputWithin(long bytes) {
        return results.isWithin(bytes);
    }

    @Override
    public List<ViewDelta> takeOutput(int maxBytes) {
        Check.that(nextStage == 0, "output was taken in the middle of a pass");
        List<ViewDelta> deltas = new ArrayList<>();
        List<Long> evicted = evicted();
        results.take(maxBytes)
                .forEach((view, changes) -> deltas.add(new ViewDelta(
                        viewIds.get(view),
                        changes.rows().build(),
                        changes.errors().build())));
        deltas.removeIf(delta -> evicted.contains(delta.viewId()));
        return deltas;
    }

    @Override
    public void evict(List<Long> views) {
        BitSet places = new BitSet();
        views.stream().mapToInt(viewIds::indexOf).filter(place -> place >= 0).forEach(places::set);
        evictions.evict(places);
    }

    @Override
    public List<Surge> surges(long nowMicros, long horizonMicros, long leastRows) {
        return circuit.surges(nowMicros, nowMicros + horizonMicros, leastRows);
    }

    @Override
    public void setPatience(Patience patience) {
        evictions.setPatience(patience);
    }

    @Override
    public List<Long> evicted() {
        return evictions.evicted().isEmpty()
                ? List.of()
                : evictions.evicted().stream().mapToObj(viewIds::get).toList();
    }

    @Override
    public long stateBytes() {
        long bytes = store.bytes();
        for (Outbox outbox : outboxes) {
            bytes += outbox.bytes();
        }
        return bytes;
    }

    @Override
    public long neededBytes() {
        return stateBytes() - store.cachedBytes();
    }

    @Override
    public long diskBytes() {
        return store.diskBytes();
    }

    @Override
    public void rest() {
        betweenPasses();
        limits.checkpoint().accept(stateBytes());
    }

    @Override
    public boolean tidy() {
        boolean worked = store.tidy();
        if (worked) {
            limits.checkpoint().accept(stateBytes());
        }
        return worked;
    }

    @Override
    public boolean isUntidy() {
        return store.isUntidy();
    }

    @Override
    public Usage usage() {
        return circuit.usage(timesheet.totals());
    }

    @Override
    public void save(Tape.Sink sink) {
        Check.that(stepComplete(), "a range was saved in the middle of a step");
        circuit.discardStopped();
        results.tallyAll();
        store.save(sink);
    }

    @Override
    public void load(Tape.Source source) {
        store.load(source);
    }

    @Override
    public void close() {
        store.close();
    }

    private void betweenPasses() {
        if (!evictions.evicted().isEmpty()) {
            circuit.discardStopped();
        }
        store.relieveBetweenPasses();
    }

    private List<byte[]> finishStage() {
        Circuit.Stage stage = circuit.stages().get(nextStage);
        if (!unfinished) {
            watched(() -> stage.operators().forEach(operator -> operator.unlessStopped(operator::flush)));
        }
        evictions.checkTimes();
        nextStage = (nextStage + 1) % circuit.stages().size();
        if (nextStage == 0) {
            if (!unfinished) {
                evictions.stepEnded();
                store.stepEnded();
            }
            return List.of();
        }
        byte[][] messages = stage.outbox().take();
        unfinished |= stage.outbox().bytes() > 0;
        // The news goes with the rows, so that no operator is flushed on what a stopped one left half sent.
        BitSet news = evictions.evicted().cardinality() > announced ? evictions.evicted() : new BitSet();
        announced = evictions.evicted().cardinality();
        Inbox.addNews(messages, unfinished && !isFree, news);
        return Arrays.asList(messages);
    }

    /** A costly function makes no chunks meanwhile, so it is watched from within. A one-off query's caller does that itself. */
    private void watched(Runnable work) {
        if (limits.clocks().equals(Timesheet.Clocks.STOPPED)) {
            work.run();
            return;
        }
        Effort.watched(this::duringFunction, () -> {
            work.run();
            return true;
        });
    }

    private void duringFunction() {
        if (evictions.checkTimes()) {
            limits.checkpoint().accept(stateBytes());
            evictions.unwindIfStopped();
        }
    }

    private void checkpoint() {
        int interrupted = timesheet.switchTo(Timesheet.NOBODY);
        store.relieve();
        timesheet.switchTo(interrupted);
        long bytes = stateBytes();
        limits.checkpoint().accept(bytes);
        Allowance.renew();
        if (bytes > limits.stateBytes()) {
            throw Limits.outOfMemory(limits.stateBytes());
        }
    }
}
