package io.freshet.consensus;

import io.freshet.core.storage.DiskMap;
import io.freshet.storage.MapOwner;
import io.freshet.storage.SpillingMap;
import java.util.List;
import java.util.function.Consumer;

/** Takes in a {@link Checkpoint}: the same pieces in the same order, on the loop, between other events. */
public interface Restore extends MapOwner {
    /** Takes the checkpoint's {@linkplain Checkpoint#maps maps on disk}, before any piece. */
    default void open(List<DiskMap> maps) {}

    /** Lists the maps that have been loaded so far. */
    @Override
    default void forEachMap(Consumer<SpillingMap> visitor) {}

    /** Takes the next piece, whose checksum has been verified. */
    void accept(byte[] piece);

    /** Every piece has been given, and the machine's state must now be the checkpoint's. */
    default void finish() {}
}
