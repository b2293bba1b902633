package io.freshet.store;

import io.freshet.consensus.Bookmark;
import io.freshet.consensus.client.LeaderLink;
import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.freshet.core.Tombstones;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ShardMap;
import io.freshet.store.protocol.Administration;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.ShardHandover;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells every shard which views it has, and carries out the handover of those that move. The controller's leader has one, and closes it when it stops leading. */
public final class StoreAdmin {
    /** Each declaration lists every view, so a burst of catalog changes is declared a few times and not once each. */
    private static final Duration PACE = Duration.ofMillis(10);

    private final Env env;
    private final MomentLog moments;
    private final Map<Integer, ShardClient> shards = new TreeMap<>();
    private final Map<Integer, Bookmark> bookmarks;
    private final Past past;
    private final Timer watch;
    private final StoppedMoves stoppedMoves;
    /** Each shard is told of every view, so the lots are drawn once. */
    private final Map<Long, List<Integer>> keepers = new HashMap<>();

    private ShardMap map;
    private long catalogVersion = -1;
    private long namesVersion;
    private Map<String, Command.DroppedSource> droppedSources = Map.of();
    private List<ViewRef> views = List.of();
    private List<Long> closedViews = List.of();
    private List<Long> frozenViews = List.of();
    private List<Long> stoppedViews = List.of();
    private boolean sendScheduled;

    /** The log of moments, as a shard that is new or was restored from a backup needs it. */
    @FunctionalInterface
    public interface MomentLog {
        /** Gives the seq of the last moment, confirmed with a quorum after this call; or nothing if that fails. */
        void confirmLastSeq(LongConsumer seq);
    }

    /** What the controller remembers for shards that may have forgotten. */
    public interface Past {
        Past NONE = new Past() {};

        /** How far each shard's log is known to have gone. */
        default Map<Integer, Bookmark> bookmarks() {
            return Map.of();
        }

        /** As far as the views can have been published by now that were dropped after this version of the catalog. */
        default SortedMap<String, Tombstones> droppedSince(long catalogVersion) {
            return new TreeMap<>();
        }

        /** The frontier of the last moment of each set of sources that a view reads. */
        default List<Frontier> latest() {
            return List.of();
        }

        /** The frontier of the last moment of this view's sources, if there is one. */
        default Optional<Frontier> latestOf(long view) {
            return Optional.empty();
        }
    }

    /** Connects to every shard of a cluster that has no past. */
    public StoreAdmin(Env env, MomentLog moments) {
        this(env, moments, Past.NONE);
    }

    /** Connects to every shard. */
    public StoreAdmin(Env env, MomentLog moments, Past past) {
        this.bookmarks = new TreeMap<>(past.bookmarks());
        this.past = past;
        this.env = env;
        this.moments = moments;
        this.stoppedMoves = new StoppedMoves(env);
        this.map = env.config().shardMap();
        this.watch = env.onMembership(this::followMembership);
        followMembership();
    }

    /** Declares all the views of a committed catalog. Each shard is told until it has that version or a later one. */
    public void declare(
            long version,
            List<ViewRef> all,
            List<Long> replaced,
            List<Long> frozen,
            long names,
            Map<String, Command.DroppedSource> dropped) {
        droppedSources = new TreeMap<>(dropped);
        namesVersion = names;
        frozenViews = List.copyOf(frozen);
        closedViews = List.copyOf(replaced);
        catalogVersion = version;
        views = List.copyOf(all);
        keepers.keySet().retainAll(all.stream().map(ViewRef::id).collect(Collectors.toSet()));
        if (!sendScheduled) {
            sendScheduled = true;
            env.schedule(PACE, () -> {
                sendScheduled = false;
                shards.values().forEach(ShardClient::sendCatalog);
            });
        }
    }

