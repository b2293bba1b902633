package io.freshet.storage;

import io.freshet.runtime.disk.DiskException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Whatever holds maps that its loop's {@link Storage} may spill. A map that is no longer listed needs no closing. */
@FunctionalInterface
public interface MapOwner {
    MapOwner NONE = _ -> {};

    void forEachMap(Consumer<SpillingMap> visitor);

    /** Whether it is making copies that will soon replace some of its maps. A spill of those would be wasted. */
    default boolean isReplacingMaps() {
        return false;
    }

    /** One of its maps fits neither in memory nor on disk. An owner that can do without it lets go of it, and any other stops the node. */
    default void giveUp(SpillingMap map, DiskException cause) {
        throw cause;
    }

    default boolean owns(SpillingMap map) {
        List<SpillingMap> all = new ArrayList<>();
        forEachMap(all::add);
        return all.contains(map);
    }
}
