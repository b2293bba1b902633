package io.freshet.bench.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.bench.measure.Clock;
import io.freshet.bench.verify.Bag;
import io.freshet.bench.verify.Filter;
import io.freshet.bench.verify.Sample;
import io.freshet.bench.wire.Backoff;
import io.freshet.bench.wire.Loops;
import io.freshet.bench.wire.PgConnection;
import io.freshet.bench.wire.ServerError;
import io.freshet.core.Frontier;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** One dispatcher's subscription. When its connection ends, it resumes with AFTER on another gateway. */
final class Subscriber implements PgConnection.Listener {
    private static final byte TAB = '\t';
    private static final String TOO_OLD_TO_RESUME = "72000";

    private enum Stage {
        LOGGING_IN,
        SETTING,
        SUBSCRIBED
    }

    private final Audience audience;
    private final Run run;
    private final Desk desk;
    private final boolean isProbe;
    /** Sums the lines for the oracle, if this subscriber is one of the sample. */
    private final @Nullable Sum sum;

    private final Backoff backoff = new Backoff();
    private final Failover route;
    private int gateway;
    private @Nullable PgConnection connection;
    private Stage stage = Stage.LOGGING_IN;
    private @Nullable Frontier frontier;
    /** The same as it was sent, with any entries that are no sources. */
    private String shown = "";

    private boolean canResume;
    private boolean hasRows;
    private boolean leftFailedGateway;

    private @Nullable Errand errand;

    /** What to do once a frontier has been reached. */
    private record Errand(Frontier frontier, Runnable action) {}

    /** The sum of a subscription's lines up to its last frontier, and the lines since. */
    private record Sum(Bag closed, Bag open) {}

    Subscriber(Audience audience, Desk desk, int gateway, boolean isProbe, boolean isSampled) {
        this.audience = audience;
        this.run = audience.run();
        this.desk = desk;
        this.gateway = gateway;
        this.route = new Failover(gateway, audience.gateways().shared().size());
        this.isProbe = isProbe;
        this.sum = isSampled ? new Sum(new Bag(), new Bag()) : null;
    }

    void connect() {
        if (audience.hasLeft()) {
            return;
        }
        stage = Stage.LOGGING_IN;
        connection = PgConnection.open(audience.loop(), audience.gateways().pick(gateway), this);
        if (frontier != null) {
            mindSilence();
        }
    }

    void reconnect(Frontier current, Runnable onCurrent) {
        errand = new Errand(current, onCurrent);
        leftFailedGateway = true;
        if (connection != null) {
            connection.close();
        }
    }

    /** Hands the oracle what this subscriber has at its last frontier. */
    void takeSample() {
        if (sum != null && frontier != null) {
            run.findings()
                    .sample(new Sample(
                            Sample.Origin.SUBSCRIBER,
                            desk.view(),
                            desk.filter(),
                            frontier,
                            sum.closed().copy()));
        }
    }

    boolean isAwayFromFailedGateway() {
        return leftFailedGateway;
    }

    @Override
    public boolean isOneOfThousands() {
        return true;
    }

    @Override
    public void ready(@Nullable ServerError error) {
        if (connection == null) {
            return;
        }
        if (error != null || stage == Stage.SUBSCRIBED) {
            ended(error);
            connection.close();
        } else if (stage == Stage.LOGGING_IN && isProbe) {
            stage = Stage.SETTING;
            connection.query("SET freshet.progress_interval = 0");
        } else {
            stage = Stage.SUBSCRIBED;
            String after = canResume ? " AFTER '" + shown + "'" : "";
            connection.query("COPY (SUBSCRIBE " + desk.view() + Filter.where(desk.filter()) + after + ") TO STDOUT");
        }
    }

    @Override
    public void copyLine(ByteBuf line) {
        int start = line.readerIndex();
        int diffAt = line.indexOf(start, line.writerIndex(), TAB) + 1;
        if (line.getByte(diffAt) == '0') {
            shown = line.toString(start, diffAt - 1 - start, UTF_8);
            reached(audience.parseFrontier(shown));
            return;
        }
        hasRows = true;
        if (desk.mustStayEmpty()) {
            run.findings().phantom(desk.view(), line.toString(UTF_8).strip());
        }
        if (sum != null) {
            String[] diffAndRow = line.toString(diffAt, line.writerIndex() - 1 - diffAt, UTF_8)
                    .split("\t", 2);
            sum.open().add(diffAndRow[1], Long.parseLong(diffAndRow[0]));
        }
    }

    @Override
    public void notice(ServerError notice) {
        audience.freshness().noticed(notice.message());
    }

    @Override
    public void closed() {
        leftFailedGateway |= audience.gateways().hasFailed(audience.gateways().pick(gateway));
        if (connection != null) {
            route.follow(
                    connection.parameter("freshet.gateways"),
                    audience.gateways().shared());
        }
        connection = null;
        hasRows = false;
        if (sum != null) {
            sum.open().clear();
        }
        gateway = route.next();
        audience.reconnecting();
        Loops.later(audience.loop(), backoff.nextNanos(), this::connect);
    }

    @Override
    public void broken(Throwable cause) {
        run.supervisor().fail(cause);
    }

    /** The first frontier may take long, since all subscribers start together. So may others while the cluster warms up. */
    private void mindSilence() {
        PgConnection open = connection;
        if (open != null) {
            audience.gateways()
                    .silence()
                    .ifPresent(silence -> open.closeAfterSilence(
                            silence, () -> Clock.now() >= run.meters().window().start()));
        }
    }

    private void ended(@Nullable ServerError error) {
        if (error != null && error.sqlState().equals(TOO_OLD_TO_RESUME)) {
            canResume = false;
        } else if (error != null && !error.isTransient()) {
            if (run.viewsMayChange()) {
                audience.leave();
            } else {
                run.supervisor().fail("a subscription to " + desk.view() + " failed: " + error);
            }
        }
    }

    private void reached(Frontier next) {
        if (frontier == null) {
            audience.started(isProbe, next);
            mindSilence();
        } else if (run.viewsMayChange() && !next.sources().equals(frontier.sources())) {
            audience.leave();
            return;
        } else if (!next.sources().equals(frontier.sources()) || !next.covers(frontier)) {
            run.findings().wrong("a subscription to " + desk.view() + " went from " + frontier + " to " + next);
            return;
        } else {
            time(frontier, next, Clock.now());
        }
        if (sum != null) {
            if (!canResume) {
                sum.closed().clear();
            }
            sum.closed().addAll(sum.open(), 1);
            sum.open().clear();
        }
        backoff.reset();
        frontier = next;
        canResume = true;
        hasRows = false;
        if (errand != null && next.covers(errand.frontier)) {
            errand.action.run();
            errand = null;
        }
    }

    private void time(Frontier previous, Frontier next, long now) {
        if (leftFailedGateway) {
            leftFailedGateway = false;
            audience.timings().arrived(now, () -> {
                run.meters().resumed(previous, next, now);
                if (isProbe) {
                    audience.freshness().probeStartedAt(next);
                }
            });
        } else if (isProbe) {
            audience.timings().arrived(now, () -> audience.freshness().probeReceived(next, now));
        } else if (hasRows && audience.knowsEveryFrontier()) {
            audience.timings().arrived(now, () -> audience.freshness().rowsReceived(previous, next, now));
        }
    }
}
