package io.freshet.postgres.probe;

import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.CaptureLog;
import io.freshet.connect.api.Confidential;
import io.freshet.connect.api.SourceStatus;
import io.freshet.core.Check;
import io.freshet.postgres.server.Timeline;
import io.freshet.postgres.server.Visibility;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.BigTransaction;
import io.freshet.source.SourceProbe;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a PostgreSQL primary twice, and has the source's log judge the readings once it has come that far. Safety rests
 * on that verdict alone, so the hold may be missing, or end at any time.
 */
public final class PostgresProbe implements SourceProbe {
    private static final Duration TICK = Duration.ofMillis(50);
    private static final Duration SILENCE = Duration.ofMillis(300);
    /** The server ends a hold by itself after twice this, at the price of the connection. */
    private static final Duration LONGEST_HOLD = Duration.ofMillis(50);
    /** A hold that can't be taken has delayed commits for nothing, so the next waits: longer each time, up to this. */
    private static final Duration LONGEST_REST = Duration.ofSeconds(2);

    private static final Duration FLUSH_SOON = Duration.ofMillis(10);
    /** Longer than PostgreSQL takes to flush its own records, so that an idle primary is never written to. */
    private static final Duration FLUSH_EVENTUALLY = Duration.ofMillis(450);
    /** Once a commit has slipped past a hold, its transactions are taken to be too long to be armed for each. */
    private static final Duration STAY_ARMED = Duration.ofMinutes(1);

    private static final Duration ARMED_FOR_A_HOLD = Duration.ofMillis(100);

    private static final Duration LATELY = Duration.ofSeconds(2);

    private final Env env;
    private final String source;
    private final long sourceId;
    private final FirstReadings firstReadings;
    private final Line.Factory lines;
    private final CaptureLog capture;
    private final Timer ticker;
    private final PacedPosition pace = new PacedPosition();
    /** The rounds whose verdicts are outstanding, oldest first. */
    private final Set<Round> judging = new LinkedHashSet<>();

    private @Nullable Primary primary;
    private String lastBreak = "";
    private @Nullable Visibility lastJudged;

    private long movedAtNanos;
    private long restUntilNanos;
    private long stayArmedUntilNanos;
    private int holdsMissed;

    public PostgresProbe(
            Env env, SourceDef source, CaptureLog capture, Line.Factory lines, FirstReadings firstReadings) {
        this.env = env;
        this.source = source.name();
        this.sourceId = source.id();
        this.firstReadings = firstReadings;
        this.lines = lines;
        this.capture = capture;
        capture.onStatus(this::followPrimary);
        this.ticker = env.every(TICK, this::tick);
        this.restUntilNanos = env.nanoTime();
        this.stayArmedUntilNanos = env.nanoTime();
        this.movedAtNanos = env.nanoTime() - LATELY.toNanos();
    }

    @Override
    public Attempt begin(Duration hold, LongConsumer position) {
        Round round = new Round(primary != null && primary.isAnswering() ? primary : null);
        round.readFirst(hasHold() && env.nanoTime() - restUntilNanos >= 0 ? hold : Duration.ZERO, position);
        return round;
    }

    @Override
    public void summarize(Duration timeout, Consumer<Optional<Summary>> callback) {
        capture.summarize(timeout, callback);
    }

    @Override
    public void watchBigTransactions(Consumer<List<BigTransaction>> listener) {
        capture.watchBigTransactions(open -> {
            pace.onDrafts(open, env.nanoTime());
            listener.accept(open);
        });
    }

    @Override
    public void noteComputed(BigTransaction.Id id, long through) {
        pace.onComputed(id, through);
    }

    @Override
    public boolean isBeingRead() {
        return capture.isStreaming() && primary != null && primary.isAnswering();
    }

    @Override
    public boolean isResponsive() {
        return isBeingRead() && capture.takesReadings();
    }

    @Override
    public @Nullable String trouble() {
        SourceStatus status = capture.status();
        if (status == null || status.trouble() != null) {
            return capture.trouble();
        }
        if (primary == null || !primary.isAnswering()) {
            return "whose primary doesn't answer" + lastBreak;
        }
        Round oldest = judging.isEmpty() ? null : judging.iterator().next();
        if (oldest == null || !isOlder(oldest.judgingSinceNanos, SILENCE)) {
            return null;
        }
        String decoding = Confidential.mark(String.valueOf(status.decoding()));
        return status.replayed() < oldest.position
                ? "whose standby " + decoding + " has yet to replay what the primary has committed"
                : "whose changes are being decoded from " + decoding;
    }

