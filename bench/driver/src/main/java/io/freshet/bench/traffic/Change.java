package io.freshet.bench.traffic;

import io.freshet.bench.data.Table;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One statement of a commit, with the whole row before it (none for an insert) and after it (none for a delete). */
public record Change(Statement statement, int slot, int @Nullable [] before, int @Nullable [] after) {
    public Table table() {
        return statement.table();
    }

    public boolean isDelete() {
        return after == null;
    }

    /** The row that the statement's parameters come from: the one written, or the one deleted. */
    public int[] row() {
        return after != null ? after : Objects.requireNonNull(before);
    }
}
