package io.freshet.checker.client;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.ReportedLag;
import io.freshet.checker.judge.Sighting;
import io.freshet.checker.measure.Meter;
import io.freshet.checker.measure.Wait;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.View;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Sums a subscription's lines, and resumes on the other gateway after an error or 1.5 s of silence. */
public final class Subscriber extends Client implements Meter.Waiter {
    static final Duration SILENCE = Duration.ofMillis(1500);
    /** No document says how old is too old to resume from, but a frontier that arrived this recently can't be. */
    private static final Duration SURELY_RESUMABLE = Duration.ofSeconds(10);

    private static final Duration VISIT = Duration.ofSeconds(2);

    /** The longest that a frontier may take from a gateway to its subscriber. */
    private static final Duration DELIVERY = Duration.ofSeconds(2);

    /** How the lines arrive. */
    public enum Route {
        COPY,
        CURSOR,
        HTTP
    }

    /** How a subscriber behaves. */
    public enum Style {
        /** Asks for every frontier, and is timed. */
        PROBE,
        /** Watches one branch with the default progress interval, and changes gateway every few seconds. */
        ROAMER,
        /** Asks for every frontier, and is not timed. */
        RESIDENT,
        /** Roams, and watches the whole view. */
        GUEST,
        /** A guest that asks for every step. */
        STEPPER,
        /** Stops reading after its first frontier, until it is woken. */
        SLEEPER;

        boolean roams() {
            return this == ROAMER || this == GUEST || this == STEPPER;
        }
    }

    private final View view;
    private final Route route;
    private final Style style;
    private final @Nullable Integer branch;
    private final Witness witness;
    private final Queue<ReportedLag> lagsOfLaterFrontiers = new ArrayDeque<>();
    private Rows sum = Rows.NONE;
    private boolean canResume;
    private long heardAt;
    private volatile Frontier frontier = Frontier.EMPTY;
    private volatile boolean isAsleep;

    public Subscriber(Context context, View view, Route route, Style style, int home) {
        this(context, view, route, style, home, context.judge()::saw);
    }

    Subscriber(Context context, View view, Route route, Style style, int home, Witness witness) {
        super(context, style + "-" + route + "-" + home, home, SILENCE);
        this.view = view;
        this.witness = witness;
        this.route = route;
        this.style = style;
        this.branch = style == Style.ROAMER ? home : null;
        this.isAsleep = style == Style.SLEEPER;
    }

    public void wake() {
        isAsleep = false;
    }

    /** Whether it has had a frontier that holds all of this one. */
    public boolean hasReached(Frontier least) {
        Frontier reached = frontier;
        return !reached.equals(Frontier.EMPTY) && reached.covers(least);
    }

    @Override
    public void report(Meter meter) {
        Frontier reached = frontier;
        if (style == Style.PROBE && !reached.equals(Frontier.EMPTY) && !isStopping()) {
            long now = System.nanoTime();
            long since = context.judge().staleSince(reached, now);
            List<String> sources = List.copyOf(reached.positions().keySet());
            meter.add(new Wait(isDisplaced() ? Wait.Kind.RESUMED : Wait.Kind.FRESHNESS, sources), now - since);
        }
    }

    @Override
    void takeTurn() throws SQLException, IOException {
        long start = System.nanoTime();
        Frontier least = canResume ? frontier : context.judge().published(view);
        boolean isServed = false;
        try (Feed feed = open()) {
            do {
                Feed.Update update = feed.next();
                if (isServed
                        && update.lags().stream().anyMatch(lag -> lag.millis().isEmpty())) {
                    context.verdict()
                            .broken(
                                    Promise.TRUE_LAG,
                                    label() + " has a frontier, and is told only a lower bound of its lag");
                } else if (isServed && style == Style.PROBE) {
                    passOnLags(update);
                }
                received(update, least);
                isServed = true;
                least = frontier;
                while (isAsleep && !isStopping()) {
                    Pause.millis(100);
                }
            } while (!isStopping() && !wantsToLeave(start));
        } catch (SQLException e) {
            if (!stateOf(e).equals(TOO_OLD)) {
                throw e;
            }
            startOver(e, isServed);
        }
        if (style.roams()) {
            moveOn();
        }
    }

    private boolean wantsToLeave(long start) {
        return style.roams() ? System.nanoTime() - start > VISIT.toNanos() : isHomesick();
    }

    private Feed open() throws SQLException, IOException {
        Feed.Request request = new Feed.Request(
                view, branch, canResume ? frontier : null, style.roams() ? 1000 : 0, style == Style.STEPPER);
        return switch (route) {
            case COPY -> SqlFeed.copy(this, request);
            case CURSOR -> SqlFeed.cursor(this, request);
            case HTTP -> new EventFeed(this, request, SILENCE);
        };
    }

    /**
     * A notice names no frontier. It is about the last that was closed, unless a later one comes next. Then the view may
     * be many ahead, but not beyond those that have arrived once a subscriber must have caught up with it.
     */
    private void passOnLags(Feed.Update update) {
        ReportedLag.Route by = route == Route.HTTP ? ReportedLag.Route.HTTP_EVENT : ReportedLag.Route.SQL_NOTICE;
        for (int i = 0; i < update.lags().size(); i++) {
            Feed.Lag lag = update.lags().get(i);
            ReportedLag report = new ReportedLag(
                    label(),
                    by,
                    view.name(),
                    frontier,
                    frontier,
                    lag.millis().orElseThrow(),
                    lag.notBefore(),
                    lag.notAfter());
            if (i == update.lags().size() - 1 && !update.frontier().equals(frontier)) {
                lagsOfLaterFrontiers.add(report);
            } else {
                context.judge().told(report);
            }
        }
        while (!lagsOfLaterFrontiers.isEmpty()
                && System.nanoTime() - lagsOfLaterFrontiers.element().notAfter() > DELIVERY.toNanos()) {
            context.judge().told(lagsOfLaterFrontiers.remove().upTo(update.frontier()));
        }
    }

    private void received(Feed.Update update, Frontier least) {
        report(context.meter());
        sum = (canResume ? sum : Rows.NONE).plus(update.changes(), 1);
        frontier = update.frontier();
        canResume = true;
        heardAt = System.nanoTime();
        if (frontier.covers(context.judge().published(view))) {
            served();
        }
        witness.saw(sighting(), Promise.FORWARD, least);
    }

    private Sighting sighting() {
        return new Sighting(label(), view, branch, frontier, sum);
    }

    private void startOver(SQLException refusal, boolean wasServed) {
        Duration age = Duration.ofNanos(System.nanoTime() - heardAt);
        context.verdict()
                .check(
                        Promise.RESUMABLE,
                        style == Style.SLEEPER
                                || context.judge().wasRestoredSince(heardAt)
                                || age.compareTo(SURELY_RESUMABLE) > 0
                                || (!wasServed && witness.excusesRefusal(sighting())),
                        () -> "%s can't resume %s from %s, which it got %d ms ago: %s"
                                .formatted(label(), view.name(), frontier, age.toMillis(), refusal.getMessage()));
        disconnect();
        canResume = false;
        witness.startedOver();
    }
}
