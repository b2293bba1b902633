package io.freshet.connect.api;

import io.freshet.core.codec.Replaces;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One history of one upstream, in its connector's own bytes. A position means something only within it. */
@Replaces(value = Version6.Timeline.class, since = 7)
@SuppressWarnings("ArrayRecordComponent") // It is compared by its contents.
public record HistoryId(byte[] bytes) {
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof HistoryId same && Arrays.equals(bytes, same.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }
}
