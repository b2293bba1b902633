package io.freshet.store.serve;

import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.Result;
import io.freshet.store.protocol.ViewDelta;
import io.micrometer.core.instrument.MeterRegistry;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts requests for leases, and counts and logs the steps that a shard refuses. */
final class Audit {
    private static final Logger LOG = LoggerFactory.getLogger(Audit.class);

    private final MeterRegistry metrics;
    private @Nullable FencingToken lastFenced;

    Audit(MeterRegistry metrics) {
        this.metrics = metrics;
    }

    void noteAcquire(Result result) {
        metrics.counter("freshet.store.lease.requests", "granted", String.valueOf(result instanceof Result.Granted))
                .increment();
    }

    void note(String worker, Command.Apply piece, Result result) {
        switch (result) {
            case Result.Fenced _ -> {
                count("stale_token");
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
                count("negative_count");
                LOG.error(
                        "Refused a delta from {}: it removes a row that view {} lacks at {}. The view will be"
                                + " recomputed; please report this as a bug",
                        worker,
                        view,
                        piece.to().frontier());
            }
            case Result.OffSchedule(String view) -> {
                count("off_schedule");
                LOG.error("Refused a step from {}: view {} can't go to {}", worker, view, piece.to());
            }
            case Result.OutOfOrder _ -> count("out_of_order");
            case Result.Applied _, Result.AlreadyApplied _, Result.Granted _, Result.Contested _ -> {}
        }
    }

    private void count(String reason) {
        metrics.counter("freshet.store.refused.deltas", "reason", reason).increment();
    }
}
