package io.freshet.checker.fault;

import io.freshet.checker.client.PostgresSource;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresServer;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** The faults of PostgreSQL sources. Each strikes one source, and only the views that read it may stall. */
public record PostgresFaults(PostgresSource lagging, PostgresSource cutOff, PostgresSource promoted) {
    /** What a run plays if no fault is named. */
    public static final List<String> USUAL = List.of(
            "standby-lag",
            "cut",
            "promotion",
            "kill:decoder",
            "kill:controller-leader",
            "kill:store-leader",
            "kill:worker",
            "kill:gateway",
            "kill-all");

    private static final int LAG_SECONDS = 30;
    /** For this long the views advance, a full lag behind. */
    private static final int LAGGING_SECONDS = 8;

    private static final int CUT_SECONDS = 20;
    private static final int AWAY_SECONDS = 6;

    /** Plays one of these faults, or else one of {@link Faults}. */
    public Fault.Aftermath play(String name, Stage stage) throws IOException, SQLException {
        return switch (name) {
            case "standby-lag" -> Fault.Aftermath.of(lag(stage));
            case "cut" -> Fault.Aftermath.of(cut());
            case "promotion" -> Fault.Aftermath.of(promote(stage));
            case "kill:decoder" -> Fault.Aftermath.of(killDecoder(stage));
            default -> Faults.named(name).play(stage);
        };
    }

    /** Draws one of these, a trial with servers of its own, or a blow to a kind of node that the cluster has. */
    public String draw(SplittableRandom random) {
        List<String> names = new ArrayList<>(USUAL);
        if (promoted.hasFailedOver()) {
            names.remove("promotion");
        }
        names.addAll(Faults.matching("postgres/*"));
        Stream.of("*:controller*", "*:store*", "*:capture", "*:worker", "*:gateway")
                .map(Faults::matching)
                .forEach(names::addAll);
        return Faults.draw(names, random);
    }

    private Limits lag(Stage stage) throws SQLException {
        PostgresServer standby = lagging.servers().standby();
        standby.set("recovery_min_apply_delay", LAG_SECONDS + "s");
        Pause.seconds(LAG_SECONDS + LAGGING_SECONDS);
        if (lagging.ask(standby, "SELECT floor(extract(epoch FROM now() - pg_last_xact_replay_timestamp()))")
                < LAG_SECONDS - 1) {
            stage.notDealt("the standby is not that far behind");
        }
        standby.set("recovery_min_apply_delay", "0");
        return stallOf(lagging);
    }

    private Limits cut() {
        cutOff.servers().cut();
        Pause.seconds(CUT_SECONDS);
        cutOff.servers().heal();
        return stallOf(cutOff);
    }

    /** A source has one standby, so this can be played once. */
    private Limits promote(Stage stage) throws SQLException {
        if (promoted.hasFailedOver()) {
            stage.notDealt("no standby is left");
            return Limits.ONE_NODE;
        }
        PostgresServer primary = promoted.servers().primary();
        primary.set("synchronous_standby_names", PostgresCluster.STANDBY);
        Pause.seconds(3);
        if (promoted.ask(primary, "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'") != 1) {
            stage.notDealt("the standby is not synchronous");
        }
        promoted.failOver();
        return new Limits(List.of(promoted.name()), List.of(promoted.name()), List.of(), true, false);
    }

    /** Kills the capture node that decodes a source. */
    private Limits killDecoder(Stage stage) throws IOException {
        List<String> names = stage.status().decodersOf(promoted.name());
        List<Node> decoders = stage.status().nodes(node -> names.contains(node.name()));
        if (decoders.size() != 1) {
            stage.notDealt("status shows these decoders: " + names);
            return Limits.ONE_NODE;
        }
        stage.strike("kill", decoders);
        stage.cluster().kill(decoders);
        stage.stayDown(decoders, AWAY_SECONDS);
        stage.cluster().start(decoders);
        return Limits.ONE_NODE;
    }

    private static Limits stallOf(PostgresSource source) {
        return new Limits(List.of(source.name()), List.of(), List.of(source.name()));
    }
}
