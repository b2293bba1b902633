package io.freshet.store.shard;

import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.storage.MapOwner;
import io.freshet.storage.SpillingMap;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.FencingToken;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A second lease, on drafts of some views. Whatever versions its run and the views' holders have reached, each view's difference is its
 * draft less its contents. Nothing of a draft is shown unless the fork is switched.
 */
public final class Fork implements MapOwner {
    private final FencingToken token;
    private final long run;
    private final Drafts drafts;
    private Place place;
    private long uses;

    /**
     * How far its steps have come.
     *
     * @param moment of the last whole step; before the first, that of the oldest view
     * @param stops the later versions at which views were forked, in order. No step may leap over one.
     * @param pieces how many have come of the next step
     * @param next the version that those lead to
     */
    record Place(Moment moment, List<Long> stops, int pieces, long next) {
        Place after(Command.Apply piece) {
            long to = piece.to().seq();
            return piece.isLast()
                    ? new Place(
                            piece.to(), stops.stream().filter(stop -> stop > to).toList(), 0, 0)
                    : new Place(moment, stops, pieces + 1, to);
        }
    }

    Fork(FencingToken token, long run, Place place, long uses, Chores chores) {
        this.token = token;
        this.run = run;
        this.place = place;
        this.uses = uses;
        this.drafts = new Drafts(chores);
    }

    public FencingToken token() {
        return token;
    }

    public long run() {
        return run;
    }

    public long version() {
        return place.moment.seq();
    }

    /** Rises whenever its run shows that it is alive. */
    public long uses() {
        return uses;
    }

    public Set<StoredView> views() {
        return drafts.views();
    }

    Place place() {
        return place;
    }

    Drafts drafts() {
        return drafts;
    }

    List<Difference> differences() {
        return drafts.differences();
    }

    void countUse() {
        uses++;
    }

    void moveOn(Command.Apply piece) {
        place = place.after(piece);
        countUse();
    }

    /** @throws ArithmeticException if a count overflows */
    void add(StoredView view, RowBatch rows) {
        Drafts.Draft draft = drafts.of(view);
        draft.contents().add(rows);
        draft.difference().gather(rows);
    }

    /** Takes rows of a saved difference. */
    void load(StoredView view, RowBatch rows) {
        Drafts.Draft draft = drafts.of(view);
        draft.contents().addWrapping(rows);
        draft.difference().gather(rows);
    }

    @Override
    public void forEachMap(Consumer<SpillingMap> visitor) {
        drafts.forEachMap(visitor);
    }
}
