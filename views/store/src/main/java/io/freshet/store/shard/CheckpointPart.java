package io.freshet.store.shard;

import io.freshet.core.Moment;
import io.freshet.core.codec.Codec;
import io.freshet.core.codec.Tag;
import io.freshet.storage.MapPiece;
import io.freshet.store.ViewRef;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.Publishing;
import io.freshet.store.protocol.ViewDelta;
import io.freshet.store.rows.RowDigest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The format of a checkpoint: these parts, in the order of their declaration, packed into pieces. */
sealed interface CheckpointPart {
    int FORMAT = 3;
    int OLDEST_FORMAT = 2;
    Codec<Piece> CODEC = Codec.of(Piece.class);

    record Piece(int format, List<CheckpointPart> parts) {}

    @Tag(1)
    record Header(ViewDirectory.Saved directory, long lastToken, Shard.Opening opening) implements CheckpointPart {}

    @Tag(2)
    record SavedTimeline(FencingToken token, @Nullable Moment evicted) implements CheckpointPart {}

    /** In format 2 it has no digest, and the rows are added up as they are read. */
    @Tag(3)
    record SavedView(
            ViewRef ref, @Nullable Moment moment, @Nullable RowDigest digest) implements CheckpointPart {}

    @Tag(4)
    record Contents(long view, MapPiece piece) implements CheckpointPart {}

    /** Format 2's form of {@link Contents}. */
    @Tag(5)
    record Rows(ViewDelta rows) implements CheckpointPart {}

    @Tag(6)
    record SavedLease(
            Publishing.Holder holder,
            long uses,
            @Nullable Moment moment,
            long[] views,
            @Nullable SavedMark staging,
            int stagedPieces)
            implements CheckpointPart {}

    /** The count of the step's pieces is not used, and is 0 since format 5. */
    record SavedMark(long to, boolean replace, int count) {
        static SavedMark of(Staging.Mark mark) {
            return new SavedMark(mark.to(), mark.replace(), 0);
        }

        Staging.Mark mark() {
            return new Staging.Mark(to, replace);
        }
    }

    @Tag(7)
    record StagedRows(FencingToken token, ViewDelta rows) implements CheckpointPart {}

    /** Its drafts are the views' contents with the rows that follow. */
    @Tag(160)
    record SavedFork(FencingToken token, long run, Fork.Place place, long uses, long[] views)
            implements CheckpointPart {}

    @Tag(161)
    record ForkRows(FencingToken token, ViewDelta rows) implements CheckpointPart {}

    @Tag(8)
    record SavedLineage(long view, List<SavedStretch> stretches) implements CheckpointPart {}

    record SavedStretch(FencingToken token, Moment start, long end) {}

    /** Belongs to the next {@link SavedStep}. */
    @Tag(9)
    record StepRows(ViewDelta rows) implements CheckpointPart {}

    /** Earlier releases, whose steps never repeat a row, left {@code repeats} out. */
    @Tag(10)
    record SavedStep(
            FencingToken token, Moment moment, @Nullable Boolean repeats) implements CheckpointPart {}
}
