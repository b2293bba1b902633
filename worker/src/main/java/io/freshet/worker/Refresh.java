package io.freshet.worker;

import io.freshet.controller.load.RangeLoad;
import io.freshet.controller.load.ViewShares;
import io.freshet.controller.placement.RangeReport;
import io.freshet.controller.placement.RangeReport.Phase;
import io.freshet.controller.placement.Run;
import io.freshet.controller.protocol.Work;
import io.freshet.core.Frontier;
import io.freshet.core.KeyRange;
import io.freshet.core.Moment;
import io.freshet.core.row.Allowance;
import io.freshet.dataflow.Dataflow;
import io.freshet.dataflow.Limits;
import io.freshet.dataflow.RangeDataflow;
import io.freshet.dataflow.state.DamagedState;
import io.freshet.dataflow.state.Overflow;
import io.freshet.plan.ViewDef;
import io.freshet.runtime.Env;
import io.freshet.runtime.admin.Readings;
import io.freshet.runtime.disk.DiskException;
import io.freshet.store.publish.RangeOutput;
import io.freshet.store.rows.RowDigest;
import io.freshet.worker.exchange.Exchange;
import io.micrometer.core.instrument.Counter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The refresh cycle of one key range. For each step it takes input from the gate, runs passes of the dataflow in
 * lockstep with the other ranges, and hands the output to range 0. It never waits for the stores: the next step is
 * read and computed while the last is applied.
 */
final class Refresh implements Gate.Listener, Exchange.Listener {
    private static final int PIECE_BYTES = 1 << 20;

    /** How many actions are taken before the loop's links get a turn. */
    private static final int ACTIONS_PER_TURN = 4;

    /** The two ways in which a range stops by itself. */
    interface Ending {
        /** It lost something that another run can do without. */
        void failed(String reason);

        /** Its dataflow can't go on, so another run of the same views is likely to stop too. */
        void broken(Throwable cause);

        /** Called often during a long computation, in which the loop hears nothing. It throws to end that. */
        void checkpoint(long stateBytes);

        /** How much of its worker's memory the range's state may take before it spills. */
        long roomBytes();
    }

    private enum State {
        /** Waiting for the gate. */
        READING,
        /** Waiting for the other ranges' rows. */
        EXCHANGING,
        /** This range has no more input for the step, but another has. */
        HELPING,
        /** Handing over the step's output. */
        DELIVERING,
        /** Standing still for a checkpoint. */
        SAVING,
        CLOSED
    }

    private final Env env;
    private final Run run;
    private final RangeDataflow dataflow;
    private final Ending ending;
    private final Overflow overflow;
    private final Gate gate;
    private final Exchange exchange;
    private final @Nullable Lead lead;
    private final StepTimes times;
    private final LoadMeter meter;
    private final OperatorMeter operators;
    private final boolean reportsShares;
    private final Counter leasedSteps;
    private final RangeCheckpoints checkpoints;
    private final CheckpointPace pace;
    private final DroppedViews dropped;
    /** The versions after which the state is to be saved. */
    private final LongSet saveAt = new LongOpenHashSet();

    private @Nullable Map<Long, RowDigest> digestsToSave;
    private State state = State.READING;
    private Moment step;
    private boolean idle;
    private boolean leased;
    private boolean moreInput;
    private boolean turnScheduled;
    private long computed;

