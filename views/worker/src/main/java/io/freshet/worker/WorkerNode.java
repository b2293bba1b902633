package io.freshet.worker;

import io.freshet.consensus.client.LeaderLink;
import io.freshet.controller.load.RangeLoad;
import io.freshet.controller.placement.WorkerId;
import io.freshet.controller.protocol.Cadence;
import io.freshet.controller.protocol.Profiling;
import io.freshet.controller.protocol.Work;
import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.admin.MembershipRelay;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.health.HealthMeter;
import io.freshet.runtime.net.Calls;
import io.freshet.source.SourceChanges;
import io.freshet.worker.checkpoint.Checkpoints;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** A worker: it starts and stops key ranges as the controller orders, and keeps them going while it hears nothing. */
public final class WorkerNode implements Node {
    private static final Duration MEMBERSHIP_PATIENCE = Duration.ofMillis(700);

    private final Env env;
    private final WorkerId id;
    private final SourceChanges logs;
    private final StateBudget budget;
    private final Checkpoints checkpoints;
    private final HealthMeter health;
    private final LeaderLink<Work.Report, Work.Orders> controller;
    private final Map<Long, RangeTask> tasks = new LinkedHashMap<>();
    private final Queue<Work.Orders> pending = new ArrayDeque<>();
    private long loadReportedAt;
    private long checkpointsReported = -1;
    private boolean enlisted;
    private long turns;

    private WorkerNode(Env env) {
        this.env = env;
        this.logs = SourceChanges.connect(env);
        this.budget = new StateBudget(env.config().get(ClusterSetting.WORKER_MEMORY_BYTES));
        this.checkpoints = new Checkpoints(env.disk());
        this.id = new WorkerId(env.self().name(), env.random().nextLong(), env.build());
        this.health = new HealthMeter(env, () -> !tasks.isEmpty());
        Cadence cadence = Cadence.of(env.config());
        this.controller = new LeaderLink<>(
                env, env.config().names(Role.CONTROLLER), Work.PROTOCOL, new Session(), cadence.slowness());
        this.loadReportedAt = env.nanoTime();
        this.turns = id.hashCode();
        Milestone.register(env);
        env.onMembership(this::obeyPending);
        Calls.serve(env.network(), Profiling.PROTOCOL, this::profile);
        long idleTurns = cadence.idleKeepAlive().dividedBy(cadence.keepAlive());
        env.every(cadence.keepAlive(), () -> {
            if (++turns % idleTurns == 0 || !tasks.isEmpty()) {
                report();
            }
        });
    }

    public static Node start(Env env) {
        return new WorkerNode(env);
    }

    @Override
    public NodeStatus status() {
        long moment =
                tasks.values().stream().mapToLong(RangeTask::computed).max().orElse(0);
        return new NodeStatus(
                enlisted, false, moment, enlisted ? tasks.size() + " key ranges" : "waiting for the controller");
    }

    private void report() {
        if (!controller.isWritable()) {
            return;
        }
        long now = env.nanoTime();
        Map<Long, RangeLoad> loads = new LinkedHashMap<>();
        if (now - loadReportedAt >= Work.LOAD_PERIOD.toNanos() / 2) {
            tasks.forEach((run, task) -> loads.put(run, task.load()));
            loadReportedAt = now;
        }
        long version = checkpoints.version();
        controller.send(new Work.Report(
                id,
                LoadMeter.capacityOf(env),
                health.health(),
                tasks.values().stream().map(RangeTask::report).toList(),
                loads,
                version == checkpointsReported ? null : checkpoints.all()));
        checkpointsReported = version;
    }

    private void profile(Profiling.Request request, Calls.Responder<Profiling.Reply> reply) {
        RangeTask task = tasks.get(request.run());
        env.offload(() -> new Profiling.Reply(task == null ? List.of() : task.profile(request.view())), reply);
    }

    /** The tree is slow to mend while machines are down, and the news may be where this worker's replicas have gone. */
    private void fetchMembership() {
        if (!pending.isEmpty()) {
            String leader = controller.leader();
            if (leader != null) {
                MembershipRelay.fetchFrom(env, leader);
            }
            env.schedule(MEMBERSHIP_PATIENCE, this::fetchMembership);
        }
    }

    private void obeyPending() {
        while (!pending.isEmpty() && pending.element().epoch() <= env.config().epoch()) {
            obey(pending.remove());
        }
    }

    private void obey(Work.Orders orders) {
        budget.shareAmong(orders.atWork() > env.config().workersAtWork() ? orders.atWork() : 1);
        for (Work.Build build : orders.start()) {
            tasks.computeIfAbsent(
                    build.run().id(),
                    _ -> new RangeTask(
                            env,
                            logs,
                            budget,
                            checkpoints,
                            build,
                            build.run().workers().indexOf(id),
                            this::report));
        }
        if (!orders.discard().isEmpty()) {
            env.offload(() -> orders.discard().forEach(checkpoints::discard), () -> {});
        }
        Map<Long, RangeTask> unwanted = new LinkedHashMap<>(tasks);
        for (Work.Standing standing : orders.keep()) {
            RangeTask task = unwanted.remove(standing.run());
            if (task != null) {
                task.setStanding(standing);
            }
        }
        unwanted.forEach((run, task) -> {
            tasks.remove(run);
            task.stop();
        });
    }

    private final class Session implements LeaderLink.Listener<Work.Orders> {
        @Override
        public void onConnected(String leader) {
            checkpointsReported = -1;
            report();
        }

        @Override
        public void onMessage(Work.Orders orders) {
            enlisted = true;
            pending.add(orders);
            obeyPending();
            if (pending.size() == 1) {
                env.schedule(MEMBERSHIP_PATIENCE, WorkerNode.this::fetchMembership);
            }
        }
    }
}
