package io.freshet.checker;

import io.freshet.checker.client.Context;
import io.freshet.checker.cluster.Gateway;
import io.freshet.checker.cluster.LocalCluster;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.cluster.Status;
import io.freshet.checker.fault.Fault;
import io.freshet.checker.fault.Faults;
import io.freshet.checker.fault.Stage;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Verdict;
import io.freshet.checker.measure.Footprint;
import io.freshet.checker.measure.Meter;
import io.freshet.checker.measure.Wait;
import io.freshet.checker.measure.Waits;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Plays one fault at a time on a whole cluster, and measures from the blow until the cluster is whole again. */
final class Director {
    /** Time for the clients of a gateway that has come back to return to it. */
    private static final int SETTLING_SECONDS = 2;

    private final LocalCluster cluster;
    private final Audit audit;
    private final Context context;
    private final Verdict verdict;
    private final Path scratch;
    private final boolean hasLumen;
    private Status status;

    Director(LocalCluster cluster, Audit audit, Path scratch, boolean hasLumen) throws IOException {
        this.cluster = cluster;
        this.audit = audit;
        this.context = audit.context();
        this.verdict = context.verdict();
        this.scratch = scratch;
        this.hasLumen = hasLumen;
        this.status = cluster.status();
    }

    /** Returns whether the cluster came back, so that another fault can follow. */
    boolean play(String name, boolean isTimed, SplittableRandom random) throws IOException {
        Meter meter = context.meter();
        status = cluster.status();
        verdict.announce("FAULT " + name);
        meter.takeReasons();
        Waits waits = meter.open();
        Fault.Aftermath aftermath =
                Faults.named(name).play(new Stage(cluster, status, context, random, scratch, hasLumen));
        long endedAt = System.nanoTime();
        boolean isCurrent = verdict.check(Promise.RECOVERS, audit.awaitCurrent(), () -> "clients are still waiting");
        Duration recovery = Duration.ofNanos(System.nanoTime() - endedAt);
        boolean isWhole = awaitWhole();
        Duration repair = Duration.ofNanos(System.nanoTime() - endedAt);
        aftermath.cleanUp().run();
        context.gateways().clearStrikes();
        Pause.seconds(SETTLING_SECONDS);
        meter.close(waits);
        Map<Meter.Route, String> reasons = meter.takeReasons();
        if (isTimed) {
            aftermath.limits().check(waits, recovery, reasons, verdict);
        }
        if (aftermath.limits().isStall()) {
            verdict.announce("  reasons " + reasons);
        }
        verdict.announce("  " + Footprint.of(status.nodes()));
        Map<Promise, Long> broken = verdict.takeRecent();
        verdict.announce(
                "RESULT %s freshness_ms=%d unaffected_ms=%d resumed_ms=%d write_ms=%d recover_ms=%d whole_ms=%d %s"
                        .formatted(
                                name,
                                waits.worst(Wait.Kind.FRESHNESS).toMillis(),
                                aftermath.limits().worstFreshness(waits).toMillis(),
                                waits.worst(Wait.Kind.RESUMED).toMillis(),
                                waits.worst(Wait.Kind.WRITE).toMillis(),
                                recovery.toMillis(),
                                repair.toMillis(),
                                broken.isEmpty() ? "ok" : "BROKEN " + broken));
        return isCurrent && isWhole;
    }

    /** Waits until every node is ready and every view has its standby. A node that has died is started again. */
    boolean awaitWhole() throws IOException {
        long deadline = System.nanoTime() + Audit.PATIENCE.toNanos();
        String missing = missing();
        while (!missing.isEmpty() && System.nanoTime() < deadline) {
            Pause.seconds(1);
            missing = missing();
        }
        String last = missing;
        return verdict.check(Promise.RECOVERS, last.isEmpty(), () -> "the cluster is not whole: " + last);
    }

    private String missing() throws IOException {
        status = cluster.status();
        for (Node node : status.nodes()) {
            if (!verdict.check(
                    Promise.STAYS_UP,
                    node.up() || LocalCluster.isRunning(node),
                    () -> node.name() + " has stopped by itself; see " + cluster.logs())) {
                cluster.start(node);
            }
        }
        List<Node> unready = status.nodes(node -> !node.ready());
        return unready.isEmpty() ? unsettledView() : unready.getFirst().name() + " is not ready";
    }

    private String unsettledView() {
        Gateway gateway = context.gateways().all().getFirst();
        try (Connection connection = gateway.connect(Duration.ofSeconds(5));
                Statement sql = connection.createStatement();
                ResultSet view = sql.executeQuery("SELECT name, waiting_for FROM freshet.views WHERE NOT settled")) {
            return view.next() ? view.getString(1) + " is not settled, and waits for " + view.getString(2) : "";
        } catch (SQLException e) {
            return gateway + " answers " + e;
        }
    }
}
