package io.freshet.store.serve;

import io.freshet.core.row.RowBatch;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import io.freshet.store.protocol.Feed;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.ViewDelta;
import io.freshet.store.rows.Batches;
import io.freshet.store.shard.AppliedStep;
import io.freshet.store.shard.Difference;
import io.freshet.store.shard.Fork;
import io.freshet.store.shard.HistoryFile;
import io.freshet.store.shard.Lease;
import io.freshet.store.shard.StoredView;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Feeds one mirror. Nothing queues for a mirror that is slow: its views stop being live, and later catch up from the
 * shard's history, or from a snapshot if that has moved on.
 */
final class FeedSession implements Link.Listener<Feed.Request> {
    /** A step carries this much at most. Views that changed by more get their deltas as bulk. */
    private static final int MAX_STEP_BYTES = 1 << 20;
    /** Few enough that a step never waits long behind them. */
    private static final int MAX_BULKS_IN_FLIGHT = 4;

    private static final int ITEM_BYTES = 128;

    private final Env env;
    private final Leadership leadership;
    private final Link<Feed.Event> link;
    private final Consumer<FeedSession> onClosed;
    private final Int2ObjectMap<Follower> byHandle = new Int2ObjectOpenHashMap<>();
    private final Long2ObjectMap<Follower> byView = new Long2ObjectOpenHashMap<>();
    private final LiveFollowers live = new LiveFollowers();
    /** Those that may have bulk to send, in turn. */
    private final SequencedSet<Follower> busy = new LinkedHashSet<>();
    /** Those that wait for the {@link ReplayPace} instead. */
    private final SequencedSet<Follower> farBehind = new LinkedHashSet<>();

    /** Those whose view has no version to give them yet. */
    private final SequencedSet<Follower> stalled = new LinkedHashSet<>();

    private final ReplayPace replays;
    private final ForkFeed forks;
    private int credit;
    private long heardNanos;

    FeedSession(Env env, Leadership leadership, Link<Feed.Event> link, Consumer<FeedSession> onClosed) {
        this.env = env;
        this.heardNanos = env.nanoTime();
        this.leadership = leadership;
        this.link = link;
        this.replays = new ReplayPace(env, this::pump);
        this.forks = new ForkFeed(env, link, live::contains);
        this.onClosed = onClosed;
    }

    void begin() {
        credit = MAX_BULKS_IN_FLIGHT;
        pump();
    }

    void close() {
        link.close();
    }

    boolean isOpen() {
        return link.isOpen();
    }

    @Override
    public void onMessage(Feed.Request request) {
        heardNanos = env.nanoTime();
        switch (request) {
            case Feed.Follow follow -> {
                Follower follower = new Follower(follow, leadership.shard());
                byHandle.put(follower.handle(), follower);
                byView.put(follower.viewId(), follower);
                busy.add(follower);
            }
            case Feed.Unfollow(int handle) -> forget(byHandle.get(handle));
            case Feed.Recall recall -> {
                Follower follower = byHandle.get(recall.handle());
                if (follower != null) {
                    follower.startRecall(recall.from(), recall.to());
                    busy.add(follower);
                }
            }
            case Feed.Confirm _ ->
                leadership.confirm(
                        link,
                        () -> link.send(new Feed.Confirmed(
                                leadership.shard().directory().namesVersion())));
            case Feed.Consumed _ -> {
                credit++;
                replays.consumed();
            }
            case Feed.TakenAhead _ -> forks.onTaken();
            case Feed.Summed(int handle) -> {
                Follower follower = byHandle.get(handle);
                if (follower != null) {
                    follower.onSummed();
                    busy.add(follower);
                }
            }
        }
        pump();
    }

    @Override
    public void onWritable() {
        pump();
    }

    @Override
    public void onClosed() {
        onClosed.accept(this);
    }

    void onStep(AppliedStep step) {
        LiveFollowers.Riders riders = live.of(step.token());
        if (riders == null) {
            return;
        }
        if (!link.isWritable()) {
            pause(List.copyOf(riders.followers));
            return;
        }

        if (step.repeats()) {
            pause(riders.followers.stream()
                    .filter(follower -> !step.changesOf(follower.viewId()).isEmpty())
                    .toList());
        } else if (step.byteSize() > MAX_STEP_BYTES) {
            pause(tooBigFor(step, riders));
        }
        List<Feed.Piece> changes = new ArrayList<>();
        for (ViewDelta delta : step.deltas()) {
            Follower follower = byView.get(delta.view());
            if (follower != null && riders.followers.contains(follower)) {
                changes.add(new Feed.Piece(follower.handle(), delta.rows()));
            }
        }
        riders.version = step.moment().seq();
        link.send(new Feed.Step(step.token(), step.moment(), changes));
        pump();
    }

    void onStaged(Collection<StoredView> views) {
        followersOf(views).stream().filter(live::contains).forEach(busy::add);
        pump();
    }

    /** The view's fork has new parts, or has ended. */
    void onForkChanged(long view) {
        Follower follower = byView.get(view);
        if (follower != null) {
            forks.wake(follower);
            forks.pump();
        }
    }

    /** Says from now on whether the mirror has taken all the parts that the fork has now, or is not worth waiting for. */
    BooleanSupplier whenTaken(Fork fork) {
        List<BooleanSupplier> unsent = new ArrayList<>();
        for (StoredView view : fork.views()) {
            Follower follower = byView.get(view.id());
            Difference difference = view.forkedDifference();
            if (follower != null && difference != null && follower.countForked(difference) < difference.size()) {
                int parts = difference.size();
                forks.wake(follower);
                unsent.add(() -> follower.countForked(difference) >= parts
                        || !fork.equals(view.fork())
                        || !follower.equals(byView.get(view.id()))
                        || stalled.contains(follower));
            }
        }
        forks.pump();
        return new BooleanSupplier() {
            private long messages = -1;

            @Override
            public boolean getAsBoolean() {
                unsent.removeIf(BooleanSupplier::getAsBoolean);
                messages = messages < 0 && unsent.isEmpty() ? forks.sent() : messages;
                return (messages >= 0 && forks.hasTaken(messages)) || !isOpen() || isSilent();
            }
        };
    }

