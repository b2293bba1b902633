package io.freshet.controller;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ExpiryRule;
import io.freshet.controller.moments.MomentClock;
import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.ExpiryOrder;
import io.freshet.source.SourceProbe;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Tells each source that has tables which expire what their rules are, and what time it is. */
final class ExpiryOrders {
    private static final Duration PERIOD = Duration.ofMillis(250);

    private final Supplier<Catalog> catalogs;
    private final Map<String, SourceProbe> probes;
    private final MomentClock clock;
    private final Timer ticker;
    /** A source that has lost its last rule stays, and is told that it has none. */
    private final Map<String, List<ExpiryRule>> bySource = new TreeMap<>();

    private long version = -1;

    ExpiryOrders(Env env, Supplier<Catalog> catalogs, Map<String, SourceProbe> probes, MomentClock clock) {
        this.catalogs = catalogs;
        this.probes = probes;
        this.clock = clock;
        this.ticker = env.every(PERIOD, this::send);
    }

    void close() {
        ticker.cancel();
    }

    private void send() {
        Catalog catalog = catalogs.get();
        if (catalog.version() != version) {
            version = catalog.version();
            bySource.replaceAll((_, _) -> List.of());
            bySource.putAll(ExpiryRule.allIn(catalog).stream()
                    .collect(Collectors.groupingBy(rule -> rule.table().source())));
            bySource.keySet().retainAll(probes.keySet());
        }
        if (!bySource.isEmpty()) {
            clock.surelyPastMicros()
                    .ifPresent(now -> bySource.forEach((source, rules) ->
                            Check.notNull(probes.get(source), "the probe").expire(new ExpiryOrder(rules, now))));
        }
    }
}
