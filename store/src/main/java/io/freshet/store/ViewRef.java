package io.freshet.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.Hashing;
import io.freshet.plan.ViewDef;

/**
 * All that a store knows of a view's definition.
 *
 * @param id the view's incarnation
 */
public record ViewRef(long id, String name) {
    public static ViewRef of(ViewDef view) {
        return new ViewRef(view.id(), view.name());
    }

    /** The view's shard, from 1. The name decides, so that a view made again meets its predecessor's tombstone. */
    public int shard(int shardCount) {
        return 1 + Math.floorMod(Hashing.hash(name.getBytes(UTF_8)), shardCount);
    }
}