    Refresh(
            Env env,
            Run run,
            KeyRange range,
            List<ViewDef> views,
            Dataflow group,
            RangeCheckpoints checkpoints,
            Ending ending) {
        this.env = env;
        this.run = run;
        this.ending = ending;
        this.step = run.start();
        this.times = new StepTimes(env);
        this.leasedSteps = Counter.builder(Readings.LEASED_STEPS)
                .description("Steps that key ranges computed while their run held its leases")
                .register(env.metrics());
        this.overflow = RangeLimits.overflowOf(env, ending);
        Limits limits = RangeLimits.of(env, ending, overflow);
        this.dataflow = group.open(range.index(), limits);
        checkpoints.load(dataflow, ending::checkpoint);
        this.checkpoints = checkpoints;
        this.dropped = new DroppedViews(run.views(), checkpoints.definitions());
        this.pace = new CheckpointPace(env, run);
        this.meter = new LoadMeter(env, group.newKeySampler(), limits.stateBytes());
        this.operators = new OperatorMeter(env, group, dataflow, views);
        this.reportsShares = range.index() < ViewShares.REPORTING_RANGES;
        this.gate = new Gate(env, group.inputs(), range, run, this);
        this.exchange = new Exchange(env, run, range, group, this);
        this.lead = range.index() == 0 ? new Lead(env, run, views, exchange.branches(), this::onProgress) : null;
        if (lead != null) {
            checkpoints.digests().ifPresent(lead::resume);
        }
        onProgress();
    }

    /** The seq of the last moment computed. */
    long computed() {
        return computed;
    }

    RangeReport report() {
        String waitingFor = gate.waitingFor();
        String peer = state == State.EXCHANGING || !exchange.isConnected() ? exchange.overduePeer() : null;
        if (lead == null) {
            return new RangeReport(run.id(), phase(), false, waitingFor, peer, List.of());
        }
        leased = lead.holdsLeases();
        pace.review();
        return new RangeReport(run.id(), lead.phase(), leased, lead.waitingFor(waitingFor), peer, lead.dropped());
    }

    /** Only range 0 knows whether the run has caught up. */
    private Phase phase() {
        if (lead != null) {
            return lead.phase();
        }
        return computed == 0 ? Phase.FILLING : Phase.READY;
    }

    /** What the range has cost since the last call. */
    RangeLoad measure() {
        operators.read();
        RangeLoad load = meter.read(
                dataflow.neededBytes(),
                times,
                phase() == Phase.READY,
                reportsShares ? operators.shares(run.views()) : ViewShares.NONE);
        if (lead != null) {
            lead.observeSteps(Duration.of(load.stepMicros(), ChronoUnit.MICROS));
        }
        return load;
    }

    OperatorMeter operators() {
        return operators;
    }

    @Nullable
    String rebuildReason() {
        return lead == null ? null : lead.rebuildReason();
    }

    boolean isTooBig() {
        return lead != null && lead.isTooBig();
    }

    void setStanding(Work.Standing standing) {
        if (dropped.addAll(standing.dropped())) {
            // They are evicted before the next pass, so nothing that lacks their tables' changes is published.
            dataflow.evict(dropped.all());
            gate.keepOnly(dropped.stillRead());
        }
        if (lead != null) {
            lead.setStanding(standing);
        }
    }

    void close() {
        state = State.CLOSED;
        env.offload(dataflow::close, () -> {});
        gate.close();
        exchange.close();
        if (lead != null) {
            lead.close();
        }
    }

    @Override
    public void onInput() {
        onProgress();
    }

    @Override
    public void onNotKept(String source) {
        ending.failed("it fell behind the kept log of " + source);
    }

    @Override
    public void onSteps(List<Moment> moments, boolean nowLeased, boolean saves) {
        leased = nowLeased;
        if (saves) {
            saveAt.add(moments.getLast().seq());
        }
        moments.forEach(gate::add);
        onProgress();
    }

    @Override
    public void onOutput(int branch, RangeOutput piece) {
        if (lead != null) {
            lead.deliver(branch, piece);
            onProgress();
        }
    }

    @Override
    public void onFailed(String reason) {
        ending.failed(reason);
    }

    @Override
    public void onProgress() {
        if (!turnScheduled) {
            turnScheduled = true;
            env.schedule(Duration.ZERO, this::turn);
        }
    }

    private void turn() {
        turnScheduled = false;
        if (state == State.CLOSED || !exchange.isConnected()) {
            return;
        }
        try {
            int actions = 0;
            while (Allowance.within(this::act)) {
                if (++actions == ACTIONS_PER_TURN) {
                    onProgress();
                    break;
                }
            }
        } catch (RuntimeException | StackOverflowError e) {
            // The range's state is only a cache, and the worker's other runs have nothing to do with it.
            if (overflow.isDiskFull() || e instanceof DiskException || e instanceof DamagedState) {
                checkpoints.discardAll();
                ending.failed("its worker's disk is full or failing");
            } else {
                ending.broken(e);
            }
            return;
        }
        releaseSteps();
    }

