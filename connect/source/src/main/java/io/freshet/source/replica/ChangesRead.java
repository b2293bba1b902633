package io.freshet.source.replica;

import io.freshet.source.log.Changes;
import io.freshet.source.log.LogWalk;
import io.freshet.source.log.Projector;
import io.freshet.source.wire.ReadProtocol;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The selected changes of a range, as signed rows. Padding can make those far bigger than the log, so a chunk may end at any change. */
final class ChangesRead implements ActiveRead {
    private static final int CHUNK_BYTES = 2 << 20;

    private final LogWalk walk;
    private final Projector projector;

    /** What is left of the walk's last step. */
    private final Deque<Changes> inHand = new ArrayDeque<>();

    /** The range before that step and after it, which is null at the end. */
    private ReadProtocol.LogRange before;

    private ReadProtocol.@Nullable LogRange after;

    /** How many changes from {@link #before} on have been looked at. */
    private long passed;

    /** How many of the next changes the reader has had already. */
    private long toSkip;

    ChangesRead(ReadProtocol.ReadChanges read, LogWalk walk, Projector projector) {
        this.walk = walk;
        this.projector = projector;
        this.before = read.range();
        this.toSkip = read.skipped();
    }

    @Override
    public Step nextStep() {
        if (!inHand.isEmpty()) {
            return new Work(this::nextChunk, true);
        }
        return ActiveRead.walk(walk, spans -> {
            before = after == null ? before : after;
            after = walk.isFinished() ? null : walk.rest();
            passed = 0;
            spans.forEach(span -> inHand.add(span.changes()));
            return Work.over(spans, this::nextChunk);
        });
    }

    private Optional<ReadProtocol.Chunk> nextChunk() {
        while (!inHand.isEmpty() && projector.byteSize() < CHUNK_BYTES) {
            if (!inHand.getFirst().next()) {
                inHand.removeFirst();
                continue;
            }
            passed++;
            if (toSkip > 0) {
                toSkip--;
            } else {
                projector.addChange(inHand.getFirst());
            }
        }
        ReadProtocol.Read rest = !inHand.isEmpty()
                ? new ReadProtocol.ReadChanges(before, passed)
                : after == null ? null : new ReadProtocol.ReadChanges(after, toSkip);
        return Optional.of(new ReadProtocol.RowChunk(projector.take(), rest));
    }
}
