package io.freshet.capture.follow;

import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.SourceStatus;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A source's gauges, which only the leader of its log has. */
final class SourceMeters implements AutoCloseable {
    private final MeterRegistry registry;
    private final SourceDef source;
    private final List<Meter> meters = new ArrayList<>();
    private volatile SourceStatus status = SourceStatus.starting();
    private volatile long head;

    SourceMeters(MeterRegistry registry, SourceDef source, boolean countsBytes) {
        this.registry = registry;
        this.source = source;
        add(
                "streaming",
                "1 while changes are being decoded",
                () -> status.state() == SourceStatus.State.STREAMING ? 1 : 0);
        add(
                "stopped",
                "1 while the source waits for an operator",
                () -> status.state() == SourceStatus.State.STOPPED ? 1 : 0);

        add("snapshot.percent", "How far the snapshot in progress is", () -> status.snapshotPercent());
        add("head", "The position that the source has been captured up to", () -> head);
        if (!countsBytes) {
            return;
        }
        add("slot.bytes", "The most log that a server keeps for the source's slot", () -> status.slotBytes());
        add("replayed", "The position that the decoded server has replayed", () -> status.replayed());
        add("lag.bytes", "The primary's log that is not yet captured", () -> {
            SourceStatus.Primary primary = status.primary();
            return primary == null || head == 0 ? 0 : Math.max(0, primary.position() - head);
        });
    }

    void show(SourceStatus latest, long latestHead) {
        status = latest;
        head = latestHead;
    }

    @Override
    public void close() {
        meters.forEach(registry::remove);
    }

    private void add(String name, String description, Supplier<Number> value) {
        meters.add(Gauge.builder("freshet." + source.kind() + "." + name, value)
                .description(description)
                .tag("source", source.name())
                .register(registry));
    }
}
