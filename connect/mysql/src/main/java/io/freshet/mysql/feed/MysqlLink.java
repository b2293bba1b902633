package io.freshet.mysql.feed;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Connection;
import io.freshet.connect.api.Connector;
import io.freshet.connect.api.Description;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.ProbeReadings;
import io.freshet.connect.api.SourceStatus;
import io.freshet.connect.api.Standing;
import io.freshet.mysql.log.Decoder;
import io.freshet.mysql.log.Outbox;
import io.freshet.mysql.log.Place;
import io.freshet.mysql.server.Sessions;
import io.freshet.mysql.table.Tables;
import io.freshet.runtime.Env;
import io.micrometer.core.instrument.Gauge;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Watches a source's servers, for one leadership. It leaves nothing on them. */
public final class MysqlLink implements Connector.Link {
    private interface Task {
        void run() throws InterruptedException;
    }

    private final Env env;
    private final SourceDef source;
    private final Connector.Host host;
    private final Sessions watching;
    private final Servers lookouts;
    private final List<Thread> threads = new ArrayList<>();

    /** What the last connection found in the middle of a transaction. Another leader would find it again. */
    private final AtomicReference<Decoder.@Nullable Doubt> doubt = new AtomicReference<>();

    private final Trust trust = new Trust();
    private final Gauge lag;
    private volatile long ticket;
    private volatile boolean hasUnloggedCascades;
    private @Nullable MysqlConnection connection;

    public MysqlLink(Env env, SourceDef source, Connector.Host host) {
        this.env = env;
        this.source = source;
        this.host = host;
        this.watching = new Sessions(env.config());
        this.lookouts = new Servers(source.servers().stream()
                .map(server -> new Lookout(server, watching))
                .toList());
        this.lag = Gauge.builder("freshet.mysql.lag.transactions", this::lag)
                .description("Transactions that a server has executed, and that have yet to be captured")
                .tag("source", source.name())
                .register(env.metrics());
        for (Lookout lookout : lookouts.lookouts()) {
            start("lookout", lookout::watch);
            start("review", lookout::review);
        }
    }

    @Override
    public Connection connect(Standing log, Consumer<Observation> observer) {
        connection = new MysqlConnection(this, log, observer);
        connection.start();
        return connection;
    }

    @Override
    public Optional<Description> describe(Origin origin) {
        return Optional.of(Tables.of(origin));
    }

    @Override
    public ProbeReadings probe(long latest, byte[] encoded) {
        Readings readings = new Readings(encoded, this::outbox);
        ticket = latest;
        Optional.ofNullable(outbox()).ifPresent(outbox -> outbox.want(readings.second()));
        return readings;
    }

    @Override
    public @Nullable String heldBack() {
        return connection == null ? null : connection.heldBack();
    }

    @Override
    public SourceStatus.Servers servers() {
        Route route = connection == null ? null : connection.route();
        long head = host.log().head();
        return new SourceStatus.Servers(
                route == null
                        ? null
                        : new SourceStatus.Primary(
                                route.primary().server(),
                                PrimaryId.of(route.primary()).toHistoryId(),
                                head,
                                false,
                                true),
                route == null ? null : route.primary().server().toString(),
                0,
                0,
                connection == null ? List.of() : connection.leftOut(),
                null,
                Optional.ofNullable(Place.of(host.log()))
                        .map(place -> place.taken().toString())
                        .orElse(null));
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        watching.close();
        env.metrics().remove(lag);
    }

    SourceDef source() {
        return source;
    }

    Servers lookouts() {
        return lookouts;
    }

    long ticket() {
        return ticket;
    }

    Sessions newSessions() {
        return new Sessions(env.config());
    }

    Trust trust() {
        return trust;
    }

    Catalog catalog() {
        return host.catalog();
    }

    void noteUnloggedCascades() {
        hasUnloggedCascades = true;
    }

    /** Whether the log has had a change whose cascades it lacks. More are to be expected while the primary replicates. */
    boolean hasUnloggedCascades() {
        return hasUnloggedCascades;
    }

    void remember(Decoder.Doubt found) {
        doubt.set(found);
    }

    Optional<Decoder.Doubt> takeDoubt() {
        return Optional.ofNullable(doubt.getAndSet(null));
    }

    /** An error on such a thread ends the node, as one on its loop would. */
    Thread.Builder threadFor(String job) {
        return Thread.ofPlatform()
                .daemon()
                .name(env.self().name() + "/" + source.name() + "-" + job)
                .uncaughtExceptionHandler((_, failure) -> env.execute(() -> {
                    throw new IllegalStateException(failure);
                }));
    }

    /** Any thread may ask. */
    private long lag() {
        Place place = Place.of(host.log());
        return place == null
                ? 0
                : lookouts.lately().answering().stream()
                        .mapToLong(seen -> seen.executed().minus(place.taken()).size())
                        .max()
                        .orElse(0);
    }

    private @Nullable Outbox outbox() {
        return connection == null ? null : connection.outbox();
    }

    private void start(String job, Task task) {
        threads.add(threadFor(job).start(() -> {
            try {
                task.run();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }));
    }
}
