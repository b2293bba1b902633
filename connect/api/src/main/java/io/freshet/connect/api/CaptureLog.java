package io.freshet.connect.api;

import io.freshet.source.BigTransaction;
import io.freshet.source.ExpiryOrder;
import io.freshet.source.SourceProbe;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The leader of a source's log, as its probe sees it. It belongs to the probe's loop. */
public interface CaptureLog {
    /** What the leader last said, or null if none answers. */
    @Nullable
    SourceStatus status();

    default boolean isStreaming() {
        SourceStatus status = status();
        return status != null && status.state() == SourceStatus.State.STREAMING;
    }

    /** As {@link SourceProbe#trouble}, as far as capture knows. */
    default @Nullable String trouble() {
        SourceStatus status = status();
        if (status == null) {
            return "whose capture nodes have no leader (a new source needs all three of them up)";
        }
        return status.trouble() == null ? null : "where " + status.trouble();
    }

    /** False while so many readings await their verdicts that another pair is of no use. */
    boolean takesReadings();

    /** Runs the task whenever the leader reports another status. */
    void onStatus(Runnable task);

    /**
     * Sends a pair of readings to the leader's {@linkplain Connector.Link#probe link}, in the connector's own bytes. The verdict comes
     * exactly once: when the log has come that far, or the leader is lost. {@link ProbeReadings#whenTaken} sends a deferral before it.
     */
    void judge(byte[] readings, Consumer<SourceProbe.Verdict> callback);

    /** As {@link SourceProbe#summarize}, but the head is the log's, which trails the upstream's. */
    void summarize(Duration timeout, Consumer<Optional<SourceProbe.Summary>> callback);

    /** As {@link SourceProbe#watchBigTransactions}, but no seal waits. */
    default void watchBigTransactions(Consumer<List<BigTransaction>> listener) {}

    /** As {@link SourceProbe#expire}. */
    default void expire(ExpiryOrder order) {}

    void close();
}
