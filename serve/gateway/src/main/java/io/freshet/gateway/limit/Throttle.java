package io.freshet.gateway.limit;

import io.freshet.controller.client.ControllerClient;
import io.freshet.controller.protocol.Watch;
import io.freshet.core.Moment;
import io.freshet.mirror.Mirror;
import io.freshet.plan.ViewDef;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.store.ViewStatus;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Slows down the writers of a source while one of its views reports that it can't keep up with them. */
public final class Throttle {
    private static final Logger LOG = LoggerFactory.getLogger(Throttle.class);
    private static final Duration TICK = Duration.ofMillis(500);
    private static final List<String> REASONS = List.of(Watch.OVERRUN, Watch.STORES_OVERRUN);

    private record Overrun(ViewDef view, boolean wasMovedOut) {}

    private record Lag(long nanos, boolean wasMovedOut) {
        static final Comparator<Lag> URGENCY =
                Comparator.comparing(Lag::wasMovedOut).reversed().thenComparingLong(Lag::nanos);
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
            if (reason != null && REASONS.stream().anyMatch(reason::startsWith)) {
                overrun.add(new Overrun(view, !REASONS.contains(reason)));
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
            if (published != null) {
                Lag lag = new Lag(TimeUnit.MILLISECONDS.toNanos(controller.lagMillis(published)), each.wasMovedOut());
                each.view().sources().forEach(source -> lags.merge(source, lag, BinaryOperator.maxBy(Lag.URGENCY)));
            }
        }
        paces.forEach((source, pace) -> adjust(source, pace, lags.get(source)));
    }

    private void adjust(String source, Pace pace, @Nullable Lag lag) {
        boolean wasLimited = pace.isLimited();
        if (lag == null) {
            pace.relax(env.nanoTime());
        } else if (lag.wasMovedOut()) {
            pace.tightenUnlessHopeless(env.nanoTime(), lag.nanos());
        } else {
            pace.tighten(env.nanoTime(), lag.nanos());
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
