package io.freshet.e2e.simulation.capture;

import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.CaptureLog;
import io.freshet.connect.api.Connection;
import io.freshet.connect.api.Connector;
import io.freshet.connect.api.Description;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.ProbeReadings;
import io.freshet.connect.api.SourceStatus;
import io.freshet.connect.api.Standing;
import io.freshet.postgres.probe.FirstReadings;
import io.freshet.postgres.probe.PostgresProbe;
import io.freshet.postgres.probe.PrimaryReadings;
import io.freshet.postgres.server.PostgresSourceOptions;
import io.freshet.postgres.server.Timeline;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.SourceProbe;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Follows {@link ModelCluster}s by the rules that PostgreSQL's connector keeps, with random delays and failures. */
record ModelConnector(Function<SourceDef, ModelCluster> clusters, Flaw flaw, Supplier<FirstReadings> firstReadings)
        implements SimulatedConnector {
    @Override
    public String kind() {
        return PostgresSourceOptions.KIND;
    }

    @Override
    public Connector.Link link(Env loop, SourceDef source, Connector.Host host) {
        return new ModelLink(loop, source, clusters.apply(source), flaw);
    }

    @Override
    public SourceProbe probe(Env loop, SourceDef source, CaptureLog log) {
        return new PostgresProbe(
                loop,
                source,
                log,
                (server, onOpen, onBroken) ->
                        new ModelLine(loop, clusters.apply(source), server, flaw, onOpen, onBroken),
                firstReadings.get());
    }

    static final class ModelLink implements Connector.Link {
        final Env env;
        final SourceDef source;
        final ModelCluster cluster;
        final Flaw flaw;
        long ticket;
        private final Timer lookout;
        private Timeline sighted;

        ModelLink(Env env, SourceDef source, ModelCluster cluster, Flaw flaw) {
            this.env = env;
            this.source = source;
            this.cluster = cluster;
            this.flaw = flaw;
            this.sighted = cluster.primary().timeline;
            // A promotion is noticed late, so that only the witness can keep a deposed primary's readings out.
            this.lookout = env.every(Duration.ofMillis(700), () -> sighted = cluster.primary().timeline);
        }

        @Override
        public Connection connect(Standing log, Consumer<Observation> observer) {
            return new ModelConnection(this, log, observer);
        }

        @Override
        public Optional<Description> describe(Origin origin) {
            return Optional.of(ModelDescription.CODEC.decode(origin.tables()));
        }

        @Override
        public ProbeReadings probe(long latest, byte[] readings) {
            ticket = latest;
            return new PrimaryReadings(readings);
        }

        /** No model shuts down, but a deposed leader must be safe to go on with whatever it is told. */
        @Override
        public void checkAwaited(Consumer<Boolean> answer) {
            answer.accept(env.random().nextInt(10) > 0);
        }

        @Override
        public SourceStatus.Servers servers() {
            ServerUrl server = new ServerUrl("model", sighted.number(), "", "", "", Map.of());
            return new SourceStatus.Servers(
                    new SourceStatus.Primary(server, sighted.toId(), 0, cluster.hasHold, true),
                    "model",
                    cluster.replayed,
                    0,
                    List.of(),
                    null);
        }

        @Override
        public void close() {
            lookout.cancel();
        }
    }
}
