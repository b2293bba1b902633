package io.freshet.controller.placement;

import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.SourceProbe;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** How many rows each table had when its source was last asked. It sizes runs, and affects no answer. */
public final class TableSizes {
    private static final Duration PERIOD = Duration.ofSeconds(2);

    private final Map<String, SourceProbe> probes;
    private final Map<Long, Long> rows = new HashMap<>();
    private final Timer ticker;

    public TableSizes(Env env, Map<String, SourceProbe> probes) {
        this.probes = probes;
        this.ticker = env.every(PERIOD, this::refresh);
        refresh();
    }

    public void refresh() {
        for (SourceProbe probe : probes.values()) {
            probe.summarize(PERIOD, answer -> answer.ifPresent(summary -> rows.putAll(summary.rowCounts())));
        }
    }

    public Map<Long, Long> rows() {
        return Collections.unmodifiableMap(rows);
    }

    public void close() {
        ticker.cancel();
    }
}
