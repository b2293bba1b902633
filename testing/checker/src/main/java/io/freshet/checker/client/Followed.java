package io.freshet.checker.client;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Sighting;
import io.freshet.checker.measure.Meter;
import io.freshet.checker.measure.Wait;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.View;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Another system's server that the cluster follows. A courier commits rounds 1, 2, 3 there, and marks each in a built-in
 * source, so that a view of both shows what was lost, doubled or seen out of order. Its first column is the last round.
 */
abstract class Followed extends Tally implements Meter.Waiter, AutoCloseable {
    static final String MARKS = "carriers.audit_marks";

    /** Its view may stall whenever any other may. */
    private static final Wait WAIT = new Wait(
            Wait.Kind.FRESHNESS,
            Stream.concat(View.SOURCES.stream(), Stream.of(Features.FOLLOWED)).toList());

    private final String source;
    private final NavigableMap<Long, Long> acknowledgedAt = new ConcurrentSkipListMap<>();
    private final AtomicLong seen = new AtomicLong();

    Followed(Context context, String source, View view) {
        super(context, view, Promise.TAKEN_ONCE);
        this.source = source;
    }

    /** The statements that follow the server, and make the view. */
    abstract List<String> definitions();

    /** Commits one round, whatever fails meanwhile. */
    abstract void deliver(long round, Courier courier);

    /** Whether the rounds and the mark can have been seen together. A restored cluster gets no more marks. */
    abstract boolean fitsMark(long[] row);

    abstract void crash();

    abstract void startAgain();

    @Override
    public abstract void close();

    final void acknowledged(long round) {
        acknowledgedAt.put(round, System.nanoTime());
        context.verdict().note(source + " has committed round " + round);
        acknowledgedAt.headMap(seen.get()).clear();
    }

    final boolean hasAllArrived() {
        return acknowledgedAt.higherKey(seen.get()) == null;
    }

    @Override
    final void reached(Sighting sighting, long[] row) {
        context.verdict().check(Promise.REAL_MOMENT, fitsMark(row), () -> sighting + " with " + sighting.rows());
        report(context.meter());
        if (seen.getAndAccumulate(row[0], Math::max) < row[0]) {
            context.verdict().note(source + " shows round " + row[0]);
        }
    }

    @Override
    public final void report(Meter meter) {
        Map.Entry<Long, Long> missing = acknowledgedAt.higherEntry(seen.get());
        if (missing != null) {
            meter.add(WAIT, System.nanoTime() - missing.getValue());
        }
    }

    /** The client that commits the rounds. */
    final class Courier extends Errand {
        private long round;

        Courier() {
            super(Followed.this.context, "courier-" + source, Duration.ofSeconds(5));
        }

        @Override
        void takeTurn() {
            deliver(++round, this);
            Pause.millis(20);
        }

        void mark() {
            persistIn(
                    "INSERT INTO %s AS m VALUES ('%s', %d) ON CONFLICT (source) DO UPDATE SET round = greatest(m.round, %3$d)"
                            .formatted(MARKS, source, round));
        }

        /** Now and then, waits for the round by the other system's own name for it, and must then read it. */
        void readBack(String position) {
            if (round % 20 != 0) {
                return;
            }
            try {
                execute("SELECT freshet.wait_for('%s', '%s')".formatted(source, position));
                Rows rows = Reader.query(connection(), "SELECT round FROM " + view().name());
                context.verdict()
                        .check(
                                Promise.MIN_FRONTIER,
                                rows.counts().containsKey(Long.toString(round)),
                                () -> "%s waited for round %d at %s, and read %s"
                                        .formatted(label(), round, position, rows));
            } catch (SQLException e) {
                failed(e);
                moveOn();
            }
        }
    }
}
