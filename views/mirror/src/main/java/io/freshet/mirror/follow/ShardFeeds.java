package io.freshet.mirror.follow;

import io.freshet.core.Check;
import io.freshet.plan.Catalog;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ShardMap;
import io.freshet.store.ViewRef;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One loop's feed from each shard of the view store. A view that moves takes its rows, readers and subscribers along. */
public final class ShardFeeds {
    private final Env env;
    private final Pins pins = new Pins();
    private final int loops;

    /** Which loop has each view. All the loops share it. */
    private final Map<Long, ShardFeeds> owners;

    private final Map<Integer, ShardFeed> feeds = new TreeMap<>();

    /** A request bound under an older catalog can come after the drop, and the store may never have heard of the view. */
    private final LongLinkedOpenHashSet dropped = new LongLinkedOpenHashSet();

    private ShardMap map;
    private Catalog catalog = Catalog.empty(List.of());

    ShardFeeds(Env env, int loops, Map<Long, ShardFeeds> owners) {
        this.env = env;
        this.loops = loops;
        this.owners = owners;
        this.map = env.config().shardMap();
    }

    public Env env() {
        return env;
    }

    public Pins pins() {
        return pins;
    }

    /** Connects to the shards. Call it on the loop, before anything else. */
    void start() {
        MirrorMemory memory =
                new MirrorMemory(env, loops, () -> feeds.values().stream().flatMap(ShardFeed::views));
        env.onMembership(() -> followMembership(memory));
        followMembership(memory);
    }

    public ShardFeed of(ViewRef view) {
        // Subscribers bring a replaced view's next definition here.
        owners.putIfAbsent(view.id(), this);
        return Check.notNull(feeds.get(map.home(view.name())), "the feed of a view's shard");
    }

    void adopt(Catalog next) {
        Catalog before = catalog;
        catalog = next;
        feeds.values().forEach(ShardFeed::onCatalog);
        before.runningViews().stream()
                .filter(view -> next.view(view.id()).isEmpty())
                .forEach(view -> forget(view.id()));
    }

    /** Ends everything that depends on a dropped view, now or later. */
    private void forget(long view) {
        owners.remove(view);
        feeds.values().forEach(feed -> feed.forget(view));
    }

    /** The views that it has the contents of. */
    List<WarmUp.Followed> inUse() {
        return feeds.values().stream()
                .flatMap(ShardFeed::views)
                .filter(view -> view.moment() != null)
                .flatMap(view -> catalog.view(view.ref().id()).stream()
                        .map(definition -> new WarmUp.Followed(
                                view.ref(), view.firstIndex().places(), definition.types())))
                .toList();
    }

    private void followMembership(MirrorMemory memory) {
        ClusterConfig config = env.config();
        map = config.shardMap();
        List<Integer> shards = map.shards();
        shards.forEach(shard -> feeds.computeIfAbsent(
                shard, _ -> new ShardFeed(env, config.storeVoters(shard), pins, memory, dropped, () -> catalog)));
        new TreeMap<>(feeds).forEach((shard, feed) -> {
            feed.rehome(this::of);
            if (!shards.contains(shard)) {
                feed.close();
                feeds.remove(shard);
            }
        });
    }
}
