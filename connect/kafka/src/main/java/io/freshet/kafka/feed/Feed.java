package io.freshet.kafka.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.catalog.Catalog;
import io.freshet.connect.api.Chunk;
import io.freshet.connect.api.Connection;
import io.freshet.connect.api.HistoryId;
import io.freshet.connect.api.Numbering;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.Part;
import io.freshet.connect.api.Stall;
import io.freshet.connect.api.Standing;
import io.freshet.core.Check;
import io.freshet.core.row.RowBuilder;
import io.freshet.kafka.access.SourceAccess;
import io.freshet.plan.TableDef;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One try at reading a source's topics. Its thread takes capture's commands in turn. */
final class Feed implements Connection {
    private static final long BATCH_NANOS = Duration.ofMillis(100).toNanos();
    static final HistoryId HISTORY = new HistoryId(SourceAccess.KIND.getBytes(UTF_8));

    private interface Task {
        void run(Brokers brokers) throws Stall, InterruptedException;
    }

    /** A wait for a table to have read all partitions up to these ends, open transactions included. */
    private record CatchUp(TableStream stream, long[] ends, CompletableFuture<Boolean> done) {}

    private final KafkaLink link;
    private final List<CatchUp> catchUps = new ArrayList<>();
    private final Consumer<Observation> observer;
    private final BlockingQueue<Task> tasks = new LinkedBlockingQueue<>();
    private final Semaphore changed = new Semaphore(0);
    private final AtomicLong expedited = new AtomicLong();
    private final Numbering numbering;
    private final Thread thread;
    private final long revision;
    private Places logged;
    private volatile @Nullable Streams streams;
    private volatile @Nullable Readings readings;
    private volatile @Nullable Batches batches;
    private volatile boolean closed;

    Feed(KafkaLink link, Standing log, Consumer<Observation> observer) {
        Origin origin = log.origin();
        this.link = link;
        this.observer = observer;
        this.numbering = new Numbering(log.head());
        this.revision = origin == null ? 0 : TopicTables.of(origin).revision();
        this.logged = log.cursor() != null && origin != null
                ? Places.of(log.cursor())
                : Places.none(origin == null ? link.source.resyncs() : origin.resyncs());
        tasks.add(brokers -> open(brokers, log));
        this.thread = Thread.ofPlatform()
                .daemon()
                .name("kafka-feed-" + link.source.name())
                .start(this::run);
    }

    @Override
    public void restart(Catalog catalog, long after, boolean forgotten) {
        tasks.add(_ -> {
            numbering.reach(after + 1);
            logged = Places.none(logged.resyncs());
            TopicTables tables = TopicTables.NONE
                    .following(TopicTables.declaredIn(catalog, link.source), forgotten, new SecureRandom())
                    .after(Math.max(revision, catalog.revisionOf(link.source)));
            observer.accept(new Observation.Restarted(numbering.head(), originOf(tables, logged.resyncs())));
        });
    }

    @Override
    public void stream(Origin origin) {
        tasks.add(brokers -> observer.accept(nextBatch(brokers, origin)));
    }

    @Override
    public void expedite(long position) {
        expedited.accumulateAndGet(position, Math::max);
        changed.release();
    }

    @Override
    public CompletableFuture<?> whenCaughtUp(TableDef table) {
        Streams all = streams;
        TableStream stream = all == null ? null : all.find(table.id()).orElse(null);
        if (stream == null || !stream.mayHaveKeyInTwoPartitions()) {
            return Connection.super.whenCaughtUp(table);
        }
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        tasks.add(brokers -> {
            Map<String, Integer> size =
                    brokers.sizes(List.of(stream.topic.id())).await();
            long[] ends = brokers.replicatedEnds(size).await().get(stream.topic.name());
            catchUps.add(new CatchUp(stream, Check.notNull(ends, "the ends"), done));
        });
        return done;
    }

    @Override
    public void adopted(boolean counted) {
        throw new IllegalStateException("nothing was drafted");
    }

    @Override
    public void snapshot(Chunk chunk) {
        throw new IllegalStateException("a topic has no snapshot");
    }

    @Override
    public void pin(long request, Part part, long after) {
        throw new IllegalStateException("a topic has no snapshot");
    }

    @Override
    public void unpin(long request) {
        throw new IllegalStateException("a topic has no snapshot");
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
    }

    /** On the loop. */
    Probe probe(long ticket, boolean isGlance) {
        Probe probe = new Probe(ticket, link.loop, () -> closed);
        Readings reader = readings;
        if (reader == null || isGlance) {
            probe.giveUp();
            probe.onTaken(hasNews());
        } else {
            reader.ask(probe);
        }
        return probe;
    }

