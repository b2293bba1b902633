package io.freshet.source.replica;

import io.freshet.source.wire.ReadProtocol;
import java.util.Optional;
import java.util.function.Supplier;

/** The selected changes of a range, as signed rows. */
record ChangesRead(LogWalk walk, Projector projector, ChangeIndexes indexes) implements ActiveRead {
    @Override
    public Step nextStep() {
        return ActiveRead.walk(walk, spans -> {
            ReadProtocol.Read rest = walk.isFinished() ? null : new ReadProtocol.ReadChanges(walk.rest());
            // The indexes belong to the loop. With them even a big step is little work, since it is only a range's
            // part.
            boolean indexed = spans.stream().allMatch(span -> ChangeIndexes.suits(span, projector));
            Supplier<Optional<ReadProtocol.Chunk>> work = () -> {
                for (LogWalk.Span span : spans) {
                    if (indexed) {
                        indexes.project(span, projector);
                    } else {
                        projector.addChanges(span.changes());
                    }
                }
                return Optional.of(new ReadProtocol.RowChunk(projector.take(), rest));
            };
            return indexed ? new Work(work, false) : Work.over(spans, work);
        });
    }
}