    private void releaseSteps() {
        if (lead != null) {
            List<Moment> released = lead.release();
            if (!released.isEmpty()) {
                boolean saves =
                        lead.phase() != Phase.FILLING && pace.begin(lead.phase() == Phase.READY && lead.holdsLeases());
                if (saves) {
                    lead.whenComputed(released.getLast(), digests -> {
                        digestsToSave = digests;
                        onProgress();
                    });
                }
                exchange.releaseSteps(released, leased, saves);
            }
        }
    }

    /** Does the next thing that can be done, and returns false if there is none. */
    private boolean act() {
        return switch (state) {
            case READING -> read();
            case EXCHANGING -> nextStage();
            case HELPING -> afterStage(dataflow.beginPass(false));
            case DELIVERING -> deliver();
            case SAVING -> save();
            case CLOSED -> false;
        };
    }

    private boolean read() {
        Gate.Portion portion = gate.poll();
        if (portion == null) {
            boolean worked = dataflow.tidy();
            if (!worked && computed > 0) {
                pace.tidied();
            }
            return worked;
        }
        step = portion.moment();
        idle = portion.idle();
        times.mark();
        if (idle) {
            dataflow.rest();
            state = State.DELIVERING;
            return true;
        }
        if (step.frontier().has(Frontier.TIME)) {
            dataflow.setTime(step.frontier().position(Frontier.TIME));
        }
        for (Gate.Chunk chunk : portion.chunks()) {
            meter.fed(chunk.input(), chunk.rows(), computed == 0);

            pace.fed(chunk.rows().size());
            dataflow.feed(chunk.input(), chunk.rows());
        }
        if (lead != null) {
            lead.onInputTaken();
        }
        moreInput = portion.more();
        return afterStage(dataflow.beginPass(moreInput));
    }

    private boolean nextStage() {
        List<byte[]> received = exchange.receiveStage();
        if (received == null) {
            return false;
        }
        times.exchanged();
        return afterStage(dataflow.nextStage(received));
    }

    private boolean afterStage(List<byte[]> outgoing) {
        times.computed();
        if (!outgoing.isEmpty()) {
            exchange.sendStage(outgoing);
            state = State.EXCHANGING;
        } else if (dataflow.stepComplete()) {
            state = State.DELIVERING;
        } else {
            state = moreInput ? State.READING : State.HELPING;
        }
        return true;
    }

    private boolean deliver() {
        if (!exchange.canSendOutput()) {
            return false;
        }
        List<RangeOutput.ViewChanges> changes = !dataflow.hasOutput()
                ? List.of()
                : dataflow.takeOutput(PIECE_BYTES).stream()
                        .map(delta -> new RangeOutput.ViewChanges(delta.viewId(), delta.rows(), delta.errors()))
                        .toList();
        RangeOutput piece = new RangeOutput(step, changes, !dataflow.hasOutput(), dataflow.evicted());
        exchange.sendOutput(piece);
        if (piece.last()) {
            times.delivered();
            times.endStep(computed > 0 && !idle);
            leasedSteps.increment(leased && !idle ? 1 : 0);
            computed = step.seq();
            state = saveAt.contains(computed) ? State.SAVING : State.READING;
        }
        return true;
    }

    /** Range 0 first waits for the other ranges' output, which the digests have to include. */
    private boolean save() {
        Map<Long, RowDigest> digests = lead == null ? Map.of() : digestsToSave;
        if (digests != null && saveAt.remove(computed)) {
            digestsToSave = null;
            pace.paused();
            checkpoints.save(dataflow, step, digests, () -> {
                pace.wentOn();
                state = state == State.CLOSED ? state : State.READING;
                onProgress();
            });
        }
        return false;
    }
}
