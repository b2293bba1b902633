package io.freshet.e2e.simulation.capture;

import io.freshet.connect.api.Connection;
import io.freshet.connect.api.Connector;
import io.freshet.connect.api.Description;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.ReusedPositions;
import io.freshet.connect.api.SourceStatus;
import io.freshet.connect.api.Standing;
import io.freshet.connect.api.Timeline;
import io.freshet.plan.PostgresSourceDef;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Follows {@link ModelCluster}s by the rules that PostgreSQL's connector keeps, with random delays and failures. */
record ModelConnector(Function<PostgresSourceDef, ModelCluster> clusters, Flaw flaw) implements Connector {
    @Override
    public Connector.Link link(Env loop, PostgresSourceDef source, Connector.Host host) {
        return new ModelLink(loop, source, clusters.apply(source), flaw);
    }

    @Override
    public void rehearse(PostgresSourceDef source) {}

    @Override
    public List<String> remove(PostgresSourceDef source) {
        return List.of();
    }

    static final class ModelLink implements Connector.Link {
        final Env env;
        final PostgresSourceDef source;
        final ModelCluster cluster;
        final Flaw flaw;
        long ticket;
        private final Timer lookout;
        private Timeline sighted;

        ModelLink(Env env, PostgresSourceDef source, ModelCluster cluster, Flaw flaw) {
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
        public void probe(long latest, long position) {
            ticket = latest;
        }

        @Override
        public void checkHistory(Consumer<@Nullable ReusedPositions> answer) {
            answer.accept(null);
        }

        @Override
        public SourceStatus.Servers servers() {
            PostgresSourceDef.Server server =
                    new PostgresSourceDef.Server("model", sighted.number(), "", "", "", Map.of());
            return new SourceStatus.Servers(
                    new SourceStatus.Primary(server, sighted, 0, cluster.hasHold, true),
                    "model",
                    cluster.replayed,
                    0,
                    List.of());
        }

        @Override
        public void close() {
            lookout.cancel();
        }
    }
}
