/**
 * Keeps views in step with their shards, with a few seconds of history, and holds requests until they can be answered.
 *
 * <p>Nothing is answered from a view that is not live, so a big delta can be applied piece by piece and still appear at
 * once. Everything belongs to the loop of the mirror.
 */
@NullMarked
package io.freshet.mirror.follow;

import org.jspecify.annotations.NullMarked;
