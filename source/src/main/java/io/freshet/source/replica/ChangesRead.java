package io.freshet.source.replica;

import io.freshet.source.wire.ReadProtocol;
import java.util.Optional;

/** The selected changes of a range, as signed rows. */
record ChangesRead(LogWalk walk, Projector projector) implements ActiveRead {
    @Override
    public Step nextStep() {
        return ActiveRead.walk(walk, spans -> {
            ReadProtocol.Read rest = walk.isFinished() ? null : new ReadProtocol.ReadChanges(walk.rest());
            return Work.over(spans, () -> {
                spans.forEach(span -> projector.addChanges(span.changes()));
                return Optional.of(new ReadProtocol.RowChunk(projector.take(), rest));
            });
        });
    }
}
