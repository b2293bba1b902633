package io.freshet.store.shard;

import io.freshet.core.Check;
import io.freshet.core.storage.DiskMap;
import io.freshet.storage.MapPiece;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.Publishing;
import io.freshet.store.protocol.ViewDelta;
import io.freshet.store.rows.RowDigest;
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
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Builds a shard from the pieces of a {@link ShardCheckpoint}. */
public final class ShardLoader {
    private final History.Limits limits;
    private final ShardListener listener;
    private final Map<FencingToken, Timeline> timelines = new HashMap<>();
    private final List<ViewDelta> stepRows = new ArrayList<>();
    private List<DiskMap> onDisk = List.of();
    private Shard shard;

    public ShardLoader(History.Limits limits, ShardListener listener) {
        this.limits = limits;
        this.listener = listener;
        this.shard = new Shard(limits, listener);
    }

    /** Takes the checkpoint's maps on disk, before any piece. */
    public void open(List<DiskMap> maps) {
        onDisk = maps;
    }

    public void accept(byte[] bytes) {
        CheckpointPart.Piece piece = CheckpointPart.CODEC.decode(bytes);
        Check.that(
                piece.format() >= CheckpointPart.OLDEST_FORMAT && piece.format() <= CheckpointPart.FORMAT,
                "a store checkpoint has unknown format %d",
                piece.format());
        piece.parts().forEach(this::load);
    }

    /** The shard, once every piece has been accepted. */
    public Shard shard() {
        return shard;
    }

    private void load(CheckpointPart part) {
        switch (part) {
            case Header header ->
                shard = new Shard(limits, listener, header.directory(), header.lastToken(), header.opening());
            case SavedTimeline saved -> timelines.put(saved.token(), new Timeline(saved.token(), saved.evicted()));
            case SavedView saved -> loadView(saved);
            case CheckpointPart.Contents(long view, MapPiece piece) ->
                view(view).contents().load(piece, onDisk);
            case Rows(ViewDelta rows) -> view(rows.view()).contents().add(rows.rows());
            case SavedLease saved -> loadLease(saved);
            case StagedRows(FencingToken token, ViewDelta rows) -> {
                Lease lease = Check.notNull(shard.leases().find(token), "the lease of staged rows");
                Check.notNull(lease.staging(), "the step of staged rows").add(view(rows.view()), rows.rows(), true);
            }
            case CheckpointPart.SavedFork saved ->
                shard.forks()
                        .install(
                                new Fork(saved.token(), saved.run(), saved.place(), saved.uses(), shard.chores()),
                                Arrays.stream(saved.views())
                                        .mapToObj(this::view)
                                        .toList());
            case CheckpointPart.ForkRows(FencingToken token, ViewDelta rows) ->
                Check.notNull(shard.forks().find(token), "the fork of saved rows")
                        .load(view(rows.view()), rows.rows());
            case SavedLineage saved -> loadLineage(view(saved.view()), saved.stretches());
            case StepRows(ViewDelta rows) -> stepRows.add(rows);
            case SavedStep saved -> loadStep(saved);
        }
    }

    private void loadView(SavedView saved) {
        StoredView view = new StoredView(saved.ref(), saved.moment());
        view.contents().loadDigest(Objects.requireNonNullElse(saved.digest(), RowDigest.EMPTY));
        shard.directory().add(view);
    }

    private void loadLease(SavedLease saved) {
        Publishing.Holder holder = saved.holder();
        Lease lease = new Lease(timeline(holder.token()), holder.run(), holder.rank(), saved.moment());
        lease.count(holder.progress(), saved.uses() - holder.progress());
        if (saved.staging() != null) {
            lease.setStaging(Staging.of(saved.staging().mark(), saved.stagedPieces(), shard));
        }
        shard.leases()
                .install(
                        lease, Arrays.stream(saved.views()).mapToObj(this::view).toList());
    }

    private void loadLineage(StoredView view, List<SavedStretch> saved) {
        List<Lineage.Stretch> stretches = view.lineage().stretches();
        stretches.clear();
        for (SavedStretch stretch : saved) {
            stretches.add(new Lineage.Stretch(timeline(stretch.token()), stretch.start(), stretch.end()));
        }
    }

    private void loadStep(SavedStep saved) {
        Timeline timeline = timelines.get(saved.token());
        // A timeline that no view's past runs through was not saved.
        if (timeline != null) {
            shard.history()
                    .append(
                            timeline,
                            AppliedStep.of(
                                    saved.token(), saved.moment(), stepRows, Boolean.TRUE.equals(saved.repeats())));
        }
        stepRows.clear();
    }

    private Timeline timeline(FencingToken token) {
        return Check.notNull(timelines.get(token), "a saved timeline");
    }

    private StoredView view(long id) {
        return Check.notNull(shard.directory().find(id), "a saved view");
    }
}
