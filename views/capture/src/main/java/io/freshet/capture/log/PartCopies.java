package io.freshet.capture.log;

import io.freshet.connect.api.Keys;
import io.freshet.core.Check;
import io.freshet.core.storage.Slice;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The copies that are under way, by their ids and by their parts. */
final class PartCopies {
    private final Long2ObjectMap<PartCopy> byId = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectMap<Long2ObjectMap<PartCopy>> byTable = new Long2ObjectOpenHashMap<>();
    private int beside;

    List<PartCopy> all() {
        return List.copyOf(byId.values());
    }

    boolean isEmpty() {
        return byId.isEmpty();
    }

    /** Whether a table that can be read has yet to take some rows, or to lose them. */
    boolean anyBeside() {
        return beside > 0;
    }

    PartCopy withId(long id) {
        return Check.notNull(byId.get(id), "the copy");
    }

    @Nullable
    PartCopy of(long tableId, Slice key) {
        Long2ObjectMap<PartCopy> parts = byId.isEmpty() ? null : byTable.get(tableId);
        return parts == null ? null : parts.get(Keys.tagOf(key));
    }

    void put(PartCopy copy) {
        if (byId.put(copy.id(), copy) == null && copy.beside()) {
            beside++;
        }
        PartCopy other = byTable.computeIfAbsent(copy.tableId(), _ -> new Long2ObjectOpenHashMap<>())
                .put(copy.part().tag(), copy);
        Check.that(
                other == null || other.id() == copy.id(), "a part of table %d is being copied twice", copy.tableId());
    }

    void remove(long id) {
        PartCopy copy = withId(id);
        byId.remove(id);
        beside -= copy.beside() ? 1 : 0;
        byTable.get(copy.tableId()).remove(copy.part().tag());
        if (byTable.get(copy.tableId()).isEmpty()) {
            byTable.remove(copy.tableId());
        }
    }

    void clear() {
        all().forEach(copy -> remove(copy.id()));
    }

    Collection<PartCopy> ofTable(long tableId) {
        return byTable.containsKey(tableId) ? byTable.get(tableId).values() : List.of();
    }

    /** About how many more rows a copy's target will get, from all its parts. */
    long rowsToComeFor(PartCopy copy) {
        return CopyExtent.of(copy.beside() ? List.of(copy) : ofTable(copy.tableId()))
                .rowsToCome();
    }
}
