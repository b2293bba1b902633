package io.freshet.controller;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ExpiryRule;
import io.freshet.controller.moments.ExpiryTime;
import io.freshet.controller.protocol.ControllerCalls;
import io.freshet.core.Check;
import io.freshet.core.ClusterVersion;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.ExpiryOrder;
import io.freshet.source.SourceProbe;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells each source that has tables which expire what their rules are, and what time it is. */
final class ExpiryOrders {
    private static final Logger LOG = LoggerFactory.getLogger(ExpiryOrders.class);
    private static final Duration PERIOD = Duration.ofMillis(250);

    /** A reboot of all voters' machines makes expiry late by so much more than it lasts. */
    private static final Duration MARK_PERIOD = Duration.ofSeconds(1);

    private static final long NOTABLE_SECONDS = 10;

    private final Env env;
    private final Supplier<Catalog> catalogs;
    private final Map<String, SourceProbe> probes;
    private final ExpiryTime time;
    private final BiConsumer<Command, Runnable> proposer;
    private final Gauge behind;
    private final Timer ticker;
    /** A source that has lost its last rule stays, and is told that it has none. */
    private final Map<String, List<ExpiryRule>> bySource = new TreeMap<>();

    private long version = -1;
    private boolean hasRules;
    private boolean wasBehind;
    private long markDueNanos;

    ExpiryOrders(
            Env env,
            Supplier<Catalog> catalogs,
            Map<String, SourceProbe> probes,
            ExpiryTime time,
            BiConsumer<Command, Runnable> proposer) {
        this.env = env;
        this.catalogs = catalogs;
        this.probes = probes;
        this.time = time;
        this.proposer = proposer;
        this.markDueNanos = env.nanoTime();
        this.behind = Gauge.builder("freshet.expiry.behind.seconds", this::behindSeconds)
                .description("How much later than by the cluster's time rows expire")
                .register(env.metrics());
        this.ticker = env.every(PERIOD, this::send);
    }

    void close() {
        ticker.cancel();
        env.metrics().remove(behind);
    }

    /** Why rows go late, if they do. */
    String describe() {
        long seconds = behindSeconds();
        return seconds < NOTABLE_SECONDS
                ? ""
                : "rows expire " + seconds + " s late, since the clocks have leapt or all machines were off."
                        + " If the clocks are right, run freshet accept-time";
    }

    void acceptTime(Consumer<ControllerCalls.Reply> reply) {
        time.accept()
                .ifPresentOrElse(
                        now -> mark(() -> reply.accept(new ControllerCalls.TimeAccepted(now))),
                        () -> reply.accept(
                                new ControllerCalls.Rejected(
                                        new SqlError(
                                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                                "the cluster's time has yet to follow the clocks: put them right, or try again later"))));
    }

    private long behindSeconds() {
        return hasRules ? TimeUnit.MICROSECONDS.toSeconds(time.behindMicros()) : 0;
    }

    private void send() {
        Catalog catalog = catalogs.get();
        if (catalog.version() != version) {
            version = catalog.version();
            List<ExpiryRule> rules = ExpiryRule.allIn(catalog);
            hasRules = !rules.isEmpty();
            bySource.replaceAll((_, _) -> List.of());
            bySource.putAll(rules.stream()
                    .collect(Collectors.groupingBy(rule -> rule.table().source())));
            bySource.keySet().retainAll(probes.keySet());
        }
        time.read(hasRules).ifPresent(this::send);
    }

    private void send(long now) {
        bySource.forEach((source, rules) ->
                Check.notNull(probes.get(source), "the probe").expire(new ExpiryOrder(rules, now)));
        if (hasRules && env.nanoTime() - markDueNanos >= 0 && ClusterVersion.spoken() >= 8) {
            mark(() -> {});
        }
        boolean isBehind = behindSeconds() >= NOTABLE_SECONDS;
        if (isBehind && !wasBehind) {
            LOG.warn("From now on, {}.", describe());
        }
        wasBehind = isBehind;
    }

    private void mark(Runnable then) {
        markDueNanos = env.nanoTime() + MARK_PERIOD.toNanos();
        proposer.accept(new Command.MarkExpiryClock(time.mark()), then);
    }
}
