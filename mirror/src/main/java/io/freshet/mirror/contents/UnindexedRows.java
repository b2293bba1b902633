package io.freshet.mirror.contents;

import io.freshet.core.row.RowBatch;
import io.freshet.runtime.Env;
import io.freshet.storage.MapOwner;
import io.freshet.storage.SpillingMap;
import io.freshet.storage.Storage;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.RowBag;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** The rows of a view that is too big for indexes on the heap, in a bag that can spill. Every read goes through them all. */
final class UnindexedRows implements MapOwner {
    private final Env env;
    private final Storage storage;
    private final RowBag bag = new RowBag();

    /** What the indexes held, which moves into the bag between other events. */
    private final Deque<RowBatch> moving;

    private final List<Runnable> waitingForMove = new ArrayList<>();

    UnindexedRows(Env env, Storage storage, List<RowBatch> rows) {
        this.env = env;
        this.storage = storage;
        this.moving = new ArrayDeque<>(rows);
        moveLater();
    }

    void add(RowBatch changes) {
        bag.add(changes);
    }

    Changes all() {
        return Changes.of(bag).plus(Changes.of(List.copyOf(moving)));
    }

    /** Says whether the rows are all in the bag. If not, {@code onMoved} is called when they are. */
    boolean isReady(Runnable onMoved) {
        if (!moving.isEmpty() && waitingForMove.isEmpty()) {
            waitingForMove.add(onMoved);
        }
        return moving.isEmpty();
    }

    @Override
    public void forEachMap(Consumer<SpillingMap> visitor) {
        bag.forEachMap(visitor);
    }

    private void moveLater() {
        env.schedule(Duration.ZERO, () -> storage.whenRoom(this::move));
    }

    private void move() {
        for (long bytes = 0; bytes < Batches.PIECE_BYTES && !moving.isEmpty(); ) {
            bytes += moving.getFirst().byteSize();
            bag.add(moving.removeFirst());
        }
        storage.noteWritten(Batches.PIECE_BYTES);
        if (moving.isEmpty()) {
            waitingForMove.forEach(Runnable::run);
        } else {
            moveLater();
        }
    }
}
