package io.freshet.kafka.feed;

import io.freshet.catalog.SourceDef;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;

/** A source's own meters, which only the leader of its log has. Any thread may use them. */
final class Tallies implements AutoCloseable {
    private final MeterRegistry registry;
    private final Counter records;
    private final Counter bad;
    private final Meter lag;
    private volatile long lagRecords;

    Tallies(MeterRegistry registry, SourceDef source) {
        this.registry = registry;
        this.records = Counter.builder("freshet.kafka.records")
                .description("Records that have been read")
                .tag("source", source.name())
                .register(registry);
        this.bad = Counter.builder("freshet.kafka.bad.records")
                .description("Records that have gone to a table of errors")
                .tag("source", source.name())
                .register(registry);
        this.lag = Gauge.builder("freshet.kafka.lag.records", () -> lagRecords)
                .description("Stable offsets that have yet to be read")
                .tag("source", source.name())
                .register(registry);
    }

    void count(int read, int refused) {
        records.increment(read);
        bad.increment(refused);
    }

    void lagBy(long offsets) {
        lagRecords = offsets;
    }

    @Override
    public void close() {
        List.of(records, bad, lag).forEach(registry::remove);
    }
}