    @Override
    public @Nullable String remedy() {
        if (isOlder(movedAtNanos, LATELY)) {
            return null;
        }
        return hasHold()
                ? "a slow commit or a prepared transaction in " + source
                        + " keeps its hold from working, unless a table has been added since: then run ALTER SOURCE "
                        + source + " INSTALL HOLD again"
                : "run ALTER SOURCE " + source + " INSTALL HOLD";
    }

    @Override
    public boolean holdStopsCommits() {
        return hasHold();
    }

    @Override
    public long transactionRate() {
        return primary == null ? 0 : primary.rate.perSecond();
    }

    @Override
    public void expectHold() {
        if (primary != null && primary.isAnswering()) {
            primary.arm();
        }
    }

    @Override
    public void close() {
        ticker.cancel();
        firstReadings.forget(sourceId);
        capture.close();
        if (primary != null) {
            primary.line.close();
        }
    }

    private boolean hasHold() {
        SourceStatus status = capture.status();
        return status != null && status.primary() != null && status.primary().hasHold();
    }

    private boolean isOlder(long nanos, Duration age) {
        return env.nanoTime() - nanos >= age.toNanos();
    }

    private void tick() {
        followPrimary();
        long paced = pace.at(env.nanoTime());
        if (primary != null && primary.isAnswering()) {
            primary.line.showPace(paced);
        }
        if (primary != null && primary.isAnswering() && isOlder(primary.armedAtNanos, ARMED_FOR_A_HOLD)) {
            primary.disarm();
        }
    }

    private void followPrimary() {
        SourceStatus status = capture.status();
        SourceStatus.Primary named = status == null ? null : status.primary();
        if (named == null || (primary != null && primary.server.equals(named.server()))) {
            return;
        }
        if (primary != null) {
            primary.end();
        }
        primary = new Primary(named.server());
    }

    private void onHoldEnded(boolean inTime) {
        holdsMissed = inTime ? 0 : Math.min(holdsMissed + 1, Byte.SIZE);
        long rest = Math.min(LONGEST_HOLD.toNanos() * ((1L << holdsMissed) - 1), LONGEST_REST.toNanos());
        restUntilNanos = env.nanoTime() + rest;
    }

    /** A line, and what has been read on it. */
    private final class Primary {
        final ServerUrl server;
        final Line line;
        final FlushWatch flushes;
        final TransactionRate rate = new TransactionRate();
        /** When each unanswered reading was asked for. */
        final Deque<Long> askedAtNanos = new ArrayDeque<>();
        /** The rounds that await their second reading. */
        final Set<Round> reading = new LinkedHashSet<>();

        @Nullable
        Timeline timeline;

        long secondReadings;
        boolean holding;
        /** An earlier leader may have left it so. */
        boolean armed = hasHold();

        long armedAtNanos = env.nanoTime();

        Primary(ServerUrl server) {
            this.server = server;
            this.line = lines.open(
                    server,
                    opened -> {
                        timeline = opened;
                        lastBreak = "";
                    },
                    reason -> {
                        lastBreak = " (" + Confidential.mark(reason) + ")";
                        end();
                    });
            this.flushes = new FlushWatch(env, line);
        }

        boolean isAnswering() {
            return timeline != null && (askedAtNanos.isEmpty() || !isOlder(askedAtNanos.getFirst(), SILENCE));
        }

        void arm() {
            armed = true;
            armedAtNanos = env.nanoTime();
            line.arm(true);
        }

        void disarm() {
            if (armed && !holding && env.nanoTime() - stayArmedUntilNanos >= 0) {
                armed = false;
                line.arm(false);
            }
        }

        <T> Consumer<T> timed(Consumer<T> callback) {
            askedAtNanos.add(env.nanoTime());
            return answer -> {
                askedAtNanos.removeFirst();
                callback.accept(answer);
            };
        }

        void end() {
            if (holding) {
                // Too far away to end a hold before the server does, which costs the line.
                onHoldEnded(false);
            }
            primary = null;
            line.close();
            flushes.onBroken();
            List.copyOf(reading).forEach(round -> round.conclude(new Verdict.Moved()));
        }
    }

