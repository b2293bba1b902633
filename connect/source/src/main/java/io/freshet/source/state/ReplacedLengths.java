package io.freshet.source.state;

import io.freshet.core.storage.RowMap;
import io.freshet.core.storage.Slice;
import io.freshet.storage.SpillingMap;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * How long the rows are that a big transaction replaces. A table with no index needs to know no more of them when it merges that, and
 * looking one up in its files takes twenty times as long as the rest. They are in no checkpoint.
 */
final class ReplacedLengths {
    private final SpillingMap byKey = SpillingMap.passing(RowMap.inMemory());
    private final ByteBuffer length = ByteBuffer.allocate(Integer.BYTES);

    /** Takes each key once. */
    void add(Slice key, Slice oldRow) {
        byKey.replace(key, null, Slice.of(length.putInt(0, oldRow.length()).array()));
    }

    SpillingMap map() {
        return byKey;
    }

    /** Gives the length for a key whose place lies in this short range, or {@link SpillingMap#ABSENT} if it had no row. */
    ToIntFunction<Slice> finder(long from, long to) {
        Function<Slice, @Nullable Slice> finder =
                new TableView(List.of(byKey)).finder(from, to, byKey.size(), byKey.byteSize());
        return key -> {
            Slice found = finder.apply(key);
            return found == null
                    ? SpillingMap.ABSENT
                    : ByteBuffer.wrap(found.data()).getInt(found.offset());
        };
    }
}
