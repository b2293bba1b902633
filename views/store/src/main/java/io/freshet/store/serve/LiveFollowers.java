package io.freshet.store.serve;

import io.freshet.store.protocol.FencingToken;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The followers of one session that are live, grouped by the lease whose steps move them. */
final class LiveFollowers {
    private final Map<FencingToken, Riders> byToken = new HashMap<>();
    private final Map<Follower, Riders> byFollower = new HashMap<>();
    private final Riders standing = new Riders(null);

    /** Followers that have all been sent the steps of one lease, up to one version. */
    static final class Riders {
        final Set<Follower> followers = new LinkedHashSet<>();
        final @Nullable FencingToken token;
        long version;

        private Riders(@Nullable FencingToken token) {
            this.token = token;
        }
    }

    /** Adds a follower whose view rides this lease, or stands still if it is null. */
    void add(Follower follower, @Nullable FencingToken token) {
        Riders riders = token == null ? standing : byToken.computeIfAbsent(token, Riders::new);
        riders.followers.add(follower);
        byFollower.put(follower, riders);
    }

    /** Returns whether the follower was live. */
    boolean remove(Follower follower) {
        Riders riders = byFollower.remove(follower);
        if (riders == null) {
            return false;
        }
        follower.reached(riders.version);
        riders.followers.remove(follower);
        if (riders.followers.isEmpty() && riders.token != null) {
            byToken.remove(riders.token);
        }
        return true;
    }

    boolean contains(Follower follower) {
        return byFollower.containsKey(follower);
    }

    @Nullable
    Riders of(FencingToken token) {
        return byToken.get(token);
    }
}