    boolean isReading() {
        return !closed && readings != null;
    }

    @Nullable
    String heldBack() {
        Readings reader = readings;
        Streams all = streams;
        if (reader == null || all == null || closed) {
            return null;
        }
        String split = all.wholeness.heldBack();
        return split != null ? split : reader.heldBack();
    }

    private boolean hasNews() {
        Streams all = streams;
        Batches made = batches;
        return all != null
                && made != null
                && (made.shownHead() < link.host.log().head()
                        || all.all().stream().anyMatch(stream -> !stream.arrivals.isEmpty()));
    }

    private void run() {
        Brokers brokers = null;
        try {
            brokers = new Brokers(link.access);
            while (!closed) {
                tasks.take().run(brokers);
            }
        } catch (Stall stall) {
            observer.accept(new Observation.Ended(stall));
        } catch (InterruptedException _) {
            // It has been closed.
        } catch (RuntimeException e) {
            if (!closed && !(e instanceof KafkaException)) {
                LoggerFactory.getLogger(Feed.class)
                        .error("Reading the topics of source {} failed", link.source.name(), e);
            }
            observer.accept(
                    new Observation.Ended(Check.notNull(brokers, "the brokers").stallFor(e)));
        } finally {
            closed = true;
            Optional.ofNullable(readings).ifPresent(Readings::close);
            Optional.ofNullable(streams).ifPresent(Streams::close);
            // The client would not wait for its own thread.
            var _ = Thread.interrupted();
            Optional.ofNullable(brokers).ifPresent(Brokers::close);
        }
    }

    private void open(Brokers brokers, Standing log) throws Stall {
        brokers.greet();
        if (log.origin() == null) {
            observer.accept(new Observation.Lost("it has none"));
        } else if (log.invalid() == null) {
            observer.accept(new Observation.Opened(null));
        } else if (logged.tables().isEmpty() || logged.resyncs() != link.source.resyncs()) {
            observer.accept(new Observation.Lost(log.invalid()));
        } else {
            throw Stall.stopped(log.invalid() + ". ALTER SOURCE " + link.source.name()
                    + " RESYNC gives up all rows, and reads what the topics still have");
        }
    }

    private Observation.Batch nextBatch(Brokers brokers, Origin origin) throws Stall, InterruptedException {
        Streams all = streams == null ? new Streams(link, brokers, logged, changed::release) : streams;
        streams = all;
        Stall stop = all.stop();
        if (stop != null) {
            throw stop;
        }
        if (all.areBehind(origin)) {
            return takeUp(brokers, all, origin);
        }
        // Capture has taken all the earlier batches.
        catchUps.removeIf(
                each -> (each.stream.lagBehind(each.ends) == 0 || !all.all().contains(each.stream))
                        && each.done.complete(true));
        Batches made = Check.notNull(batches, "the batches");
        long deadline = System.nanoTime() + BATCH_NANOS;
        while (!made.isReady() && expedited.get() <= numbering.head() && deadline - System.nanoTime() > 0) {
            var _ = changed.tryAcquire(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
            changed.drainPermits();
        }
        numbering.reach(expedited.get());
        return made.make();
    }

    private Observation.Batch takeUp(Brokers brokers, Streams all, Origin origin) throws Stall {
        TopicTables known = TopicTables.of(origin);
        RowBuilder notes = new RowBuilder();
        TopicTables tables = all.follow(known, notes);
        Observation.Described described = tables.revision() == known.revision()
                ? null
                : new Observation.Described(originOf(tables, origin.resyncs()), Set.of(), numbering.head());
        if (described != null || notes.length() > 0) {
            numbering.commit(0, notes);
        }
        Stall stop = all.stop();
        if (stop == null) {
            Readings reader = readings == null ? new Readings(brokers, all.topics(), changed::release) : readings;
            reader.follow(all.topics());
            batches = batches == null ? new Batches(link, brokers, all, reader, numbering) : batches;
            readings = reader;
        } else if (described == null
                && notes.length() == 0
                && batches == null
                && all.places().stopsAs(logged)) {
            throw stop;
        }
        // A stop comes after this batch, which logs its loss.
        return new Observation.Batch(
                null, described, List.of(numbering.take(all.places().toCursor()), all.backlog(Cut.NONE)), 0);
    }

    private Origin originOf(TopicTables tables, long resyncs) {
        return new Origin(HISTORY, resyncs, numbering.head(), tables.encode(), new byte[0]);
    }
}
