package io.freshet.kafka.feed;

import io.freshet.connect.api.Change;
import io.freshet.connect.api.Numbering;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Stall;
import io.freshet.connect.api.Standing;
import io.freshet.core.row.RowBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Makes the stream's batches: for each {@link Cut} in turn, the records before it. It belongs to its connection's thread. */
final class Batches {
    /** Of records. Their rows take a third of that or less. */
    private static final long BATCH_BYTES = 8 << 20;

    private static final long STUCK_NANOS = Brokers.PATIENCE.toNanos();

    /** How long a loss waits for the other partitions' verdicts, so that one RESYNC accepts all that one fault has done. */
    private static final long DOUBT_NANOS = Duration.ofSeconds(2).toNanos();

    private final KafkaLink link;
    private final Brokers brokers;
    private final Streams streams;
    private final Readings readings;
    private final Numbering numbering;
    private final RowBuilder edits = new RowBuilder();
    private Cut passed = Cut.NONE;
    private @Nullable Long lostAtNanos;
    private long ticket;
    private int turn;
    private volatile long shownHead = -1;

    Batches(KafkaLink link, Brokers brokers, Streams streams, Readings readings, Numbering numbering) {
        this.link = link;
        this.brokers = brokers;
        this.streams = streams;
        this.readings = readings;
        this.numbering = numbering;
    }

    /** The position of the last cut that a probe had asked for. Any thread may ask. */
    long shownHead() {
        return shownHead;
    }

    /** Whether the next cut is at hand, or so many records are that they should not wait for it. */
    boolean isReady() throws Stall {
        Stall failure = readings.failure();
        if (failure != null) {
            throw failure;
        }
        noteLosses();
        Cut cut = next();
        boolean hasAll = !readings.pending().isEmpty();
        boolean isPressed = false;
        for (TableStream stream : streams.all()) {
            long[] ends = cut.endsOf(stream.topic.name());
            Arrivals arrivals = stream.arrivals;
            stream.fetcher.check();
            stream.fetcher.follow(readings.latest().leadersOf(stream.topic.name()));
            arrivals.want(ends);
            hasAll &= !stream.isAwaited() || arrivals.hasFetched(cut);
            if (stream.place().loss() != null || (arrivals.isFilling() && arrivals.holdsAnyBefore(ends))) {
                isPressed = true;
            } else if (arrivals.isFilling() && readings.pending().isEmpty()) {
                readings.hurry();
            } else if (stream.stuckNanos(cut) > STUCK_NANOS) {
                throw Stall.waiting("the brokers send no records of topic " + stream.topic.name());
            }
        }
        return hasAll || isPressed;
    }

    Observation.Batch make() throws Stall {
        List<Change> changes = new ArrayList<>();
        // An older broker is asked for a topic by its name, which may have passed to another.
        List<String> ids = streams.all().stream()
                .filter(stream -> !stream.arrivals.isEmpty())
                .map(stream -> stream.topic.id())
                .toList();
        Brokers.Pending<?> sameTopics = ids.isEmpty() ? null : brokers.sizes(ids);
        take(changes);
        if (sameTopics != null) {
            sameTopics.await();
        }
        changes.add(numbering.take(streams.places().toCursor()));
        changes.add(streams.backlog(readings.latest()));
        return new Observation.Batch(null, null, changes, ticket);
    }

    private void noteLosses() throws Stall {
        if (streams.all().stream().allMatch(stream -> stream.arrivals.losses().isEmpty())) {
            return;
        }
        long since = Objects.requireNonNullElseGet(lostAtNanos, System::nanoTime);
        lostAtNanos = since;
        if (System.nanoTime() - since > DOUBT_NANOS
                || streams.all().stream().noneMatch(stream -> stream.arrivals.isInDoubt())) {
            for (TableStream stream : streams.all()) {
                stream.noteLosses();
            }
        }
    }

    private Cut next() {
        Deque<Cut> pending = readings.pending();
        // One that nobody has asked for gives way to a later one.
        for (Iterator<Cut> cuts = pending.iterator();
                cuts.hasNext() && cuts.next().probes().isEmpty() && cuts.hasNext(); ) {
            cuts.remove();
        }
        return Objects.requireNonNullElse(pending.peek(), passed);
    }

    private void take(List<Change> changes) throws Stall {
        List<TableStream> order = new ArrayList<>(streams.all());
        Collections.rotate(order, turn++);
        order.sort(Comparator.comparing(stream -> !stream.isAwaited()));
        long room = BATCH_BYTES;
        long changeBytes = Standing.MOST_CHANGE_BYTES;
        while (room > 0 && changeBytes > 0) {
            boolean isPending = !readings.pending().isEmpty();
            Cut cut = isPending ? next() : passed;
            for (TableStream stream : order) {
                // A put's change has the row that it replaces.
                long oldRow = stream.spec.isKeyed()
                        ? link.host.log().widestRow(stream.spec.table().id()) + 1L
                        : 1;
                long before = stream.place().serial();
                long took =
                        stream.take(cut.endsOf(stream.topic.name()), room, Math.ceilDiv(changeBytes, oldRow), edits);
                if (took < 0) {
                    truncate(stream, changes);
                    return;
                }
                room -= took;
                changeBytes -= oldRow * (stream.place().serial() - before);
            }
            commit();
            if (!isPending || !order.stream().allMatch(stream -> !stream.isAwaited() || stream.isAt(cut))) {
                return;
            }
            pass(cut);
        }
    }

    private void pass(Cut cut) {
        boolean isSpoiled = streams.all().stream().anyMatch(stream -> stream.isWhole() && stream.spoils(cut));
        boolean isSplit = streams.wholeness.isSplitBy(
                cut,
                streams.topics(),
                streams.all().stream()
                        .filter(TableStream::isWhole)
                        .map(stream -> stream.topic.name())
                        .collect(Collectors.toSet()));
        for (Probe probe : cut.probes()) {
            if (isSpoiled || isSplit) {
                probe.giveUp();
            }
            probe.onReached(numbering.head());
            ticket = probe.ticket;
            shownHead = isSplit ? shownHead : numbering.head();
        }
        streams.all().forEach(stream -> stream.onPassed(cut));
        passed = readings.pending().remove();
    }

    private void truncate(TableStream stream, List<Change> changes) {
        commit();
        changes.add(numbering.take(streams.places().toCursor()));
        stream.passTruncation();
        changes.add(new Change.Truncation(stream.spec.table().id(), numbering.head() + 1));
        changes.add(numbering.seal(0, streams.places().toCursor()));
    }

    private void commit() {
        if (edits.length() > 0) {
            numbering.commit(0, edits);
            edits.clear();
        }
    }
}
