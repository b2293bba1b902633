package io.freshet.mirror.follow;

import io.freshet.catalog.Catalog;
import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ShardMap;
import io.freshet.store.ViewRef;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One loop's feed from each shard whose views it follows. A view that moves takes its rows, readers and subscribers along. */
public final class ShardFeeds {
    private static final Duration SWEEP = Duration.ofSeconds(1);
    private static final Duration REVIEW = Duration.ofMillis(200);

    private final Env env;
    private final Pins pins = new Pins();
    private final int loops;

    /** Which loop has each view. All the loops share it. */
    private final Map<Long, ShardFeeds> owners;

    private final Map<Integer, ShardFeed> feeds = new TreeMap<>();

    /** A request bound under an older catalog can come after the drop, and the store may never have heard of the view. */
    private final LongLinkedOpenHashSet dropped = new LongLinkedOpenHashSet();

    private ShardMap map;
    private Owners viewOwners;
    private @Nullable MirrorMemory memory;
    private volatile List<Integer> silentShards = List.of();
    private Catalog catalog = Catalog.empty(List.of());

    ShardFeeds(Env env, int loops, Map<Long, ShardFeeds> owners) {
        this.env = env;
        this.loops = loops;
        this.owners = owners;
        this.map = env.config().shardMap();
        this.viewOwners = new Owners(env.config());
    }

    public Env env() {
        return env;
    }

    public Pins pins() {
        return pins;
    }

    /** Those that it doesn't hear, or is far behind. Any thread may ask. */
    public List<Integer> silentShards() {
        return silentShards;
    }

    /** Call it on the loop, before anything else. */
    void start() {
        memory = new MirrorMemory(env, loops, () -> feeds.values().stream().flatMap(ShardFeed::views));
        env.onMembership(this::followMembership);
        followMembership();
        env.every(
                REVIEW,
                () -> silentShards = feeds.entrySet().stream()
                        .filter(feed -> feed.getValue().isPoorAtReview())
                        .map(Map.Entry::getKey)
                        .toList());
        env.every(SWEEP, this::sweep);
    }

    public ShardFeed of(ViewRef view) {
        // Subscribers bring a replaced view's next definition here.
        owners.putIfAbsent(view.id(), this);
        return feeds.computeIfAbsent(
                map.home(view.key()),
                shard -> new ShardFeed(
                        env,
                        env.config().storeVoters(shard),
                        pins,
                        Check.notNull(memory, "the memory"),
                        dropped,
                        () -> catalog));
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
        ShardFeed.remember(dropped, view);
        feeds.values().forEach(feed -> feed.forget(view));
    }

    /** Of the views that it has the contents of, those that this gateway owns. */
    List<WarmUp.Followed> inUse(String gateway, boolean onlySubscribed) {
        return feeds.values().stream()
                .flatMap(ShardFeed::views)
                .filter(view -> view.moment() != null
                        && (!onlySubscribed || view.isWatched())
                        && viewOwners.include(gateway, view.ref()))
                .flatMap(view -> catalog.view(view.ref().id()).stream()
                        .map(definition -> new WarmUp.Followed(
                                view.ref(), view.firstIndex().places(), definition.types())))
                .toList();
    }

    private void sweep() {
        feeds.values()
                .forEach(
                        feed -> feed.sweep(view -> viewOwners.include(env.self().name(), view)));
        feeds.values().removeIf(ShardFeed::closeIfUnused);
    }

    private void followMembership() {
        map = env.config().shardMap();
        viewOwners = new Owners(env.config());
        List.copyOf(feeds.values()).forEach(feed -> feed.rehome(this::of));
        feeds.values().removeIf(ShardFeed::closeIfUnused);
    }
}
