package io.freshet.gateway.limit;

import io.freshet.catalog.ViewDef;
import io.freshet.controller.client.ControllerClient;
import io.freshet.controller.protocol.Watch;
import io.freshet.core.Moment;
import io.freshet.mirror.Mirror;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.store.ViewStatus;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Slows down the writers of a view's tables while it reports that it can't keep up with them, if it has the right to. */
public final class Throttle {
    private static final Logger LOG = LoggerFactory.getLogger(Throttle.class);

    /** How often a limit may change. */
    public static final Duration TICK = Duration.ofMillis(500);

    private record Overrun(ViewDef view, boolean wasMovedOut) {}

    /** That of the worst of some views, with the tables that they read. */
    private record Lag(long nanos, boolean wasMovedOut, Set<Long> tables) {
        /** Views that were moved out count only while no other is overrun. */
        Lag and(Lag other) {
            if (wasMovedOut != other.wasMovedOut) {
                return wasMovedOut ? other : this;
            }
            Set<Long> both = new HashSet<>(tables);
            both.addAll(other.tables);
            return new Lag(Math.max(nanos, other.nanos), wasMovedOut, both);
        }
    }

    private final Env env;
    private final ControllerClient controller;
    private final Mirror mirror;
    private final Map<String, Pace> paces = new ConcurrentHashMap<>();

    /** Starts to watch, on the calling loop. */
    public Throttle(Env env, ControllerClient controller, Mirror mirror) {
        this.env = env;
        this.controller = controller;
        this.mirror = mirror;
        Gauge.builder(
                        "freshet.gateway.throttled.sources",
                        () -> paces.values().stream().filter(Pace::isLimited).count())
                .description("Sources whose writers are being slowed down, because views can't keep up")
                .register(env.metrics());
        if (env.config().get(ClusterSetting.GATEWAY_THROTTLE) == ClusterSetting.Switch.ON) {
            env.every(TICK, this::tick);
        }
    }

    public Pace paceOf(String source) {
        return paces.computeIfAbsent(source, _ -> new Pace());
    }

    private void tick() {
        List<Overrun> overrun = new ArrayList<>();
        for (ViewDef view : controller.catalog().views()) {
            String reason = controller.waitingFor(view.id());
            if (reason != null && Watch.OVERRUNS_BY_WRITES.stream().anyMatch(reason::startsWith)) {
                overrun.add(new Overrun(view, !Watch.OVERRUNS_BY_WRITES.contains(reason)));
            }
        }
        if (overrun.isEmpty()) {
            adjust(overrun, Map.of());
        } else {
            var _ = mirror.statuses().thenAccept(statuses -> env.execute(() -> adjust(overrun, statuses)));
        }
    }

    private void adjust(List<Overrun> overrun, Map<Long, ViewStatus> statuses) {
        Map<String, Lag> lags = new HashMap<>();
        for (Overrun each : overrun) {
            ViewStatus status = statuses.get(each.view().id());
            Moment published = status == null ? null : status.published();
            Set<Long> tables = SlowedTables.of(each.view(), controller.catalog());
            if (published != null && !tables.isEmpty()) {
                Lag lag = new Lag(
                        TimeUnit.MILLISECONDS.toNanos(controller.lagMillis(published)), each.wasMovedOut(), tables);
                each.view().sources().forEach(source -> lags.merge(source, lag, Lag::and));
            }
        }
        paces.forEach((source, pace) -> adjust(source, pace, lags.get(source)));
    }

    private void adjust(String source, Pace pace, @Nullable Lag lag) {
        boolean wasLimited = pace.isLimited();
        if (lag == null) {
            pace.relax(env.nanoTime());
        } else if (lag.wasMovedOut()) {
            pace.tightenUnlessHopeless(env.nanoTime(), lag.nanos(), lag.tables());
        } else {
            pace.tighten(env.nanoTime(), lag.nanos(), lag.tables());
        }
        if (pace.isLimited() && !wasLimited) {
            LOG.warn(
                    "Slowing down commits to {}, whose views can't keep up. Find them in freshet.views, and add workers or simplify them.",
                    source);
        } else if (wasLimited && !pace.isLimited()) {
            LOG.info("Commits to {} are no longer slowed down", source);
        }
    }
}
