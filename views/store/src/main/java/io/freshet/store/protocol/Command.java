package io.freshet.store.protocol;

import io.freshet.consensus.Bookmark;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.Tombstones;
import io.freshet.core.codec.Tag;
import io.freshet.store.ViewRef;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** An entry of a shard's log. Each states its own conditions, so it is safe to send late or twice. */
public sealed interface Command {
    /** These are the shard's views, unless it has heard of a later catalog or a later map of the shards.
     *
     * @param closed the views that have been, or are about to be, replaced. They still take steps.
     * @param frozen those that are still shown, and take no more steps; null up to format 4
     * @param namesVersion as {@link Moment#namesVersion}, for that catalog
     * @param droppedSources by name
     */
    @Tag(1)
    record Declare(
            long catalogVersion,
            List<ViewRef> views,
            List<Long> closed,
            Moves moves,
            @Nullable List<Long> frozen,
            @Nullable Long namesVersion,
            @Nullable Map<String, DroppedSource> droppedSources)
            implements Command {
        public Declare(
                long catalogVersion, List<ViewRef> views, List<Long> closed, Moves moves, @Nullable List<Long> frozen) {
            this(catalogVersion, views, closed, moves, frozen, null, null);
        }

        public Declare(long catalogVersion, List<ViewRef> views, List<Long> closed, Moves moves) {
            this(catalogVersion, views, closed, moves, null);
        }
    }

    /**
     * The last source that was dropped under a name.
     *
     * @param last up to this position, gateways tell a later source's frontiers from those of all earlier ones
     */
    record DroppedSource(long catalogVersion, long last) {}

    /**
     * What the map of the shards says of one shard's views.
     *
     * @param arriving those that it keeps but may not show yet
     * @param elsewhere the views of other shards; if it has one, that one has moved and was not dropped
     */
    record Moves(long mapVersion, long[] arriving, long[] elsewhere) {
        public static final Moves NONE = new Moves(0, new long[0], new long[0]);
    }

    /**
     * Takes on the past of the arriving views, so that none of them goes back when it is shown.
     *
     * @param certain stopped views of which nothing later than their departure was ever shown, so that it doesn't matter what
     *     this shard has forgotten; null before format 4
     */
    @Tag(2)
    record Inherit(
            long mapVersion, ShardHandover legacy, @Nullable List<Long> certain) implements Command {
        public Inherit(long mapVersion, ShardHandover legacy) {
            this(mapVersion, legacy, null);
        }
    }

    /** Puts the claimed views under one new lease, if every claim still holds. */
    @Tag(3)
    record Acquire(long run, long rank, List<Claim> claims) implements Command {
        public boolean isFor(long view) {
            return claims.stream()
                    .flatMapToLong(claim -> Arrays.stream(claim.views()))
                    .anyMatch(id -> id == view);
        }
    }

    /**
     * Views, and what the claimant saw of their lease.
     *
     * @param token null for views that were free
     * @param progress the holder's progress, if the claim is that it has stopped there
     * @param newest the latest version that they may have, if the claim is that the claimant has caught up
     */
    record Claim(
            long[] views,
            @Nullable FencingToken token,
            @Nullable Long progress,
            @Nullable Long newest) {
        public Claim(long[] views, @Nullable FencingToken token, @Nullable Long progress) {
            this(views, token, progress, null);
        }
    }

    /** A command that counts only under a current lease. */
    sealed interface Leased extends Command {
        FencingToken token();
    }

