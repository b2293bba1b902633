package io.freshet.runtime.admin;

import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.Timer;
import io.freshet.runtime.admin.AdminMessages.Reply;
import io.freshet.runtime.admin.AdminMessages.Request;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.net.CallClient;
import io.freshet.runtime.net.Calls;
import io.freshet.runtime.net.Calls.Responder;
import io.freshet.runtime.net.Outcome;
import io.freshet.runtime.roll.Heartbeat;
import io.freshet.runtime.roll.Vitals;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's side of the admin protocol. It has a loop to itself, so that a busy node is not taken for a dead one. */
public final class AdminService {
    /** How the names of admin links begin. */
    public static final String PROTOCOL_NAME = "admin";

    private static final Logger LOG = LoggerFactory.getLogger(AdminService.class);
    private static final Duration BUSY_AFTER = Duration.ofMillis(500);
    private static final Duration GOSSIP_PERIOD = Duration.ofMillis(100);
    private static final Duration CLOSING = Duration.ofMillis(100);
    private static final Duration HANDOVER_CHECK = Duration.ofMillis(50);
    private static final int HANDOVER_CHECKS = 20;
    private static final int GOSSIPS_AT_ONCE = 40;
    private static final Duration GOSSIP_TIMEOUT = Duration.ofSeconds(1);

    /** What the admin protocol can change about a node's process. */
    public interface Controls {
        /** Stalls the links that cross these cuts, lets the others go on, and starts or ends ailments. */
        void setFaults(Faults faults);

        /** Stops the process as SIGSTOP does. After that many seconds it goes on, or is killed. */
        void pause(int seconds, boolean thenDie);

        /** Makes the process stop itself at the next {@link Env#aboutToSendDelta}. */
        void freezeAtNextDelta(int seconds);

        /** Ends every other loop, with its links. */
        void closeLoopsBut(Env kept);
    }

    private final Env env;
    private final Env nodeLoop;
    private final Controls controls;
    private final long startId;
    private final MeterRegistry meters = Readings.newRegistry();
    private @Nullable Node node;
    private NodeStatus lastStatus = new NodeStatus(false, false, 0, "starting");
    private List<Vitals.Meter> lastMeters = List.of();
    private Faults faults = Faults.NONE;
    private Timer gossip = () -> {};

    /** Serves on {@code env} for the node that will run on {@code nodeLoop}. */
    public AdminService(Env env, Env nodeLoop, Controls controls, CompositeMeterRegistry metrics) {
        metrics.add(meters);
        this.env = env;
        this.nodeLoop = nodeLoop;
        this.controls = controls;
        this.startId = env.random().nextLong();
        env.execute(() -> Calls.serve(env.network(), AdminMessages.PROTOCOL, this::handle));
        env.execute(() -> Attendance.serve(env, reply -> examine((status, _) -> reply.accept(status))));
        env.execute(() -> Heartbeat.start(env, this::examine));
    }

    /** Called on the node's loop once it has started. */
    public void setNode(Node started) {
        node = started;
    }

    private void handle(Request request, Responder<Reply> responder) {
        if (request instanceof AdminMessages.Fault && !env.config().allowFaults()) {
            responder.refuse("the cluster was not started with --allow-faults");
            return;
        }
        switch (request) {
            case AdminMessages.GetStatus _ -> reportStatus(responder);
            case AdminMessages.GetStart _ -> responder.accept(new AdminMessages.Start(startId));
            case AdminMessages.GetBuild _ -> responder.accept(new AdminMessages.Runs(Build.of(env)));
            case AdminMessages.GetSettings _ ->
                responder.accept(new AdminMessages.Settings(env.config().settings()));
            case AdminMessages.GetReadings _ ->
                responder.accept(new AdminMessages.Counted(Readings.of(env.self(), meters)));
            case AdminMessages.Adopt(Membership membership) -> {
                env.current().adopt(membership);
                responder.accept(new AdminMessages.Obeyed());
            }
            case AdminMessages.SetReplayLag lag -> setReplayLag(Duration.ofMillis(lag.millis()), responder);
            case AdminMessages.Freeze freeze ->
                answerThen(responder, () -> controls.freezeAtNextDelta(freeze.seconds()));
            case AdminMessages.Pause pause ->
                answerThen(responder, () -> controls.pause(pause.seconds(), pause.thenDie()));
            case AdminMessages.Crash crash -> answerThen(responder, () -> exit(crash.secondsDown()));
            case AdminMessages.Restart _ -> answerThen(responder, () -> nodeLoop.execute(this::restart));
            case AdminMessages.KeepClients(int most) ->
                nodeLoop.execute(() -> {
                    int clients = node == null ? 0 : node.keepClients(most);
                    env.execute(() -> responder.accept(new AdminMessages.Clients(clients)));
                });
            case AdminMessages.MergeFaults merge -> {
                learn(merge.faults());
                responder.accept(new AdminMessages.KnownFaults(faults));
            }
        }
    }

