package io.freshet.store.shard;

import io.freshet.consensus.Checkpoint;
import io.freshet.core.storage.DiskMap;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.ViewDelta;
import io.freshet.store.rows.Pieces;
import io.freshet.store.shard.CheckpointPart.Header;
import io.freshet.store.shard.CheckpointPart.Rows;
import io.freshet.store.shard.CheckpointPart.SavedLease;
import io.freshet.store.shard.CheckpointPart.SavedLineage;
import io.freshet.store.shard.CheckpointPart.SavedStep;
import io.freshet.store.shard.CheckpointPart.SavedStretch;
import io.freshet.store.shard.CheckpointPart.SavedTimeline;
import io.freshet.store.shard.CheckpointPart.SavedView;
import io.freshet.store.shard.CheckpointPart.StagedRows;
import io.freshet.store.shard.CheckpointPart.StepRows;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A shard at one instant. Taking it forks the contents and copies no rows; they are encoded later, off the loop. */
public final class ShardCheckpoint implements Checkpoint {
    private static final int PIECE_BYTES = 1 << 20;
    private static final int METADATA_BYTES = 256;

    private final List<DiskMap> maps = new ArrayList<>();
    private final Pieces<CheckpointPart> parts;
    private final Runnable onClose;

    public ShardCheckpoint(Shard shard) {
        List<Pieces<CheckpointPart>> sections = new ArrayList<>();
        sections.add(
                Pieces.one(new Header(shard.directory().save(), shard.leases().lastToken(), shard.opening())));
        History.Saved history = shard.history().save();
        sections.add(timelines(shard, history));
        shard.directory().all().forEach(view -> sections.add(contents(view)));
        shard.leases().all().forEach(lease -> sections.add(lease(lease)));
        shard.forks().all().forEach(fork -> sections.add(fork(fork)));
        shard.directory().all().forEach(view -> sections.add(lineage(view)));
        sections.add(Pieces.of(history.steps()).flatMap(ShardCheckpoint::step));
        parts = Pieces.concat(sections);
        onClose = shard.history()::onSaved;
    }

    @Override
    public void close() {
        onClose.run();
    }

    @Override
    public byte @Nullable [] nextPiece() {
        List<CheckpointPart> piece = new ArrayList<>();
        for (long bytes = 0; bytes < PIECE_BYTES; ) {
            CheckpointPart part = parts.next();
            if (part == null) {
                break;
            }
            piece.add(part);
            bytes += byteSize(part);
        }
        return piece.isEmpty()
                ? null
                : CheckpointPart.CODEC.encode(new CheckpointPart.Piece(CheckpointPart.FORMAT, piece));
    }

    @Override
    public List<DiskMap> maps() {
        return maps;
    }

    @Override
    public boolean isThreadSafe() {
        return true;
    }

    private static long byteSize(CheckpointPart part) {
        return switch (part) {
            case CheckpointPart.Contents contents -> contents.piece().packedBytes() + METADATA_BYTES;
            case Rows(ViewDelta rows) -> rows.byteSize();
            case StagedRows staged -> staged.rows().byteSize();
            case StepRows(ViewDelta rows) -> rows.byteSize();
            case CheckpointPart.ForkRows forked -> forked.rows().byteSize();
            case Header _,
                    SavedTimeline _,
                    SavedView _,
                    SavedLease _,
                    CheckpointPart.SavedFork _,
                    SavedLineage _,
                    SavedStep _ -> METADATA_BYTES;
        };
    }

    private static Pieces<CheckpointPart> timelines(Shard shard, History.Saved history) {
        Set<Timeline> used = new LinkedHashSet<>();
        shard.leases().all().forEach(lease -> used.add(lease.timeline()));
        for (StoredView view : shard.directory().all()) {
            view.lineage().stretches().forEach(stretch -> used.add(stretch.timeline()));
        }
        return Pieces.of(used.stream()
                .map(timeline -> new SavedTimeline(
                        timeline.token(), history.leftOut().getOrDefault(timeline.token(), timeline.evicted())))
                .toList());
    }

    private Pieces<CheckpointPart> contents(StoredView view) {
        long id = view.id();
        return Pieces.concat(List.of(
                Pieces.one(new SavedView(view.ref(), view.moment(), view.digest())),
                view.contents().save(maps).map(piece -> new CheckpointPart.Contents(id, piece))));
    }

    private static Pieces<CheckpointPart> lease(Lease lease) {
        long[] views = lease.views().stream().mapToLong(StoredView::id).toArray();
        Staging staging = lease.staging();
        if (staging == null) {
            return Pieces.one(new SavedLease(lease.holder(), lease.uses(), lease.moment(), views, null, 0));
        }
        FencingToken token = lease.token();
        return Pieces.concat(List.of(
                Pieces.one(new SavedLease(
                        lease.holder(),
                        lease.uses(),
                        lease.moment(),
                        views,
                        CheckpointPart.SavedMark.of(staging.mark()),
                        staging.pieces())),
                staging.snapshot().map(rows -> new StagedRows(token, rows))));
    }

    private static Pieces<CheckpointPart> fork(Fork fork) {
        FencingToken token = fork.token();
        long[] views = fork.views().stream().mapToLong(StoredView::id).toArray();
        return Pieces.concat(List.of(
                Pieces.one(new CheckpointPart.SavedFork(token, fork.run(), fork.place(), fork.uses(), views)),
                fork.drafts().snapshot().map(rows -> new CheckpointPart.ForkRows(token, rows))));
    }

    private static Pieces<CheckpointPart> lineage(StoredView view) {
        List<SavedStretch> stretches = view.lineage().stretches().stream()
                .map(stretch -> new SavedStretch(stretch.timeline().token(), stretch.start(), stretch.end()))
                .toList();
        return Pieces.one(new SavedLineage(view.id(), stretches));
    }

    private static Pieces<CheckpointPart> step(AppliedStep step) {
        return step.everyChange()
                .<CheckpointPart>map(StepRows::new)
                .followedBy(new SavedStep(step.token(), step.moment(), step.repeats()));
    }
}
