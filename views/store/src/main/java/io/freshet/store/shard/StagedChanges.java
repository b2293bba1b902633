package io.freshet.store.shard;

import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.storage.SpillingMap;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.ViewDelta;
import io.freshet.store.rows.Pieces;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A staged step that changes its views' contents. */
final class StagedChanges extends Staging {
    private final Drafts drafts;
    private boolean repeats;

    StagedChanges(Mark mark, int pieces, Chores chores) {
        super(mark, pieces);
        this.drafts = new Drafts(chores);
    }

    @Override
    void add(StoredView view, RowBatch rows, boolean mayRepeat) {
        repeats |= mayRepeat;
        Drafts.Draft draft = drafts.of(view);
        draft.contents().add(rows);
        draft.difference().append(rows);
    }

    /** What has come for the view, if a mirror will have to add that up. */
    @Nullable
    Difference differenceOf(StoredView view) {
        return repeats ? drafts.differenceOf(view) : null;
    }

    List<Difference> differences() {
        return drafts.differences();
    }

    @Override
    public void forEachMap(Consumer<SpillingMap> visitor) {
        drafts.forEachMap(visitor);
    }

    @Override
    void forget(StoredView view) {
        drafts.views().remove(view);
    }

    @Override
    @Nullable
    StoredView firstWithNegativeCount() {
        return drafts.firstWithNegativeCount();
    }

    @Override
    Installed install(FencingToken token, Moment to) {
        Map<Long, Difference> differences = drafts.install();
        return new Installed(
                repeats
                        ? AppliedStep.ofDifferences(token, to, differences, false)
                        : AppliedStep.of(token, to, drafts.snapshot().toList(), false),
                List.of());
    }

    @Override
    Pieces<ViewDelta> snapshot() {
        return drafts.snapshot();
    }
}
