package io.freshet.gateway.live;

import io.freshet.mirror.Update;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The update that takes a client from some answers to later ones. Its {@link #changes} are empty. */
public final class PageTurn extends Update {
    private final List<Answer> before;
    private final List<Answer> after;
    private final boolean isWhole;

    PageTurn(List<Answer> before, Page page, boolean isWhole) {
        super(page.moment(), List.of());
        this.before = before;
        this.isWhole = isWhole;
        this.after = page.answers();
    }

    /** Whether it starts from no rows, whatever the client has. */
    public boolean isWhole() {
        return isWhole;
    }

    public Answer answer(int query) {
        return after.get(query);
    }

    /** Null if the query's answer is the one that the client has. */
    public @Nullable Edit edit(int query) {
        return after.get(query).equals(before.get(query))
                ? null
                : after.get(query).editFrom(before.get(query));
    }

    /** The size of the answers that have changed, before and after. */
    public long changedBytes() {
        long bytes = 0;
        for (int query = 0; query < after.size(); query++) {
            if (!after.get(query).equals(before.get(query))) {
                bytes += after.get(query).heapBytes() + before.get(query).heapBytes();
            }
        }
        return bytes;
    }
}