    /** Acts a moment later, so that the answer gets out first. */
    private void answerThen(Responder<Reply> responder, Runnable action) {
        responder.accept(new AdminMessages.Obeyed());
        env.schedule(GOSSIP_PERIOD, action);
    }

    private void restart() {
        env.current().beginEnding();
        nodeLoop.schedule(node == null ? Duration.ZERO : node.windDown(), () -> endOnceRelieved(HANDOVER_CHECKS));
    }

    private void endOnceRelieved(int checksLeft) {
        if (checksLeft > 0 && node != null && node.status().leader()) {
            nodeLoop.schedule(HANDOVER_CHECK, () -> endOnceRelieved(checksLeft - 1));
            return;
        }
        // The kernel would close them only after it has freed the heap, and peers would wait that long to stand in.
        controls.closeLoopsBut(env);
        env.execute(() -> env.schedule(CLOSING, () -> exit(0)));
    }

    private static void exit(int secondsDown) {
        LOG.info("Ending on request, to be started again in {} s", secondsDown);
        Runtime.getRuntime().halt(Exits.statusFor(secondsDown));
    }

    private void reportStatus(Responder<Reply> responder) {
        examine((status, _) -> responder.accept(new AdminMessages.Status(
                ProcessHandle.current().pid(), status, env.current().version().get())));
    }

    /** Answers once: with what the node says on its own loop or, if that is late, with what it last said. */
    private void examine(BiConsumer<NodeStatus, List<Vitals.Meter>> done) {
        AtomicBoolean answered = new AtomicBoolean();
        Timer busy = env.schedule(BUSY_AFTER, () -> {
            answered.set(true);
            done.accept(new NodeStatus(false, lastStatus.leader(), lastStatus.position(), "busy"), lastMeters);
        });
        nodeLoop.execute(() -> {
            if (node != null) {
                NodeStatus status = node.status();
                List<Vitals.Meter> values = Readings.values(meters);
                env.execute(() -> {
                    busy.cancel();
                    lastStatus = status;
                    lastMeters = values;
                    if (!answered.get()) {
                        done.accept(status, values);
                    }
                });
            }
        });
    }

    private void setReplayLag(Duration lag, Responder<Reply> responder) {
        nodeLoop.execute(() -> {
            boolean obeyed = node != null && node.injectReplayLag(lag);
            env.execute(() -> {
                if (obeyed) {
                    responder.accept(new AdminMessages.Obeyed());
                } else {
                    responder.refuse(env.self().name() + " is not a replica");
                }
            });
        });
    }

    private void learn(Faults news) {
        Faults before = faults;
        faults = faults.merge(news);
        if (!faults.all().equals(before.all())) {
            LOG.info("Injected faults: {}", faults.all());
            controls.setFaults(faults);
            gossip.cancel();
            if (!faults.all().isEmpty()) {
                gossip = env.every(GOSSIP_PERIOD, this::compareNotes);
            }
        }
    }

    // While there is a fault, nodes compare notes, so that one which slept through the healing does not keep it.
    private void compareNotes() {
        List<NodeSpec> nodes = env.config().nodes();
        // Each talk is a new link, so a big cluster holds about as many in all as a small one.
        if (env.random().nextInt(nodes.size()) >= GOSSIPS_AT_ONCE) {
            return;
        }
        String other = nodes.get(env.random().nextInt(nodes.size())).name();
        CallClient<Request, Reply> client = new CallClient<>(env, other, AdminMessages.PROTOCOL);
        client.call(new AdminMessages.MergeFaults(faults), GOSSIP_TIMEOUT, outcome -> {
            client.close();
            if (outcome instanceof Outcome.Done(AdminMessages.KnownFaults known)) {
                learn(known.faults());
            }
        });
    }
}
