package io.freshet.bench.scenario;

import io.freshet.bench.data.Source;
import io.freshet.bench.drive.BenchException;
import io.freshet.bench.drive.BigStatement;
import io.freshet.bench.drive.Gateways;
import io.freshet.bench.wire.Endpoint;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/** The scenarios of the Lumen workload. */
public enum Scenario {
    STEADY,
    BULK_LOAD,
    /** Big statements of any size, which a {@link BigPlan} names. */
    BIG,
    /** A million shipments are loaded, and then one statement changes them all. */
    BULK_UPDATE,
    /** The same, but it deletes them. */
    BULK_DELETE,
    ZOMBIE,
    PARTITION,
    /** The three above at once. */
    THREE_FAILURES,
    HOT_ROW,
    NODE_LOSS,
    /** Every replicated group gets five voters, and then all lose two at once. */
    TWO_VOTERS,
    /** The leaders, a replica of each source and a lease's holder take 500 ms to sync. */
    SLOW_DISK,
    /** The same nodes have a tenth of their CPU. */
    SLOW_CPU,
    /** The same nodes' links lose 5% of their packets. */
    PACKET_LOSS,
    /** The three above in turn. */
    SICK_MACHINES,
    /** Every node is killed at once, and started again at once. */
    KILL_ALL,

    /** A view that joins the two biggest tables is created. */
    NEW_JOIN,

    /** The two biggest tables are joined by one SELECT after another. */
    HEAVY_QUERY,

    /** One join explodes as it fills, and another later, in a group that it shares. */
    EXPLODING_JOIN,

    /** A column comes and goes, and views that have subscribers are replaced. */
    LIVE_CHANGES,
    /** So many views are created that their group is merged with the busiest. */
    MERGE,
    /** Needs a cluster on several machines. */
    MACHINE_LOSS,
    /** A machine stays away until its voters and replicas have been replaced, and then comes back. Needs four machines. */
    MACHINE_GONE,
    ROLLING_RESTART,
    /** The same, from an earlier release to this one. Then the cluster's version is raised. */
    UPGRADE,
    /** Nodes of every kind join, and others drain. */
    RESIZE,
    /** Every subscriber drops its connection at once, and resumes on the other gateway. */
    RECONNECT;

    private static final int SHARED_GATEWAYS = 2;

    /** Some of the other sources' writers use the gateway that a partition takes, so some commits are left in doubt. */
    private static final int CONNECTIONS_FOR_ONE_CUT_OFF = 5;

    /** How many gateways the cluster needs. A partition takes one more with it. */
    public int gatewayCount() {
        return SHARED_GATEWAYS + (this == PARTITION || this == THREE_FAILURES ? 1 : 0);
    }

    /** Whether it names Lumen's sources or rows. The others suit any workload. */
    public boolean needsLumen() {
        return changesTheCatalog()
                || this == BULK_LOAD
                || !bigStatements().isEmpty()
                || this == PARTITION
                || this == THREE_FAILURES
                || this == HEAVY_QUERY
                || this == HOT_ROW
                || needsMachines()
                || this == RESIZE;
    }

    public boolean needsMachines() {
        return this == MACHINE_LOSS || this == MACHINE_GONE;
    }

    public boolean injectsFaults() {
        return !changesTheCatalog()
                && !EnumSet.of(
                                STEADY,
                                BIG,
                                BULK_UPDATE,
                                BULK_DELETE,
                                HOT_ROW,
                                HEAVY_QUERY,
                                ROLLING_RESTART,
                                UPGRADE,
                                RESIZE,
                                RECONNECT)
                        .contains(this);
    }

    private boolean changesTheCatalog() {
        return this == NEW_JOIN || this == EXPLODING_JOIN || this == LIVE_CHANGES || this == MERGE;
    }

