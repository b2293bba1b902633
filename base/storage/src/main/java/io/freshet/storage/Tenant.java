package io.freshet.storage;

import io.freshet.runtime.Env;
import org.jspecify.annotations.Nullable;

/** A spillable that is never saved, and can do with a slot in a {@link Volume} that others write too. */
public non-sealed interface Tenant extends Spillable {
    /** Null until it has spilled. */
    @Nullable
    Volume volume();

    /** Moves what is in memory to disk, off the loop, along with all that it has in another volume. It can be used meanwhile.
     * No other spill is under way. */
    void spillInto(Volume volume, Env env, Runnable done);
}