    private final class Round implements Attempt {
        private final @Nullable Primary on;
        private @Nullable Consumer<Verdict> verdict;
        private @Nullable Consumer<Boolean> afterFlush;
        private @Nullable Timer expiry;
        private boolean mayHold;
        private boolean held;
        private boolean isInstant;
        private boolean over;
        private long position;
        private long othersFirst;
        private long secondReadingsBefore;
        private long judgingSinceNanos;

        Round(@Nullable Primary on) {
            this.on = on;
        }

        void readFirst(Duration hold, LongConsumer callback) {
            if (on == null) {
                return;
            }
            boolean asked = !hold.isZero();
            mayHold = asked;
            on.line.readFirst(asked, on.timed(first -> {
                on.holding = first.held();
                if (asked && !first.held()) {
                    onHoldEnded(false);
                }
                if (!over) {
                    position = first.inserted();
                    firstReadings.note(sourceId, on.server, Check.notNull(on.timeline, "the timeline"), position);
                    held = first.held();
                    secondReadingsBefore = on.secondReadings;
                    expiry = held ? env.schedule(Collections.min(List.of(hold, LONGEST_HOLD)), this::release) : null;
                    callback.accept(position);
                }
            }));
        }

        @Override
        public void confirm(Consumer<Verdict> callback) {
            verdict = callback;
            if (on == null || !on.equals(primary)) {
                env.execute(() -> conclude(new Verdict.Moved()));
                return;
            }
            mayHold = false;
            othersFirst = firstReadings.ofOthers(sourceId);
            on.reading.add(this);
            on.line.readSecond(on.timed(second -> onSecond(on, second)));
        }

        @Override
        public void confirmAsTheInstant(Consumer<Verdict> callback) {
            isInstant = true;
            confirm(callback);
        }

        @Override
        public void abandon() {
            over = true;
            release();
            if (on != null && afterFlush != null) {
                on.flushes.forget(afterFlush);
            }
        }

        private void release() {
            if (expiry != null) {
                expiry.cancel();
            }
            if (mayHold && on != null) {
                mayHold = false;
                on.line.release();
            }
        }

        private void onSecond(Primary read, Line.Second second) {
            read.reading.remove(this);
            read.rate.note(second.visibility().next(), env.nanoTime());
            if (read.holding) {
                read.holding = false;
                onHoldEnded(true);
                read.disarm();
            }
            // Of two attempts that overlap, the earlier instant may have the later position. Only one may count.
            if (read.secondReadings++ != secondReadingsBefore) {
                conclude(new Verdict.Moved());
            } else if (!over) {
                afterFlush = flushed -> {
                    if (flushed) {
                        judge(Check.notNull(read.timeline, "the timeline"), second);
                    } else {
                        conclude(new Verdict.Moved());
                    }
                };
                boolean ended = !second.visibility().equals(lastJudged);
                read.flushes.await(endOf(second), ended ? FLUSH_SOON : FLUSH_EVENTUALLY, afterFlush);
                // A commit is normally flushed before it ends, so this foretells the verdict fairly well.
                tell(new Verdict.Deferred(held, !isInstant && second.flushed() > position));
            }
            read.flushes.onFlushed(second.flushed());
        }

        /** What commits after the instant can't spoil it. */
        private long endOf(Line.Second second) {
            return isInstant ? position : second.inserted();
        }

        private void judge(Timeline timeline, Line.Second second) {
            judging.add(this);
            lastJudged = second.visibility();
            judgingSinceNanos = env.nanoTime();

            PrimaryReadings.Pair pair =
                    new PrimaryReadings.Pair(timeline, position, othersFirst, second.visibility(), endOf(second));
            capture.judge(pair.encode(), judged -> {
                judging.remove(this);
                if (!(judged instanceof Verdict.Moved)) {
                    pace.onPassed(position, env.nanoTime());
                }
                if (judged instanceof Verdict.MovedTo) {
                    movedAtNanos = env.nanoTime();
                    stayArmedUntilNanos = held && second.flushed() > position
                            ? movedAtNanos + STAY_ARMED.toNanos()
                            : stayArmedUntilNanos;
                }
                conclude(judged);
            });
        }

        private void conclude(Verdict last) {
            tell(last);
            abandon();
        }

        private void tell(Verdict next) {
            if (!over && verdict != null) {
                verdict.accept(next);
            }
        }
    }
}
