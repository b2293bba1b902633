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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Slows down the writers of a source while one of its views reports that it can't keep up with them. */
public final class Throttle {
    private static final Logger LOG = LoggerFactory.getLogger(Throttle.class);
    private static final Duration TICK = Duration.ofMillis(500);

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
        List<ViewDef> overrun = controller.catalog().views().stream()
                .filter(view -> Watch.OVERRUN.equals(controller.waitingFor(view.id())))
                .toList();
        if (overrun.isEmpty()) {
            adjust(overrun, Map.of());
        } else {
            var _ = mirror.statuses().thenAccept(statuses -> env.execute(() -> adjust(overrun, statuses)));
        }
    }

    private void adjust(List<ViewDef> overrun, Map<Long, ViewStatus> statuses) {
        Map<String, Long> lagMillis = new HashMap<>();
        for (ViewDef view : overrun) {
            ViewStatus status = statuses.get(view.id());
            Moment published = status == null ? null : status.published();
            if (published != null) {
                view.sources().forEach(source -> lagMillis.merge(source, controller.lagMillis(published), Math::max));
            }
        }
        paces.forEach((source, pace) -> adjust(source, pace, lagMillis.get(source)));
    }

    private void adjust(String source, Pace pace, @Nullable Long lagMillis) {
        boolean wasLimited = pace.isLimited();
        if (lagMillis == null) {
            pace.relax(env.nanoTime());
        } else {
            pace.tighten(env.nanoTime(), TimeUnit.MILLISECONDS.toNanos(lagMillis));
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
