package io.freshet.source.replica;

import io.freshet.source.wire.ReadProtocol;
import java.util.Optional;

/** The selected changes of a range, as signed rows. */
record ChangesRead(LogWalk walk, Projector projector, ChangeIndexes indexes) implements ActiveRead {
    @Override
    public Step nextStep() {
        return ActiveRead.walk(walk, spans -> {
            ReadProtocol.Read rest = walk.isFinished() ? null : new ReadProtocol.ReadChanges(walk.rest());
            // The indexes belong to the loop.
            boolean onLoop = !Work.isHeavy(spans);
            return Work.over(spans, () -> {
                for (LogWalk.Span span : spans) {
                    if (onLoop) {
                        indexes.project(span, projector);
                    } else {
                        projector.addChanges(span.changes());
                    }
                }
                return Optional.of(new ReadProtocol.RowChunk(projector.take(), rest));
            });
        });
    }
}
