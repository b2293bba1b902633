package io.freshet.store.serve;

import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.Result;
import io.freshet.store.protocol.ViewDelta;
import io.freshet.store.shard.ShardListener.ForkEvent;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts requests for leases, and counts and logs the steps that a shard refuses. */
final class Audit {
    private static final Logger LOG = LoggerFactory.getLogger(Audit.class);

    private enum Refusal {
        STALE_TOKEN,
        NEGATIVE_COUNT,
        OFF_SCHEDULE,
        OUT_OF_ORDER
    }

    private final MeterRegistry metrics;
    private @Nullable FencingToken lastFenced;

    Audit(MeterRegistry metrics) {
        this.metrics = metrics;
        // A counter that first appears at 1 shows no increase, so an alert would miss its first event.
        Stream.of(Refusal.values()).forEach(this::refusals);
        Stream.of(ForkEvent.BEGUN, ForkEvent.SWITCHED, ForkEvent.DROPPED).forEach(this::forks);
    }

    void noteFork(ForkEvent event) {
        if (event != ForkEvent.NARROWED) {
            forks(event).increment();
        }
    }

    private Counter forks(ForkEvent event) {
        return Counter.builder("freshet.store.forks")
                .description("Forks of views, in which a big change is prepared")
                .tag("event", event.name().toLowerCase(Locale.ROOT))
                .register(metrics);
    }

    void noteAcquire(String worker, Result result) {
        Counter.builder("freshet.store.lease.requests")
                .description("Requests for a lease")
                .tag("granted", String.valueOf(result instanceof Result.Granted))
                .register(metrics)
                .increment();
        if (result instanceof Result.Granted) {
            leaseEvents(worker, "granted").increment();
        }
    }

    void note(String worker, Command.Apply piece, Result result) {
        switch (result) {
            case Result.Fenced _ -> {
                refusals(Refusal.STALE_TOKEN).increment();
                leaseEvents(worker, "fenced").increment();
                // A holder has many pieces in flight, and one line tells the story.
                if (!piece.token().equals(lastFenced)) {
                    lastFenced = piece.token();
                    LOG.info(
                            "Refused a stale delta from {}: {} is no longer current (step to {}, {} bytes)",
                            worker,
                            piece.token(),
                            piece.to().frontier(),
                            ViewDelta.byteSize(piece.deltas()));
                }
            }
            case Result.NegativeCount(String view) -> {
                refusals(Refusal.NEGATIVE_COUNT).increment();
                LOG.error(
                        "Refused a delta from {}: it removes a row that view {} lacks at {}. The view will be"
                                + " recomputed; please report this as a bug",
                        worker,
                        view,
                        piece.to().frontier());
            }
            case Result.OffSchedule(String view) -> {
                refusals(Refusal.OFF_SCHEDULE).increment();
                LOG.error(
                        "Refused a step from {}: view {} can't go to {}. Please report this as a bug.",
                        worker,
                        view,
                        piece.to());
            }
            case Result.OutOfOrder _ -> refusals(Refusal.OUT_OF_ORDER).increment();
            case Result.Applied _,
                    Result.AlreadyApplied _,
                    Result.Granted _,
                    Result.Contested _,
                    Result.NoRoom _,
                    Result.Unfit _ -> {}
        }
    }

    private Counter leaseEvents(String worker, String event) {
        return Counter.builder("freshet.store.lease.events")
                .description("Leases that a worker was granted, and deltas that it sent under one that it had lost")
                .tags("worker", worker, "event", event)
                .register(metrics);
    }

    private Counter refusals(Refusal reason) {
        return Counter.builder("freshet.store.refused.deltas")
                .description("Deltas that a view store refused")
                .tag("reason", reason.name().toLowerCase(Locale.ROOT))
                .register(metrics);
    }
}
