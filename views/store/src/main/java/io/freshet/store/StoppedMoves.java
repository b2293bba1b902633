package io.freshet.store;

import io.freshet.runtime.Env;
import io.freshet.runtime.config.ShardMap;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Copies stopped views to their new shards, one at a time, since no run can fill them there. */
final class StoppedMoves {
    private static final Duration RETRY = Duration.ofSeconds(1);

    private final Env env;
    private final Set<Long> copied = new HashSet<>();
    private long mapVersion = -1;
    private @Nullable ViewCopy copy;
    private long copying;
    private boolean isResting;

    StoppedMoves(Env env) {
        this.env = env;
    }

    /** Goes on copying those of these views that move, and returns whether none is left. */
    boolean advance(ShardMap map, List<ViewRef> stopped) {
        if (map.version() != mapVersion) {
            mapVersion = map.version();
            copied.clear();
            close();
        }
        List<ViewRef> left = stopped.stream()
                .filter(view -> map.isMoving(view.key()) && !copied.contains(view.id()))
                .toList();
        if (left.stream().noneMatch(view -> view.id() == copying)) {
            close();
        }
        if (copy == null && !isResting && !left.isEmpty()) {
            start(map, left.getFirst());
        }
        return left.isEmpty();
    }

    void close() {
        if (copy != null) {
            copy.close();
            copy = null;
        }
    }

    private void start(ShardMap map, ViewRef view) {
        copying = view.id();
        copy = new ViewCopy(
                env,
                view.id(),
                env.config().storeVoters(map.oldHome(view.key())),
                env.config().storeVoters(map.newHome(view.key())),
                isFinal -> {
                    copy = null;
                    if (isFinal) {
                        copied.add(view.id());
                    } else {
                        isResting = true;
                        env.schedule(RETRY, () -> isResting = false);
                    }
                });
    }
}
