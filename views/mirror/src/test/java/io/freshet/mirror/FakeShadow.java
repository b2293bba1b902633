package io.freshet.mirror;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.mirror.Oracle.Kind;
import io.freshet.mirror.Oracle.Row;
import io.freshet.mirror.Oracle.Where;
import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.NodeStatus;
import io.freshet.store.ViewRef;
import io.freshet.store.publish.ForkStatus;
import io.freshet.store.publish.ForkStatus.Phase;
import io.freshet.store.publish.Publisher;
import io.freshet.store.publish.PublisherStatus;
import io.freshet.store.publish.RangeOutput;
import io.freshet.store.rows.RowDigest;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Prepares each big step of the oracle's bulky views in a fork, through a real publisher. Until the switch its drafts also have rows
 * and errors that no moment has. Each big step gets a new run, and the last goes on as an ordinary one until then.
 */
final class FakeShadow implements Node {
    private static final SqlError ERROR = new SqlError(SqlState.INTERNAL_ERROR, "of a row that never commits");
    private static final SqlError REAL_ERROR = new SqlError(SqlState.DIVISION_BY_ZERO, "division by zero");
    private static final int ROWS_PER_PIECE = 12;

    /** A view's rows, and how many errors of each kind it has. */
    private record State(Map<Row, Long> rows, long errors, long phantomErrors) {
        static final State EMPTY = new State(Map.of(), 0, 0);
    }

    private final Env env;
    private final StoreCluster cluster;
    private final List<ViewDef> views;
    private final Map<Long, State> states = new HashMap<>();
    private Publisher publisher;
    private Moment computed;

    /** The first position with the big step. */
    private long seal;

    /** The rows of the bulky views with lower ids are those after the big step. */
    private int taken;

    private boolean isReal;
    private boolean computing = true;
    private boolean restarts = true;
    private int switches;
    private int leap = 1;

    FakeShadow(Env env, StoreCluster cluster, List<ViewDef> views) {
        this.env = env;
        this.cluster = cluster;
        this.views = views;
        begin();
        env.every(Duration.ofMillis(10), this::work);
    }

    /** The first position after this one at which the bulky views change. */
    static long nextSeal(long position) {
        return (position / Kind.BULKY.period + 1) * Kind.BULKY.period;
    }

    @Override
    public NodeStatus status() {
        return new NodeStatus(true, false, 0, "");
    }

    ForkStatus fork() {
        return publisher.forkStatus();
    }

    PublisherStatus published() {
        return publisher.status();
    }

    long seal() {
        return seal;
    }

    int switches() {
        return switches;
    }

    boolean isReady() {
        return taken >= Kind.BULKY.rows && fork().phase() == Phase.FORKED && fork().mirrored() > 0;
    }

    void setComputing(boolean isComputing) {
        computing = isComputing;
    }

    /** How many moments it waits for, to take them in one step. */
    void setLeap(int moments) {
        leap = moments;
    }

    /** It starts no other run after this one. */
    void finishWithThisRun() {
        restarts = false;
    }

    void abort() {
        env.execute(() -> {
            if (!isReal) {
                publisher.dropFork();
            }
        });
    }

    private void begin() {
        computed = cluster.latest();
        seal = nextSeal(StoreCluster.position(computed));
        taken = 0;
        isReal = false;
        states.clear();
        publisher = new Publisher(
                env,
                cluster.sim.random().nextLong(),
                views.stream().map(ViewRef::of).toList(),
                1,
                () -> {});
        Map<Long, RowDigest> digests = new HashMap<>();
        for (ViewDef view : views) {
            RangeOutput.ViewChanges all = moveTo(view, computed);
            digests.put(view.id(), RowDigest.of(all.rows()).plus(RowDigest.of(all.errors())));
        }
        publisher.resume(digests);
        publisher.fork();
        publisher.offer(0, new RangeOutput(computed, List.of(), true));
    }

    private void work() {
        String reason = publisher.status().rebuildReason();
        if (reason != null && (reason.contains("differ") || reason.contains("removes"))) {
            throw new AssertionError("a shadow's rows are right, but " + reason);
        }
        boolean isOver = reason != null
                || (fork().phase() == Phase.ENDED && env.random().nextInt(50) == 0)
                || (isReal && StoreCluster.position(computed) > seal + Kind.BULKY.period / 4);
        if (isOver && restarts) {
            publisher.close();
            begin();
        }
        while (computing && publisher.hasRoom() && step()) {}
    }

    private boolean step() {
        long limit = publisher.leapLimit(computed.seq());
        Moment next = cluster.after(computed);
        for (int moments = 1; next != null && moments < leap && !isReal; moments++) {
            Moment further = cluster.after(next);
            if (StoreCluster.position(next) >= seal || (further != null && further.seq() > limit)) {
                break;
            }
            next = further;
        }
        if (next == null) {
            return false;
        }
        if (fork().phase() == Phase.FORKED && computed.seq() >= fork().forkedAt()) {
            taken += ROWS_PER_PIECE;
        }
        if (!isReal && StoreCluster.position(next) >= seal) {
            isReal = true;
            switches++;
            publisher.switchAt(next.seq());
        }
        for (ViewDef view : views) {
            publisher.offer(0, new RangeOutput(next, List.of(moveTo(view, next)), false));
        }
        publisher.offer(0, new RangeOutput(next, List.of(), true));
        computed = next;
        if (taken >= Kind.BULKY.rows) {
            publisher.settleFork();
        }
        return true;
    }

    private State stateAt(ViewDef view, long position) {
        Map<Row, Long> rows = new LinkedHashMap<>(Oracle.contents(view, position, Where.ALL));
        long errors = Oracle.fails(view, position) ? 1 : 0;
        if (isReal || taken == 0) {
            return new State(rows, errors, 0);
        }
        if (view.sql().equals(Kind.BULKY.name())) {
            rows.keySet().removeIf(row -> row.id() < taken);
            Oracle.contents(view, seal, Where.ALL).forEach((row, copies) -> {
                if (row.id() < taken) {
                    rows.put(row, copies);
                }
            });
        }
        rows.put(new Row(position % Oracle.KEYS, -1, position), 1L);
        return new State(rows, errors, 1);
    }

    private RangeOutput.ViewChanges moveTo(ViewDef view, Moment moment) {
        State before = states.getOrDefault(view.id(), State.EMPTY);
        State after = stateAt(view, StoreCluster.position(moment));
        states.put(view.id(), after);
        Map<Row, Long> delta = new LinkedHashMap<>(after.rows);
        before.rows.forEach((row, copies) -> Oracle.add(delta, row, -copies));
        RowBatch.Builder rows = RowBatch.builder();
        delta.forEach((row, diff) -> rows.add(diff, Oracle.encode(view, row)));
        RowBatch.Builder errors = RowBatch.builder();
        if (after.errors != before.errors) {
            errors.add(after.errors - before.errors, new RowBuilder().addError(REAL_ERROR));
        }
        if (after.phantomErrors != before.phantomErrors) {
            errors.add(after.phantomErrors - before.phantomErrors, new RowBuilder().addError(ERROR));
        }
        return new RangeOutput.ViewChanges(view.id(), rows.build(), errors.build());
    }
}
