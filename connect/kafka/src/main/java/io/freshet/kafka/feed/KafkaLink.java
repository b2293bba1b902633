package io.freshet.kafka.feed;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Connection;
import io.freshet.connect.api.Connector;
import io.freshet.connect.api.Description;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.OneReading;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.ProbeReadings;
import io.freshet.connect.api.SourceStatus;
import io.freshet.connect.api.Stall;
import io.freshet.connect.api.Standing;
import io.freshet.kafka.access.SourceAccess;
import io.freshet.runtime.Env;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A source's topics, during one leadership. */
public final class KafkaLink implements Connector.Link {
    final Env loop;
    final SourceDef source;
    final SourceAccess access;
    final Connector.Host host;
    final Tallies tallies;

    private @Nullable Feed feed;

    public KafkaLink(Env loop, SourceDef source, SourceAccess access, Connector.Host host) {
        this.loop = loop;
        this.source = source;
        this.access = access;
        this.host = host;
        this.tallies = new Tallies(loop.metrics(), source);
    }

    @Override
    public Connection connect(Standing log, Consumer<Observation> observer) {
        feed = new Feed(this, log, observer);
        return feed;
    }

    @Override
    public Optional<Description> describe(Origin origin) {
        return Optional.of(TopicTables.of(origin));
    }

    @Override
    public ProbeReadings probe(long ticket, byte[] readings) {
        return feed == null ? new Probe(ticket, loop, () -> true) : feed.probe(ticket, OneReading.isGlance(readings));
    }

    @Override
    public SourceStatus.Servers servers() {
        String brokers = access.brokers().brokers();
        String first = brokers.split(",", -1)[0];
        int colon = first.lastIndexOf(':');
        ServerUrl server = new ServerUrl(
                first.substring(0, colon), Integer.parseInt(first.substring(colon + 1)), "", "", "", Map.of());
        long head = host.log().head();
        return new SourceStatus.Servers(
                new SourceStatus.Primary(server, Feed.HISTORY, head, false, feed != null && feed.isReading()),
                brokers,
                0,
                0,
                List.of(),
                null);
    }

    @Override
    public @Nullable String heldBack() {
        return feed == null ? null : feed.heldBack();
    }

    @Override
    public void close() {
        tallies.close();
    }

    /** The catalog, as the controller's quorum has it. It blocks. */
    Catalog confirmSource() throws Stall {
        try {
            return host.confirmSource().get();
        } catch (ExecutionException | InterruptedException e) {
            throw e.getCause() instanceof Stall stall ? stall : Stall.waiting("the controller can't be reached");
        }
    }
}
