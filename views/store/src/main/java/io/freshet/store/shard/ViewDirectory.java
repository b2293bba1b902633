package io.freshet.store.shard;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.Tombstones;
import io.freshet.store.ViewRef;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.ShardHandover;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The views that a shard has, and what it remembers of those that were dropped or have moved. */
public final class ViewDirectory {
    private final Long2ObjectMap<StoredView> views = new Long2ObjectLinkedOpenHashMap<>();
    private final LongSet dropped;
    private final SortedMap<String, Tombstones> tombstones;
    private final LongSet arriving;
    private final LongSet closed;
    private final LongSet frozen;

    /** The tombstones of replaced definitions, which count only once no view has their name. Until then they would cover frontiers of the successor. */
    private final SortedMap<String, Tombstones> deferred;

    private final Map<Long, ShardHandover.Departure> inherited = new LinkedHashMap<>();
    private final List<ShardHandover.Departure> departed;
    private long catalogVersion;
    private long mapVersion;
    private @Nullable Long namesVersion;

    /** All of a directory but its views. */
    record Saved(
            long catalogVersion,
            long[] dropped,
            SortedMap<String, Tombstones> tombstones,
            long mapVersion,
            long[] arriving,
            List<ShardHandover.Departure> inherited,
            List<ShardHandover.Departure> departed,
            long[] closed,
            SortedMap<String, Tombstones> deferred,
            @Nullable List<Long> frozen,
            @Nullable Long namesVersion) {
        static final Saved NONE = new Saved(
                -1,
                new long[0],
                new TreeMap<>(),
                0,
                new long[0],
                List.of(),
                List.of(),
                new long[0],
                new TreeMap<>(),
                null,
                null);
    }

    ViewDirectory(Saved saved) {
        catalogVersion = saved.catalogVersion;
        namesVersion = saved.namesVersion;
        dropped = new LongLinkedOpenHashSet(saved.dropped);
        tombstones = new TreeMap<>(saved.tombstones);
        mapVersion = saved.mapVersion;
        arriving = new LongLinkedOpenHashSet(saved.arriving);
        saved.inherited.forEach(departure -> inherited.put(departure.view().id(), departure));
        departed = new ArrayList<>(saved.departed);
        closed = new LongLinkedOpenHashSet(saved.closed);
        frozen = new LongLinkedOpenHashSet(Objects.requireNonNullElse(saved.frozen, List.of()));
        deferred = new TreeMap<>(saved.deferred);
    }

    public @Nullable StoredView find(long view) {
        return views.get(view);
    }

    public Collection<StoredView> all() {
        return views.values();
    }

    public boolean wasDropped(long view) {
        return dropped.contains(view);
    }

    /** The last frontier that earlier views of this name published, one for each set of sources that they read. */
    public Tombstones tombstones(String name) {
        return tombstones.getOrDefault(name, Tombstones.NONE);
    }

    /** Whether the rows that the view has at this frontier are the only ones that its name can have shown there. */
    public boolean hasOnlyRowsAt(StoredView view, Frontier frontier) {
        Frontier elsewhere = reachedElsewhere(view);
        return !tombstones(view.ref().name()).cover(frontier) && (elsewhere == null || !elsewhere.covers(frontier));
    }

    /** How far the view may have come in another shard, or in steps that this one has lost. */
    public @Nullable Frontier reachedElsewhere(StoredView view) {
        ShardHandover.Departure past = inherited.get(view.id());
        return past == null ? null : past.last();
    }

    /** The view's rows were changed while it stood at this frontier, so that up to there it counts as an earlier view. */
    void corrected(StoredView view, Frontier frontier) {
        addTombstone(tombstones, view.ref().name(), frontier);
    }

    /** The view, unless it is frozen: to those who publish, that is as if it had been dropped. */
    public @Nullable StoredView findRunning(long view) {
        return isFrozen(view) ? null : find(view);
    }

    public boolean isFrozen(long view) {
        return frozen.contains(view);
    }

    public boolean isClosed(long view) {
        return closed.contains(view);
    }

    public long catalogVersion() {
        return catalogVersion;
    }

    public @Nullable Long namesVersion() {
        return namesVersion;
    }

    public long mapVersion() {
        return mapVersion;
    }

    /** The views that left under the present map, and every tombstone. */
    public ShardHandover legacy() {
        return new ShardHandover(List.copyOf(departed), new TreeMap<>(tombstones));
    }

    /** Whether the view's old home still speaks for it. */
    public boolean isArriving(StoredView view) {
        return arriving.contains(view.id());
    }

    /** Whether the view is this shard's to show, and is as new as anything that its old home showed. */
    boolean mayShow(StoredView view, Moment moment) {
        ShardHandover.Departure past = inherited.get(view.id());
        return !isArriving(view)
                && (past == null
                        || moment.seq() >= past.version()
                        || moment.frontier().equals(past.last()));
    }