    /** The named gateways take the commits, and the subscribers and reads. Where none is named, all the others do. */
    public Gateways route(Cluster cluster, List<String> forWriters, List<String> forReaders) {
        SequencedMap<String, Endpoint> others = new LinkedHashMap<>(cluster.gateways());
        List<Endpoint> writers = forWriters.stream().map(others::remove).toList();
        if (!forReaders.isEmpty()) {
            others.keySet().retainAll(forReaders);
        }
        if (writers.contains(null) || others.size() < forReaders.size() || others.size() < gatewayCount()) {
            throw new BenchException(this + " needs " + gatewayCount() + " gateways"
                    + " beside any for --write-through, and all that are named must exist");
        }
        Map<Source, List<Endpoint>> dedicated = new EnumMap<>(Source.class);
        if (!writers.isEmpty()) {
            EnumSet.allOf(Source.class).forEach(source -> dedicated.put(source, writers));
        }
        if (gatewayCount() > SHARED_GATEWAYS) {
            Endpoint cutOff = others.pollLastEntry().getValue();
            List<Endpoint> usual = writers.isEmpty() ? List.copyOf(others.values()) : writers;
            List<Endpoint> mixed = IntStream.range(0, CONNECTIONS_FOR_ONE_CUT_OFF)
                    .mapToObj(turn -> turn == 0 ? cutOff : usual.get(turn % usual.size()))
                    .toList();
            EnumSet.allOf(Source.class).forEach(source -> dedicated.put(source, mixed));
            dedicated.put(Source.CARRIERS, List.of(cutOff));
        }
        return new Gateways(List.copyOf(others.values()), dedicated, needsMachines() ? Gateways.SILENCE : null);
    }

    /** How long a run lasts if the user doesn't say. A run never ends before its script does. */
    public Duration usualLength() {
        return Duration.ofSeconds(this == STEADY ? 300 : this == BIG ? 20 : 60);
    }

    public Duration usualReplayLag() {
        return Duration.ofMillis(this == BULK_LOAD || this == THREE_FAILURES ? 50 : 0);
    }

    /** Those that {@link BigScript} plays, if the user names none. */
    public List<BigStatement> bigStatements() {
        return switch (this) {
            case BIG -> List.of(BigStatement.COPY, BigStatement.UPDATE, BigStatement.DELETE);
            case BULK_UPDATE -> List.of(BigStatement.COPY, BigStatement.UPDATE);
            case BULK_DELETE -> List.of(BigStatement.COPY, BigStatement.DELETE);
            default -> List.of();
        };
    }

    /** Plays all but its {@link #bigStatements}. */
    public void play(Stage stage) throws SQLException, IOException {
        switch (this) {
            case STEADY, BIG, BULK_UPDATE, BULK_DELETE -> {}
            case BULK_LOAD -> Scripts.bulkLoad(stage);
            case ZOMBIE -> Scripts.zombie(stage);
            case PARTITION -> Scripts.partition(stage);
            case THREE_FAILURES -> Scripts.threeFailures(stage);
            case HOT_ROW -> Scripts.hotRow(stage);
            case NEW_JOIN -> DefinitionScripts.play(stage, DefinitionScripts::newJoin);
            case HEAVY_QUERY -> DefinitionScripts.play(stage, DefinitionScripts::heavyQueries);
            case EXPLODING_JOIN -> DefinitionScripts.play(stage, DefinitionScripts::explodingJoin);
            case LIVE_CHANGES -> DefinitionScripts.play(stage, DefinitionScripts::liveChanges);
            case MERGE -> DefinitionScripts.play(stage, DefinitionScripts::merge);
            case NODE_LOSS -> Scripts.nodeLoss(stage);
            case TWO_VOTERS -> Scripts.twoVoters(stage);
            case SLOW_DISK -> SickScripts.slowDisk(stage);
            case SLOW_CPU -> SickScripts.slowCpu(stage);
            case PACKET_LOSS -> SickScripts.packetLoss(stage);
            case SICK_MACHINES -> SickScripts.eachInTurn(stage);
            case KILL_ALL -> Scripts.killAll(stage);
            case MACHINE_LOSS -> Scripts.machineLoss(stage);
            case MACHINE_GONE -> Scripts.machineGone(stage);
            case ROLLING_RESTART -> Scripts.rollingRestart(stage);
            case UPGRADE -> Scripts.upgrade(stage);
            case RESIZE -> Scripts.resize(stage);
            case RECONNECT -> Scripts.reconnect(stage);
        }
    }

    /** The name on the command line, such as {@code bulk-load}. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
