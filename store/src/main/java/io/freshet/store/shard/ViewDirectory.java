package io.freshet.store.shard;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.store.ViewRef;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The views that a shard has, and what it remembers of those that were dropped. */
public final class ViewDirectory {
    private final Long2ObjectMap<StoredView> views = new Long2ObjectLinkedOpenHashMap<>();
    private final LongSet dropped;
    private final SortedMap<String, List<Frontier>> tombstones;
    private long catalogVersion;

    /** All of a directory but its views. */
    record Saved(long catalogVersion, long[] dropped, SortedMap<String, List<Frontier>> tombstones) {
        static final Saved NONE = new Saved(-1, new long[0], new TreeMap<>());
    }

    ViewDirectory(Saved saved) {
        catalogVersion = saved.catalogVersion;
        dropped = new LongLinkedOpenHashSet(saved.dropped);
        tombstones = new TreeMap<>(saved.tombstones);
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
    public List<Frontier> tombstones(String name) {
        return tombstones.getOrDefault(name, List.of());
    }

    public long catalogVersion() {
        return catalogVersion;
    }

    /** Makes these the views, and returns those that this drops. */
    List<StoredView> declare(long version, List<ViewRef> declared) {
        catalogVersion = version;
        LongSet ids = new LongOpenHashSet();
        for (ViewRef ref : declared) {
            ids.add(ref.id());
            if (!views.containsKey(ref.id())) {
                add(new StoredView(ref, null));
            }
        }
        List<StoredView> gone =
                views.values().stream().filter(view -> !ids.contains(view.id())).toList();
        gone.forEach(this::bury);
        return gone;
    }

    void add(StoredView view) {
        views.put(view.id(), view);
    }

    Saved save() {
        return new Saved(catalogVersion, dropped.toLongArray(), new TreeMap<>(tombstones));
    }

    private void bury(StoredView view) {
        views.remove(view.id());
        dropped.add(view.id());
        Moment moment = view.moment();
        if (moment == null) {
            return;
        }
        Frontier last = moment.frontier();
        List<Frontier> marks = new ArrayList<>();
        for (Frontier mark : tombstones(view.ref().name())) {
            if (mark.sources().equals(last.sources())) {
                last = last.join(mark);
            } else {
                marks.add(mark);
            }
        }
        marks.add(last);
        tombstones.put(view.ref().name(), List.copyOf(marks));
    }
}
