package io.freshet.bench.scenario;

import io.freshet.bench.data.Source;
import io.freshet.bench.drive.Gateways;
import io.freshet.bench.wire.Endpoint;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The scenarios of the Lumen workload. */
public enum Scenario {
    STEADY,
    BULK_LOAD,
    ZOMBIE,
    PARTITION,
    /** The three above at once. */
    THREE_FAILURES,
    HOT_ROW,
    NODE_LOSS,
    /** Every subscriber drops its connection at once, and resumes on the other gateway. */
    RECONNECT;

    private static final int SHARED_GATEWAYS = 2;

    /** How many gateways the cluster needs. A partition takes one more with it. */
    public int gatewayCount() {
        return SHARED_GATEWAYS + (this == PARTITION || this == THREE_FAILURES ? 1 : 0);
    }

    /** Whether it names Lumen's sources or rows. The others suit any workload. */
    public boolean needsLumen() {
        return this == BULK_LOAD || this == PARTITION || this == THREE_FAILURES || this == HOT_ROW;
    }

    public Gateways route(Cluster cluster) {
        List<Endpoint> all = List.copyOf(cluster.gateways().values());
        return new Gateways(
                all.subList(0, SHARED_GATEWAYS),
                gatewayCount() > SHARED_GATEWAYS ? Map.of(Source.CARRIERS, all.getLast()) : Map.of());
    }

    /** How long a run lasts if the user doesn't say. A run never ends before its script does. */
    public Duration usualLength() {
        return Duration.ofSeconds(this == STEADY ? 300 : 60);
    }

    public Duration usualReplayLag() {
        return Duration.ofMillis(this == BULK_LOAD || this == THREE_FAILURES ? 50 : 0);
    }

    public void play(Stage stage) throws SQLException, IOException {
        switch (this) {
            case STEADY -> {}
            case BULK_LOAD -> Scripts.bulkLoad(stage);
            case ZOMBIE -> Scripts.zombie(stage);
            case PARTITION -> Scripts.partition(stage);
            case THREE_FAILURES -> Scripts.threeFailures(stage);
            case HOT_ROW -> Scripts.hotRow(stage);
            case NODE_LOSS -> Scripts.nodeLoss(stage);
            case RECONNECT -> Scripts.reconnect(stage);
        }
    }

    /** The name on the command line, such as {@code bulk-load}. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
