package io.freshet.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.mirror.Oracle.Row;
import io.freshet.mirror.Oracle.Where;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A subscriber that checks the sum of its updates against the oracle at every frontier. */
final class Dispatcher {
    final ViewDef view;
    final List<Update> updates = new ArrayList<>();
    private final StoreCluster cluster;
    private final Where where;
    private final Duration interval;
    private final Map<Row, Long> rows = new LinkedHashMap<>();
    private Subscription subscription;
    private Moment moment;
    private SqlState failure;
    private boolean reading = true;
    private SubscriptionRequest.Steps steps = SubscriptionRequest.Steps.MERGED;
    private Duration worstLag = Duration.ZERO;

    Dispatcher(StoreCluster cluster, ViewDef view, Where where, Duration interval) {
        this.cluster = cluster;
        this.view = view;
        this.where = where;
        this.interval = interval;
    }

    /** Subscribes through this gateway, resuming after the last frontier if there is one. */
    Dispatcher connect(int gateway) {
        return connect(gateway, moment == null ? null : moment.frontier());
    }

    Dispatcher connect(int gateway, Frontier after) {
        disconnect();
        failure = null;
        if (after == null) {
            rows.clear();
            moment = null;
        }
        subscription = cluster.mirror(gateway)
                .subscribe(new SubscriptionRequest(view, where.expr(), after, Frontier.EMPTY, interval, steps), () -> {
                    cluster.noteWake();
                    cluster.sim.after(Duration.ZERO, this::pull);
                });
        return this;
    }

    Dispatcher needing(SubscriptionRequest.Steps needed) {
        steps = needed;
        return this;
    }

    boolean isSlowed() {
        return subscription.isSlowed();
    }

    void disconnect() {
        if (subscription != null) {
            subscription.close();
            subscription = null;
        }
    }

    void setReading(boolean isReading) {
        reading = isReading;
        pull();
    }

    Moment moment() {
        return moment;
    }

    SqlState failure() {
        return failure;
    }

    boolean isCurrent() {
        return moment != null
                && failure == null
                && lag().compareTo(Duration.ofMillis(100).plus(interval)) < 0;
    }

    /** The longest that it has been behind since the last call. */
    Duration takeWorstLag() {
        noteLag();
        Duration worst = worstLag;
        worstLag = Duration.ZERO;
        return worst;
    }

    private Duration lag() {
        return cluster.sim.elapsed().minus(Duration.ofNanos(moment.tickMicros() * 1000));
    }

    private void noteLag() {
        if (moment != null && lag().compareTo(worstLag) > 0) {
            worstLag = lag();
        }
    }

    private void pull() {
        try {
            while (reading && subscription != null && failure == null) {
                Update update = subscription.poll();
                if (update == null) {
                    return;
                }
                accept(update);
            }
        } catch (SqlException e) {
            failure = e.state();
        }
    }

    private void accept(Update update) {
        noteLag();
        long position = StoreCluster.position(update.moment());
        if (moment != null) {
            assertThat(position).isGreaterThanOrEqualTo(StoreCluster.position(moment));
        }
        Oracle.decode(update.changes()).forEach((row, diff) -> Oracle.add(rows, row, diff));
        assertThat(Oracle.fails(view, position)).isFalse();
        assertThat(rows).as("%s at %d", view.name(), position).isEqualTo(Oracle.contents(view, position, where));
        moment = update.moment();
        updates.add(update);
    }
}
