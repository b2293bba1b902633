package io.freshet.postgres.probe;

import io.freshet.source.BigTransaction;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a primary's log has been taken, for jobs that keep pace. A position counts once the stream has passed it, the draft has then
 * stopped growing, and the views have computed that. Drafts are logged behind the stream, so only their standing still shows that they are level.
 */
final class PacedPosition {
    /** More than lies between two reports of a draft. */
    private static final long QUIET_NANOS = Duration.ofMillis(150).toNanos();

    private record Passed(long position, long nanos) {}

    private final Deque<Passed> passed = new ArrayDeque<>();
    private @Nullable BigTransaction draft;
    private long grewNanos;
    private long computedThrough;

    /** The latest position that the stream passed long enough ago. */
    private long streamed;

    private long paced;

    void onPassed(long position, long nanos) {
        passed.add(new Passed(position, nanos));
    }

    void onDrafts(List<BigTransaction> open, long nanos) {
        BigTransaction latest = open.isEmpty() ? null : open.getFirst();
        if (latest != null && (draft == null || !draft.id().equals(latest.id()))) {
            computedThrough = 0;
        }
        grewNanos = latest == null || latest.equals(draft) ? grewNanos : nanos;
        draft = latest;
    }

    void onComputed(BigTransaction.Id id, long through) {
        if (draft != null && draft.id().equals(id)) {
            computedThrough = through;
        }
    }

    long at(long nanos) {
        while (!passed.isEmpty() && nanos - passed.getFirst().nanos >= QUIET_NANOS) {
            streamed = passed.removeFirst().position;
        }
        if (draft == null || (nanos - grewNanos >= QUIET_NANOS && computedThrough >= draft.loggedThrough())) {
            paced = streamed;
        }
        return paced;
    }
}