    /**
     * One piece of a step: the sum of what every key range computed between two versions. Nothing of a step shows
     * until its last piece is applied, and then all of it does. Most steps are one piece.
     *
     * @param replace whether the pieces are whole contents, for the views that are empty or older than {@code to}
     * @param index the piece's place, from 0
     * @param count how many pieces the step has, or {@link #UNCOUNTED}
     * @param repeats whether a row may come more than once, also with counts that cancel out; null in format 2
     * @param corrects whether to note it if a fill gives a view other rows at the frontier that it has; null before format 4
     */
    @Tag(4)
    record Apply(
            FencingToken token,
            long from,
            Moment to,
            boolean replace,
            int index,
            int count,
            List<ViewDelta> deltas,
            @Nullable Boolean repeats,
            @Nullable Boolean corrects)
            implements Leased {
        /** The count of a piece that is sent while its step is still being computed. */
        public static final int UNCOUNTED = 0;

        public Apply(
                FencingToken token,
                long from,
                Moment to,
                boolean replace,
                int index,
                int count,
                List<ViewDelta> deltas,
                boolean repeats) {
            this(token, from, to, replace, index, count, deltas, repeats, replace);
        }

        public Apply(
                FencingToken token,
                long from,
                Moment to,
                boolean replace,
                int index,
                int count,
                List<ViewDelta> deltas) {
            this(token, from, to, replace, index, count, deltas, false);
        }

        public boolean mayRepeatRows() {
            return Boolean.TRUE.equals(repeats);
        }

        public boolean notesCorrections() {
            return Boolean.TRUE.equals(corrects);
        }

        public boolean isLast() {
            return index == count - 1;
        }
    }

    /** Keeps a lease that has had no step for a while from expiring. */
    @Tag(5)
    record Renew(FencingToken token) implements Leased {}

    @Tag(6)
    record Release(FencingToken token) implements Leased {}

    /** Frees one view that the holder no longer computes, lest later steps move its frontier without its rows. */
    @Tag(7)
    record Abandon(FencingToken token, long view) implements Leased {}

    /** The leader has seen no use of the lease for its whole term, since its count of uses was this. */
    @Tag(8)
    record Expire(FencingToken token, long uses) implements Command {}

    /**
     * Opens a shard that can't know what it has published, because it is new or was restored from a backup.
     *
     * @param marks the restores that this accounts for
     * @param lastSeq nothing later than this moment can have been published before them
     * @param tombstones as far as any dropped view can have been published, by its name; null before format 4
     * @param reached as far as each of the shard's views can have been published, by its id; null before format 4
     */
    @Tag(9)
    record Reopen(
            List<String> marks,
            long lastSeq,
            @Nullable SortedMap<String, Tombstones> tombstones,
            @Nullable Map<Long, Frontier> reached)
            implements Command {
        public Reopen(List<String> marks, long lastSeq) {
            this(marks, lastSeq, null, null);
        }
    }

    /**
     * Most voters have restarted, so the shard serves nothing until this is answered. It is logged so that later leaders know.
     *
     * @param at the end of the log that they came back with
     * @param catalogVersion the catalog that they came back with
     */
    @Tag(10)
    record Doubt(Bookmark at, long catalogVersion) implements Command {}

    /**
     * The controller's answer to a {@link Doubt}: how far views can have been published before it.
     *
     * @param lastSeq the last moment
     * @param latest the frontier of the last moment of each set of sources that a view reads
     * @param tombstones as far as views can have been published whose drop the shard had yet to hear of
     * @param reached as in {@link Reopen}
     */
    @Tag(value = 11, formerly = "Vouch")
    record Validate(
            Bookmark doubt,
            long lastSeq,
            List<Frontier> latest,
            SortedMap<String, Tombstones> tombstones,
            @Nullable Map<Long, Frontier> reached)
            implements Command {}

    /** Keeps those of these stopped views that are free and shown from being leased, until they are woken. */
    @Tag(12)
    record Park(List<Long> views) implements Command {}

    @Tag(13)
    record Wake(List<Long> views) implements Command {}

    /**
     * Gives a run a second lease, on drafts of these views as they stand. Its steps change only the drafts, which nobody is shown,
     * while any holder goes on with the views. It ends any earlier fork of them.
     */
    @Tag(160)
    record Fork(long run, long[] views) implements Command {}

    /**
     * Makes a fork's drafts the contents of those views that are older, and the fork their lease, under the same token. The fork ends
     * whatever the result.
     *
     * @param version where the drafts must stand
     */
    @Tag(161)
    record Switch(FencingToken token, long version, long rank) implements Leased {}
}