    /** The latest version of the catalog that every shard with views is known to have. */
    public long leastCatalogVersion() {
        return map.shards().stream()
                .mapToLong(shard -> client(shard).declaredCatalog)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** How far each shard's log is known to have gone. */
    public Map<Integer, Bookmark> bookmarks() {
        return new TreeMap<>(bookmarks);
    }

    /** These views are stopped at a limit. Their shards see to it that they can still be read after a restart. */
    public void stopped(List<Long> ids) {
        if (!ids.equals(stoppedViews)) {
            stoppedViews = ids;
            shards.values().forEach(shard -> shard.link.send(new Administration.Stopped(ids)));
        }
    }

    /** The {@link Past} has later bookmarks. */
    public void witnessed() {
        shards.values().forEach(ShardClient::sendWitnessed);
    }

    /** Whether these shards are all open, and have leaders that answer. */
    public boolean areServing(List<Integer> some) {
        return some.stream()
                .map(shards::get)
                .allMatch(shard -> shard != null && shard.mapped != null && shard.link.isResponsive());
    }

    /** Goes on copying the stopped views that move under this map, and returns whether their new homes have them all. */
    public boolean copyStoppedViews(ShardMap copying) {
        return stoppedMoves.advance(
                copying,
                views.stream().filter(view -> stoppedViews.contains(view.id())).toList());
    }

    /** Whether, under this map, the old homes have stopped serving and the new ones know how far they had got. */
    public boolean hasHandedOver(ShardMap handover) {
        return handover.equals(map) && map.to().stream().allMatch(shard -> client(shard).inheritedMap == map.version());
    }

    public void close() {
        watch.cancel();
        stoppedMoves.close();
        shards.values().forEach(shard -> shard.link.close());
    }

    private void followMembership() {
        ClusterConfig config = env.config();
        boolean remapped = !map.equals(config.shardMap());
        keepers.clear();
        map = config.shardMap();
        List<Integer> members = ShardMap.shardsOf(config.nodes());
        for (int shard : List.copyOf(shards.keySet())) {
            if (!members.contains(shard)) {
                client(shard).link.close();
                shards.remove(shard);
            }
        }
        members.forEach(shard -> shards.computeIfAbsent(shard, _ -> new ShardClient(shard, config.storeVoters(shard))));
        if (remapped) {
            stoppedMoves.close();
            shards.values().forEach(ShardClient::sendCatalog);
        }
    }

    private ShardClient client(int shard) {
        return Check.notNull(shards.get(shard), "shard " + shard);
    }

    /** Once every old home has closed its leaving views, passes on what they say. */
    private void handOver() {
        if (map.phase() != ShardMap.Phase.HANDING_OVER) {
            return;
        }
        Map<Integer, Administration.Mapped> closed = new TreeMap<>();
        for (int shard : map.from()) {
            Administration.Mapped mapped = client(shard).mapped;
            if (mapped == null || mapped.mapVersion() != map.version()) {
                return;
            }
            closed.put(shard, mapped);
        }
        map.to().forEach(heir -> client(heir).inherit(closed));
    }

    private Command.Inherit inheritanceOf(int heir, Map<Integer, Administration.Mapped> closed) {
        Predicate<ShardMap.Key> arrives = key -> map.isMoving(key) && map.newHome(key) == heir;
        List<ShardHandover.Departure> departures = new ArrayList<>();
        List<Long> certain = new ArrayList<>();
        SortedMap<String, Tombstones> tombstones = new TreeMap<>();
        closed.forEach((shard, mapped) -> {
            Predicate<ShardMap.Key> bequeathed = arrives.and(key -> map.oldHome(key) == shard);
            mapped.legacy().departures().stream()
                    .filter(departure -> bequeathed.test(departure.view().key()))
                    .forEach(departure -> {
                        departures.add(departure);
                        long id = departure.view().id();
                        if (stoppedViews.contains(id)
                                && (departure.version() >= mapped.floor()
                                        || mapped.validated().contains(id))) {
                            certain.add(id);
                        }
                    });
            // An old home that was restored from a backup may have shown more than it remembers.
            views.stream()
                    .filter(view -> bequeathed.test(view.key()) && !certain.contains(view.id()))
                    .forEach(view -> departures.add(new ShardHandover.Departure(
                            view, mapped.floor(), past.latestOf(view.id()).orElse(null))));
            select(mapped.legacy().tombstones(), bequeathed, tombstones);
        });
        return new Command.Inherit(map.version(), new ShardHandover(departures, tombstones), certain);
    }

    private static void select(
            Map<String, Tombstones> all, Predicate<ShardMap.Key> wanted, Map<String, Tombstones> chosen) {
        all.forEach((name, marks) -> marks.frontiers().stream()
                .filter(last -> wanted.test(new ShardMap.Key(name, last.sources())))
                .forEach(last -> chosen.put(
                        name, chosen.getOrDefault(name, Tombstones.NONE).with(last))));
    }

    /** A command is lost only with its session, so the catalog is repeated to each new leader. */
    private final class ShardClient implements LeaderLink.Listener<Administration.Notice> {
        private final int shard;
        private final LeaderLink<Administration.Order, Administration.Notice> link;
        private Administration.@Nullable Mapped mapped;
        private long inheritedMap;
        private long declaredCatalog;
        private long sessions;

        ShardClient(int shard, List<String> voters) {
            this.shard = shard;
            this.link = new LeaderLink<>(env, voters, Administration.CONTROL, this);
        }

        @Override
        public void onConnected(String leader) {
            sessions++;
            link.send(new Administration.Recall(bookmarks.get(shard)));
            sendCatalog();
            sendWitnessed();
            link.send(new Administration.Stopped(stoppedViews));
        }

        void sendWitnessed() {
            Bookmark logged = past.bookmarks().get(shard);
            if (logged != null) {
                link.send(new Administration.Witnessed(logged));
            }
        }

        @Override
        public void onMessage(Administration.Notice notice) {
            switch (notice) {
                case Administration.AwaitingReopen(List<String> marks) ->
                    answerForViews(seq -> new Command.Reopen(marks, seq, droppedSince(-1), reached()));
                case Administration.InDoubt(Command.Doubt doubt) ->
                    answerForViews(seq -> new Command.Validate(
                            doubt.at(), seq, past.latest(), droppedSince(doubt.catalogVersion()), reached()));
                case Administration.Reached(Bookmark bookmark) -> bookmarks.put(shard, bookmark);
                case Administration.Declared declared -> declaredCatalog = declared.catalogVersion();
                case Administration.Inherited inherited -> inheritedMap = inherited.mapVersion();
                case Administration.Mapped latest -> {
                    mapped = latest;
                    handOver();
                }
            }
        }

        /** Only a leader that is confirmed knows the last moments, which bound what the old homes may have forgotten. */
        void inherit(Map<Integer, Administration.Mapped> closed) {
            long version = map.version();
            confirm(_ -> {
                if (map.version() == version) {
                    propose(inheritanceOf(shard, closed));
                }
            });
        }

        /** The shard must have the views that the answer speaks of. */
        private void answerForViews(LongFunction<Command> givenLastSeq) {
            confirm(seq -> {
                sendCatalog();
                propose(givenLastSeq.apply(seq));
            });
        }

        private void confirm(LongConsumer lastSeq) {
            long asked = sessions;
            moments.confirmLastSeq(seq -> {
                // A later session might be with a shard that was restored again, after this moment.
                if (sessions == asked) {
                    lastSeq.accept(seq);
                }
            });
        }

        private Map<Long, Frontier> reached() {
            Map<Long, Frontier> reached = new TreeMap<>();
            views.stream()
                    .filter(view -> keeps(view))
                    .forEach(view -> past.latestOf(view.id()).ifPresent(last -> reached.put(view.id(), last)));
            return reached;
        }

        private SortedMap<String, Tombstones> droppedSince(long version) {
            SortedMap<String, Tombstones> tombstones = new TreeMap<>();
            select(past.droppedSince(version), key -> map.isKeptBy(shard, key), tombstones);
            return tombstones;
        }

        private boolean keeps(ViewRef view) {
            return keepers.computeIfAbsent(view.id(), _ -> map.keepers(view.key()))
                    .contains(shard);
        }

        void propose(Command command) {
            link.send(new Administration.Propose(command));
        }

        void sendCatalog() {
            if (catalogVersion < 0) {
                return;
            }
            List<ViewRef> own = new ArrayList<>();
            LongArrayList arriving = new LongArrayList();
            LongArrayList elsewhere = new LongArrayList();
            for (ViewRef view : views) {
                if (!keeps(view)) {
                    elsewhere.add(view.id());
                    continue;
                }
                own.add(view);
                if (map.isMoving(view.key()) && map.newHome(view.key()) == shard) {
                    arriving.add(view.id());
                }
            }
            propose(new Command.Declare(
                    catalogVersion,
                    own,
                    closedViews,
                    new Command.Moves(map.version(), arriving.toLongArray(), elsewhere.toLongArray()),
                    frozenViews,
                    namesVersion > 0 ? namesVersion : null,
                    droppedSources.isEmpty() ? null : droppedSources));
        }
    }
}
