package io.freshet.storage;

import java.util.function.Consumer;

/** Whatever holds maps that its loop's {@link Storage} may spill. A map that is no longer listed needs no closing. */
@FunctionalInterface
public interface MapOwner {
    MapOwner NONE = _ -> {};

    void forEachMap(Consumer<SpillingMap> visitor);
}
