package io.freshet.gateway.live;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.mirror.contents.Filter;
import io.freshet.mirror.contents.KeyColumns;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** Deals rows to those whose filters have their key. */
final class KeyedFilters<T> {
    private final Map<KeyColumns, Map<Slice, Set<T>>> owners = new LinkedHashMap<>();

    void add(T owner, Filter filter) {
        owners.computeIfAbsent(filter.keyColumns(), _ -> new LinkedHashMap<>())
                .computeIfAbsent(filter.key(), _ -> new LinkedHashSet<>(2))
                .add(owner);
    }

    void remove(T owner, Filter filter) {
        owners.computeIfPresent(filter.keyColumns(), (_, byKey) -> {
            byKey.computeIfPresent(filter.key(), (_, those) -> those.remove(owner) && those.isEmpty() ? null : those);
            return byKey.isEmpty() ? null : byKey;
        });
    }

    List<T> owners() {
        return owners.values().stream()
                .flatMap(byKey -> byKey.values().stream())
                .flatMap(Set::stream)
                .toList();
    }

    void deal(RowBatch rows, BiConsumer<T, RowBatch> taker) {
        RowBuilder scratch = new RowBuilder();
        owners.forEach((columns, byKey) -> {
            Map<Slice, RowBatch.Builder> dealt = new LinkedHashMap<>();
            for (RowBatch.Cursor row = rows.cursor(); row.next(); ) {
                Slice key = columns.keyOf(row, scratch);
                if (byKey.containsKey(key)) {
                    dealt.computeIfAbsent(key.copy(), _ -> RowBatch.builder()).add(row);
                }
            }
            dealt.forEach((key, own) -> {
                RowBatch shared = own.build();
                byKey.getOrDefault(key, Set.of()).forEach(owner -> taker.accept(owner, shared));
            });
        });
    }
}
