package io.freshet.store.protocol;

import io.freshet.core.Frontier;
import io.freshet.core.Tombstones;
import io.freshet.store.ViewRef;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What the new homes of some views must know of what their old homes published.
 *
 * @param tombstones the last frontiers of dropped views, by name
 */
public record ShardHandover(List<Departure> departures, SortedMap<String, Tombstones> tombstones) {
    /**
     * How far a view had got when its old home stopped serving it.
     *
     * @param version no reader was shown a later one
     * @param last nor a later frontier; null if none is known
     */
    public record Departure(
            ViewRef view, long version, @Nullable Frontier last) {
        /** Bounds what was shown in either of two homes. */
        public Departure join(Departure other) {
            Departure later = version >= other.version ? this : other;
            return last == null || other.last == null
                    ? later
                    : new Departure(view, later.version, last.join(other.last));
        }
    }
}
