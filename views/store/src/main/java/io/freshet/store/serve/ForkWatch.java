package io.freshet.store.serve;

import io.freshet.runtime.Env;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.Publishing;
import io.freshet.store.shard.DifferenceKeeper;
import io.freshet.store.shard.Fork;
import io.freshet.store.shard.ForkTable;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** What a leader knows of the forks beside their log: whether their runs are alive, and how far the mirrors have taken them. */
final class ForkWatch {
    private static final Duration POLL = Duration.ofMillis(5);

    /** Each round sends the mirrors changes that would have cancelled later. */
    private static final long ROUND_NANOS = Duration.ofMillis(100).toNanos();

    /** Mirrors need this long to find a new leader and follow their views again. */
    private static final long NEW_TERM_NANOS = Duration.ofMillis(500).toNanos();

    /** Past this, a mirror that is still at work is taken to be too slow for good. */
    private static final long MOST_AWAITED_NANOS = Duration.ofSeconds(20).toNanos();

    private static final class Sighting {
        long signs;
        boolean settling;
        long mirrored;
        boolean isInRound;
        long nextRoundNanos;
        final Set<FeedSession> givenUp = new HashSet<>();
    }

    private final Env env;
    private final ForkTable forks;
    private final DifferenceKeeper keeper;
    private final Collection<FeedSession> feeds;
    private final Runnable onMirrored;
    private final long termNanos;
    private final Map<FencingToken, Sighting> sightings = new HashMap<>();

    ForkWatch(Env env, ForkTable forks, DifferenceKeeper keeper, Collection<FeedSession> feeds, Runnable onMirrored) {
        this.env = env;
        this.forks = forks;
        this.keeper = keeper;
        this.feeds = feeds;
        this.onMirrored = onMirrored;
        this.termNanos = env.nanoTime();
    }

    void hear(Publishing.Forking sign) {
        Fork fork = forks.find(sign.token());
        if (fork == null) {
            return;
        }
        Sighting sighting = sightingOf(fork);
        sighting.signs++;
        sighting.settling = sign.settling();
        if (sign.settling() && !sighting.isInRound && env.nanoTime() - sighting.nextRoundNanos >= 0) {
            startRound(fork, sighting);
        }
    }

    Publishing.ForkStanding standing(Fork fork) {
        Sighting sighting = sightingOf(fork);
        return new Publishing.ForkStanding(
                fork.token(), fork.run(), fork.version(), sighting.settling, sighting.signs, sighting.mirrored);
    }

    void forgetEnded() {
        sightings.keySet().removeIf(token -> forks.find(token) == null);
    }

    void close() {
        sightings.clear();
    }

    private Sighting sightingOf(Fork fork) {
        return sightings.computeIfAbsent(fork.token(), _ -> {
            Sighting first = new Sighting();
            first.nextRoundNanos = termNanos + NEW_TERM_NANOS;
            return first;
        });
    }

    private void startRound(Fork fork, Sighting sighting) {
        long version = fork.version();
        long began = env.nanoTime();
        sighting.isInRound = true;
        sighting.nextRoundNanos = began + ROUND_NANOS;
        keeper.flush(fork, () -> {
            Map<FeedSession, BooleanSupplier> awaited = new LinkedHashMap<>();
            feeds.forEach(feed -> awaited.put(feed, feed.whenTaken(fork)));
            awaited.keySet().removeAll(sighting.givenUp);
            await(fork, version, began, awaited);
        });
    }

    private void await(Fork fork, long version, long began, Map<FeedSession, BooleanSupplier> awaited) {
        Sighting sighting = sightings.get(fork.token());
        if (sighting == null) {
            return;
        }
        awaited.values().removeIf(BooleanSupplier::getAsBoolean);
        if (awaited.isEmpty() || env.nanoTime() - began > MOST_AWAITED_NANOS) {
            sighting.givenUp.addAll(awaited.keySet());
            sighting.mirrored = version;
            sighting.isInRound = false;
            onMirrored.run();
        } else {
            env.schedule(POLL, () -> await(fork, version, began, awaited));
        }
    }
}
