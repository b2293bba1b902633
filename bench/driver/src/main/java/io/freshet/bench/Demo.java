package io.freshet.bench;

import io.freshet.bench.drive.BenchException;
import io.freshet.bench.drive.Gateways;
import io.freshet.bench.measure.Tick;
import io.freshet.bench.profile.Profile;
import io.freshet.bench.scenario.Cluster;
import io.freshet.bench.scenario.Scenario;
import io.freshet.bench.scenario.Stage;
import io.freshet.core.Frontier;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Lumen, running for as long as the process lives, with its failures on request. */
public final class Demo implements AutoCloseable {
    /** The cluster must suit this scenario, so that any of the failures can be played at any time. */
    public static final Scenario WIDEST = Scenario.THREE_FAILURES;

    private final Cluster cluster;
    private final Gateways gateways;
    private final Load load;
    private final Lumen lumen;
    private final AtomicInteger bulkLoads = new AtomicInteger();

    /** Loads an empty cluster, and starts the clients. Progress is written to {@code out}. */
    public Demo(Cluster cluster, Load load, PrintWriter out) throws SQLException {
        this.cluster = cluster;
        this.gateways = WIDEST.route(cluster, List.of(), List.of());
        this.load = load;
        this.lumen = Lumen.prepare(gateways, load, null, true, _ -> Frontier.EMPTY, Profile.OFF, out);
        lumen.start(new SplittableRandom(load.seed()), Duration.ZERO, out);
        lumen.run().meters().tick();
    }

    /** Waits a second, and gives its figures. It throws if a client has failed or has had a wrong answer. */
    public Tick nextSecond() {
        lumen.run().supervisor().sleep(Duration.ofSeconds(1));
        if (lumen.run().findings().wrongCount() > 0) {
            throw new BenchException(
                    "wrong answer: " + lumen.run().findings().examples().getFirst());
        }
        return lumen.run().meters().tick();
    }

    public int dispatchers() {
        return lumen.preparation().subscribers();
    }

    /** How many rows dispatchers have seen in the views that are empty at every real moment. */
    public long phantoms() {
        return lumen.run().findings().phantomCount();
    }

    /** Plays a scenario to its end, on any thread. Each bulk load is half the last, so that memory stays bounded. */
    public void play(Scenario scenario, Stage.Notes notes) throws SQLException, IOException {
        int earlierLoads = scenario == Scenario.BULK_LOAD ? bulkLoads.getAndIncrement() : 0;
        scenario.play(new Stage(
                cluster,
                gateways,
                lumen.traffic(),
                lumen.writers(),
                lumen.dispatchers(),
                lumen.run().supervisor(),
                Math.scalb(load.scale(), -earlierLoads),
                Duration.ZERO,
                notes));
    }

    @Override
    public void close() {
        lumen.close();
    }
}