    /** Whether the declaration is later than the last. A deposed controller's may be behind in either respect. */
    boolean isNews(Command.Declare declare) {
        long catalogAhead = declare.catalogVersion() - catalogVersion;
        long mapAhead = declare.moves().mapVersion() - mapVersion;
        return catalogAhead >= 0 && mapAhead >= 0 && catalogAhead + mapAhead > 0;
    }

    /** Makes these the views, and returns those that are gone because they were dropped or have moved. */
    List<StoredView> declare(Command.Declare declare) {
        long known = catalogVersion;
        catalogVersion = declare.catalogVersion();
        namesVersion = declare.namesVersion();
        if (declare.moves().mapVersion() > mapVersion) {
            mapVersion = declare.moves().mapVersion();
            departed.clear();
        }
        LongSet ids = new LongOpenHashSet();
        Set<String> namesKept = new HashSet<>();
        for (ViewRef ref : declare.views()) {
            ids.add(ref.id());
            if (views.containsKey(ref.id())) {
                namesKept.add(ref.name());
            } else {
                add(new StoredView(ref, null));
            }
        }
        LongSet elsewhere = new LongOpenHashSet(declare.moves().elsewhere());
        List<StoredView> gone =
                views.values().stream().filter(view -> !ids.contains(view.id())).toList();
        for (StoredView view : gone) {
            ShardHandover.Departure last = remove(view);
            if (elsewhere.contains(view.id())) {
                departed.add(last);
            } else {
                dropped.add(view.id());
                addTombstone(deferred, view.ref().name(), last.last());
            }
        }
        deferred.forEach((name, marks) -> {
            if (!namesKept.contains(name)) {
                addTombstones(name, marks);
            }
        });
        deferred.keySet().retainAll(namesKept);
        Objects.requireNonNullElse(declare.droppedSources(), Map.<String, Command.DroppedSource>of())
                .forEach((source, drop) -> {
                    if (drop.catalogVersion() > known) {
                        List.of(tombstones, deferred)
                                .forEach(byName -> byName.replaceAll((_, marks) -> marks.without(source, drop.last())));
                    }
                });
        // It is never taken back: a mirror that comes late must learn that a view was replaced, not just dropped.

        closed.addAll(declare.closed());
        frozen.clear();
        frozen.addAll(Objects.requireNonNullElse(declare.frozen(), List.of()));
        arriving.clear();
        arriving.addAll(LongArrayList.wrap(declare.moves().arriving()));
        return gone;
    }

    void inherit(ShardHandover legacy) {
        legacy.tombstones().forEach(this::addTombstones);
        for (ShardHandover.Departure departure : legacy.departures()) {
            if (views.containsKey(departure.view().id())) {
                inherited.merge(departure.view().id(), departure, ShardHandover.Departure::join);
            } else {
                addTombstone(tombstones, departure.view().name(), departure.last());
            }
        }
    }

    /** What the shard may have forgotten counts like an earlier home, if the view is dropped or moves before it has caught up. */
    void mayHaveReached(long id, Frontier frontier) {
        StoredView view = views.get(id);
        if (view != null && !view.standsAt(frontier)) {
            inherited.merge(id, new ShardHandover.Departure(view.ref(), 0, frontier), ShardHandover.Departure::join);
        }
    }

    void add(StoredView view) {
        views.put(view.id(), view);
    }

    Saved save() {
        return new Saved(
                catalogVersion,
                dropped.toLongArray(),
                new TreeMap<>(tombstones),
                mapVersion,
                arriving.toLongArray(),
                List.copyOf(inherited.values()),
                List.copyOf(departed),
                closed.toLongArray(),
                new TreeMap<>(deferred),
                List.copyOf(frozen),
                namesVersion);
    }

    /** Returns the furthest that the view was shown, here or in an earlier home. */
    private ShardHandover.Departure remove(StoredView view) {
        views.remove(view.id());
        Moment moment = view.moment();
        ShardHandover.Departure own =
                new ShardHandover.Departure(view.ref(), view.version(), moment == null ? null : moment.frontier());
        ShardHandover.Departure past = inherited.remove(view.id());
        return past == null ? own : past.join(own);
    }

    private void addTombstones(String name, Tombstones marks) {
        marks.frontiers().forEach(mark -> addTombstone(tombstones, name, mark));
    }

    private static void addTombstone(Map<String, Tombstones> byName, String name, @Nullable Frontier frontier) {
        if (frontier != null) {
            byName.put(name, byName.getOrDefault(name, Tombstones.NONE).with(frontier));
        }
    }
}
