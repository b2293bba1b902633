package io.freshet.kafka.feed;

import io.freshet.connect.api.ProbeReadings;
import io.freshet.connect.api.RecentLog;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The controller's request for a {@link Cut}. */
final class Probe implements ProbeReadings {
    final long ticket;

    private final Executor loop;
    private final CompletableFuture<Boolean> taken = new CompletableFuture<>();
    private volatile long position = -1;
    private volatile BooleanSupplier isOutdated;

    /** @param isOutdated true once its connection has ended, since another gives the same positions to other records */
    Probe(long ticket, Executor loop, BooleanSupplier isOutdated) {
        this.ticket = ticket;
        this.loop = loop;
        this.isOutdated = isOutdated;
    }

    void onTaken(boolean hasMoved) {
        taken.complete(hasMoved);
    }

    void onReached(long at) {
        position = at;
    }

    void giveUp() {
        isOutdated = () -> true;
    }

    @Override
    public void whenTaken(Consumer<Boolean> hasMoved) {
        var _ = taken.thenAcceptAsync(hasMoved, loop);
    }

    @Override
    public boolean isOutdated(RecentLog log) {
        return isOutdated.getAsBoolean();
    }

    @Override
    public Finding findIn(RecentLog log) {
        long at = position;
        return at < 0 || at > log.standing().head()
                ? new Finding.Pending()
                : new Finding.Found(OptionalLong.of(at), at);
    }
}
