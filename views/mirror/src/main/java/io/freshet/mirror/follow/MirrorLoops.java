package io.freshet.mirror.follow;

import io.freshet.catalog.Catalog;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.ShardMap;
import io.freshet.store.ViewRef;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * A mirror's loops: one for each shard that there was when it started, within the gateway's number of loops. A view goes to
 * its shard's loop. If it later moves to another shard it stays on that loop, with its rows and subscribers. Any thread may use this.
 */
public final class MirrorLoops {
    private final Env env;
    private final List<ShardFeeds> loops;
    private final Map<Long, ShardFeeds> byView = new ConcurrentHashMap<>();

    public MirrorLoops(Env env) {
        this.env = env;
        int count = (int)
                Math.min(env.config().shardMap().shards().size(), env.config().get(ClusterSetting.GATEWAY_LOOPS));
        this.loops = IntStream.rangeClosed(1, count)
                .mapToObj(number -> new ShardFeeds(env.fork("mirror-" + number), count, byView))
                .toList();
        loops.forEach(loop -> loop.env().execute(loop::start));
    }

    public List<ShardFeeds> all() {
        return loops;
    }

    public ShardFeeds of(ViewRef view) {
        return byView.computeIfAbsent(view.id(), _ -> {
            ShardMap map = env.config().shardMap();
            return loops.get(map.shards().indexOf(map.home(view.key())) % loops.size());
        });
    }

    public void adopt(Catalog catalog) {
        loops.forEach(loop -> loop.env().execute(() -> loop.adopt(catalog)));
    }
}
