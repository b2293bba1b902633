package io.freshet.checker;

import io.freshet.checker.cluster.Cluster;
import io.freshet.checker.cluster.Gateway;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.cluster.Status;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Verdict;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Says whether a cluster is whole: every node is ready, every group has a leader, and every view has its standby. */
record Inspector(Cluster cluster, Verdict verdict) {
    boolean awaitWhole() throws IOException {
        long deadline = System.nanoTime() + Audit.PATIENCE.toNanos();
        Optional<String> missing = missing(cluster.status());
        while (missing.isPresent() && System.nanoTime() < deadline) {
            Pause.millis(500);
            missing = missing(cluster.status());
        }
        Optional<String> last = missing;
        return verdict.check(Promise.RECOVERS, last.isEmpty(), () -> "the cluster is not whole: " + last.orElseThrow());
    }

    /**
     * This status or a later one in which every group has a leader, so that a fault can choose its victim. A group that
     * stays without one breaks a promise, and then there is none.
     */
    Optional<Status> awaitLeaders(Status first) throws IOException {
        long deadline = System.nanoTime() + Audit.PATIENCE.toNanos();
        Status status = first;
        while (!status.leaderless().isEmpty() && System.nanoTime() < deadline) {
            verdict.announce("  before the blow, the status names no leader of " + status.leaderless());
            Pause.millis(500);
            status = cluster.status();
        }
        List<String> leaderless = status.leaderless();
        return verdict.check(Promise.RECOVERS, leaderless.isEmpty(), () -> leaderless + " found no leader")
                ? Optional.of(status)
                : Optional.empty();
    }

    /** Something that the cluster lacks. A node here that has died is reported, and started again. */
    Optional<String> missing(Status status) throws IOException {
        for (Node node : status.nodes()) {
            if (cluster.isHere(node)
                    && !verdict.check(
                            Promise.STAYS_UP, node.runsHere(), () -> node.name() + " has stopped by itself")) {
                cluster.start(node);
            }
        }
        List<Node> unready = status.nodes(node -> !node.ready());
        if (!unready.isEmpty()) {
            return Optional.of(unready.getFirst().name() + " is not ready");
        }
        List<String> leaderless = status.leaderless();
        return leaderless.isEmpty() ? unsettledView() : Optional.of(leaderless.getFirst() + " has no leader");
    }

    private Optional<String> unsettledView() throws IOException {
        Gateway gateway = cluster.gateways().getFirst();
        try (Connection connection = gateway.connect(Duration.ofSeconds(5));
                Statement sql = connection.createStatement();
                ResultSet view = sql.executeQuery("SELECT name, waiting_for FROM freshet.views WHERE NOT settled")) {
            return view.next()
                    ? Optional.of(view.getString(1) + " is not settled, and waits for " + view.getString(2))
                    : Optional.empty();
        } catch (SQLException e) {
            return Optional.of(gateway + " answers " + e);
        }
    }
}