    /** Whether the mirror has owed an answer for long. */
    private boolean isSilent() {
        return forks.isStuck()
                || ((credit <= 0 || !link.isWritable()) && env.nanoTime() - heardNanos > ForkFeed.PATIENCE_NANOS);
    }

    void onRegrouped(Collection<StoredView> views) {
        pause(followersOf(views));
        pump();
    }

    void retryStalled() {
        busy.addAll(stalled);
        stalled.clear();
        pump();
    }

    private List<Follower> followersOf(Collection<StoredView> views) {
        return views.stream()
                .map(view -> byView.get(view.id()))
                .filter(Objects::nonNull)
                .toList();
    }

    private List<Follower> tooBigFor(AppliedStep step, LiveFollowers.Riders riders) {
        List<Follower> left = new ArrayList<>();
        long room = MAX_STEP_BYTES;
        for (Follower follower : riders.followers) {
            long bytes = Batches.byteSize(step.changesOf(follower.viewId()));
            if (bytes > room) {
                left.add(follower);
            } else {
                room -= bytes;
            }
        }
        return left;
    }

    private void pause(List<Follower> followers) {
        IntList handles = new IntArrayList();
        for (Follower follower : followers) {
            if (live.remove(follower)) {
                handles.add(follower.handle());
            }
            stalled.remove(follower);
            busy.add(follower);
        }
        if (!handles.isEmpty()) {
            link.send(new Feed.Paused(handles.toIntArray()));
        }
    }

    private void pump() {
        while (maySend(busy)) {
            sendBulk(busy);
            if (!busy.isEmpty()) {
                busy.addLast(busy.getFirst());
            }
        }
        forks.pump();
        if (replays.isDue() && maySend(farBehind)) {
            if (sendBulk(farBehind)) {
                replays.sent(MAX_BULKS_IN_FLIGHT - credit);
            }
            pump();
        }
    }

    private boolean maySend(SequencedSet<Follower> queue) {
        return credit > 0 && !queue.isEmpty() && link.isOpen() && link.isWritable();
    }

    private boolean sendBulk(SequencedSet<Follower> queue) {
        List<Feed.Item> items;
        try {
            items = nextBulk(queue);
        } catch (HistoryFile.GoneException _) {
            // The mirror has stood still for long. It connects again, and is then offered only what is kept.
            close();
            return false;
        }
        if (!items.isEmpty()) {
            credit--;
            link.send(new Feed.Bulk(items));
        }
        return !items.isEmpty();
    }

    private List<Feed.Item> nextBulk(SequencedSet<Follower> queue) {
        List<Feed.Item> items = new ArrayList<>();
        long bytes = 0;
        while (bytes < Batches.PIECE_BYTES && !queue.isEmpty()) {
            Follower follower = queue.getFirst();
            Feed.Item item = nextItem(follower);
            if (item == null) {
                queue.remove(follower);
                continue;
            }
            items.add(item);
            bytes += byteSize(item);
            boolean isPaced = follower.isFarBehind(item);
            if (isPaced ? busy.remove(follower) : farBehind.remove(follower)) {
                (isPaced ? farBehind : busy).add(follower);
            }
        }
        return items;
    }

    private Feed.@Nullable Item nextItem(Follower follower) {
        Feed.Item notice = follower.nextNotice();
        if (notice != null) {
            return notice;
        }
        if (leadership.shard().directory().wasDropped(follower.viewId())) {
            forget(follower);
            return new Feed.Dropped(follower.handle());
        }
        // A recall may be of a big step, and all the view's readers would wait for it.
        Feed.Item item = follower.isSumming() ? null : nextToKeepUp(follower);
        return item != null ? item : follower.nextRecalled();
    }

    private Feed.@Nullable Item nextToKeepUp(Follower follower) {
        if (live.contains(follower)) {
            return follower.nextStaged();
        }
        Feed.Item item = follower.nextToCatchUp();
        return item != null ? item : goLive(follower);
    }

    private Feed.@Nullable Item goLive(Follower follower) {
        StoredView view = follower.viewIfCurrent();
        if (view == null) {
            stalled.add(follower);
            return null;
        }
        Lease lease = view.lease();
        FencingToken token = lease != null && view.isRiding() ? lease.token() : null;
        live.add(follower, token);
        forks.wake(follower);
        return new Feed.Live(
                follower.handle(), token, leadership.shard().directory().reachedElsewhere(view));
    }

    private void forget(@Nullable Follower follower) {
        if (follower != null) {
            byHandle.remove(follower.handle());
            byView.remove(follower.viewId());
            live.remove(follower);
            busy.remove(follower);
            farBehind.remove(follower);
            stalled.remove(follower);
        }
    }

    static long byteSize(Feed.Item item) {
        return (long) ITEM_BYTES + rowsOf(item).byteSize();
    }

    private static RowBatch rowsOf(Feed.Item item) {
        if (item instanceof Feed.ForkPart part) {
            return part.rows();
        }
        if (item instanceof Feed.Piece piece) {
            return piece.rows();
        }
        if (item instanceof Feed.Part part) {
            return part.rows();
        }
        return item instanceof Feed.EarlierPiece piece ? piece.rows() : RowBatch.EMPTY;
    }
}
