package io.freshet.source.replica;

import io.freshet.source.log.LogWalk;
import io.freshet.source.wire.ReadProtocol;
import io.freshet.storage.SpillingMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** A read that is being answered, a step at a time. */
interface ActiveRead {
    /** Plans the next step, on the loop. */
    Step nextStep();

    /** Lists what it keeps that may spill. */
    default void forEachMap(Consumer<SpillingMap> visitor) {}

    /** What to do next. */
    sealed interface Step {}

    /** Nothing, until the session's {@link EntryReader} calls back. */
    record AwaitDisk() implements Step {}

    /** Nothing, until more of the log has been replayed. */
    record AwaitLog() implements Step {}

    /** Nothing, until the storage has room. */
    record AwaitRoom() implements Step {}

    record NotKept() implements Step {}

    /**
     * Work that touches nothing of the loop's, and may give a chunk.
     *
     * @param heavy whether it is worth another thread
     */
    record Work(Supplier<Optional<ReadProtocol.Chunk>> work, boolean heavy) implements Step {
        private static final long HEAVY_BYTES = 384 << 10;

        static Work over(List<LogWalk.Span> spans, Supplier<Optional<ReadProtocol.Chunk>> work) {
            return new Work(work, isHeavy(spans));
        }

        private static boolean isHeavy(List<LogWalk.Span> spans) {
            long bytes = 0;
            for (LogWalk.Span span : spans) {
                bytes += span.byteSize();
            }
            return bytes >= HEAVY_BYTES;
        }
    }

    /** The step that {@code plan} makes of the walk's next spans, if it has any or has just finished. */
    static Step walk(LogWalk walk, Function<List<LogWalk.Span>, Step> plan) {
        List<LogWalk.Span> spans = walk.next();
        if (!spans.isEmpty() || walk.isFinished()) {
            return plan.apply(spans);
        }
        return walk.isNotKept() ? new NotKept() : new AwaitDisk();
    }
}
