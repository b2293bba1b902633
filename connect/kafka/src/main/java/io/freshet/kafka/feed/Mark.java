package io.freshet.kafka.feed;

import org.jspecify.annotations.Nullable;

/**
 * An offset from which a partition is to be read on, with what a {@link Proof} needs to tell that the log before it is still the same.
 *
 * @param epoch the log reached this far in that leader's time; or -1
 */
record Mark(long next, int epoch, @Nullable Anchor anchor) {}
