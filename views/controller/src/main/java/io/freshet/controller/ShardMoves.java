package io.freshet.controller;

import io.freshet.catalog.Catalog;
import io.freshet.controller.placement.Group;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.config.ShardMap;
import io.freshet.store.StoreAdmin;
import io.freshet.store.ViewRef;
import java.time.Duration;
import java.util.List;

/** Decides the next stage of moving views to the shards that should have them. */
final class ShardMoves {
    private final Env env;
    private final StoreAdmin stores;
    private final Duration overlap;
    private long copiedSinceNanos;

    ShardMoves(Env env, StoreAdmin stores) {
        this.env = env;
        this.stores = stores;
        this.overlap = env.config().get(ClusterSetting.STORE_MOVE_OVERLAP);
        this.copiedSinceNanos = env.nanoTime();
    }

    /** The map that should follow the present one, which is that one itself if nothing is due. */
    ShardMap next(long lastMoment, Catalog catalog, List<Group> groups) {
        ClusterConfig config = env.config();
        ShardMap map = config.shardMap();
        List<Integer> wanted = ShardMap.shardsOf(config.active(Role.STORE));
        if (map.phase() == ShardMap.Phase.HANDING_OVER) {
            return stores.hasHandedOver(map) ? map.settled() : map;
        }
        if (!wanted.equals(map.to())) {
            copiedSinceNanos = env.nanoTime();
            // A run waits for every shard that it publishes to, so one that isn't up yet must not be in the map.
            return stores.areServing(wanted) ? map.copyingTo(wanted, lastMoment) : map;
        }
        if (map.phase() == ShardMap.Phase.SETTLED) {
            return map;
        }
        boolean areStoppedCopied = stores.copyStoppedViews(map);
        List<Group> working = groups.stream().filter(group -> !group.isBroken()).toList();
        // No run steps a frozen view, so its new home would have no rows to show until its table has been copied.
        if (working.stream().anyMatch(group -> group.predates(map, catalog))
                || catalog.views().stream()
                        .anyMatch(view -> catalog.replacements().isFrozen(view.id())
                                && map.isMoving(ViewRef.of(view).key()))) {
            copiedSinceNanos = env.nanoTime();
            return map;
        }
        // The overlap gives the new homes some history, for subscribers that are between two gateways.
        boolean due = env.nanoTime() - copiedSinceNanos >= overlap.toNanos();
        return due && areStoppedCopied && working.stream().allMatch(Group::isSettled) && stores.areServing(map.shards())
                ? map.handingOver()
                : map;
    }
}
