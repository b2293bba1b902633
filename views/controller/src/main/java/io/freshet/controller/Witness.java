package io.freshet.controller;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.consensus.Bookmark;
import io.freshet.core.Frontier;
import io.freshet.core.Tombstones;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the controller remembers on behalf of other groups, which forget if they are restored or lose most of their disks.
 * It is part of the replicated state.
 */
final class Witness {
    private static final int KEPT_DROPS = 20_000;

    /** A witness as a checkpoint holds it. */
    record Image(
            Map<String, Bookmark> sources,
            Map<Integer, Bookmark> shards,
            List<DroppedView> droppedViews,
            @Nullable Boolean hasForgottenDrops,
            @Nullable Long lastDropVersion) {}

    /** Some view of this name read these sources, and is gone. */
    record DroppedView(String name, List<String> sources) {}

    private final Map<String, Bookmark> sources = new TreeMap<>();
    private final Map<Integer, Bookmark> shards = new TreeMap<>();
    private final SequencedSet<DroppedView> droppedViews = new LinkedHashSet<>();
    private boolean hasForgottenDrops;
    /** The version of the catalog that last dropped a view. */
    private long lastDropVersion;

    Witness(@Nullable Image image) {
        if (image != null) {
            sources.putAll(image.sources());
            shards.putAll(image.shards());
            droppedViews.addAll(image.droppedViews());
            hasForgottenDrops = Boolean.TRUE.equals(image.hasForgottenDrops());
            lastDropVersion = Objects.requireNonNullElse(image.lastDropVersion(), 0L);
        }
    }

    Image image() {
        return new Image(sources, shards, List.copyOf(droppedViews), hasForgottenDrops, lastDropVersion);
    }

    /** For each built-in source, a place in its log at or after every position that a moment names. */
    Map<String, Bookmark> sources() {
        return sources;
    }

    /** For each store shard, a recent place in its log. */
    Map<Integer, Bookmark> shards() {
        return shards;
    }

    /** A source that no moment names and no view reads may start again from anywhere. */
    void releaseUnread(Catalog catalog, Frontier heads) {
        sources.keySet()
                .removeIf(source -> !heads.has(source)
                        && catalog.runningViews().stream()
                                .noneMatch(view -> view.sources().contains(source)));
    }

    void noteDrops(Catalog before, Catalog after) {
        for (ViewDef view : before.views()) {
            if (after.viewOfRelation(view.relation())
                    .filter(present -> present.id() == view.id() || present.since() != null)
                    .isEmpty()) {
                lastDropVersion = after.version();
                droppedViews.addLast(new DroppedView(view.storedName(), view.sources()));
                if (view.since() != null) {
                    view.since()
                            .tombstones()
                            .frontiers()
                            .forEach(last -> droppedViews.addLast(new DroppedView(view.storedName(), last.sources())));
                }
            }
        }
        while (droppedViews.size() > KEPT_DROPS) {
            droppedViews.removeFirst();
            hasForgottenDrops = true;
        }
    }

    /**
     * Only its shard knew how far a dropped view got, so this takes each to have reached the heads. If some drops are forgotten,
     * any of the catalog's views may have had a predecessor.
     *
     * @param knownVersion the version of the catalog up to which the shard has heard of every drop
     */
    SortedMap<String, Tombstones> tombstones(long knownVersion, Catalog catalog, Frontier heads) {
        if (knownVersion >= lastDropVersion) {
            return new TreeMap<>();
        }
        Set<DroppedView> suspects = new LinkedHashSet<>(droppedViews);
        if (hasForgottenDrops) {
            catalog.views().forEach(view -> suspects.add(new DroppedView(view.storedName(), view.sources())));
        }
        SortedMap<String, Tombstones> byName = new TreeMap<>();
        for (DroppedView view : suspects) {
            Tombstones others = byName.getOrDefault(view.name(), Tombstones.NONE);
            byName.put(view.name(), others.with(heads.restrict(view.sources())));
        }
        return byName;
    }
}
