/**
 * The replicated state of one shard, and its checkpoints.
 *
 * <p>A view is under at most one lease. It moves only by a step of that lease, from exactly its version, and never
 * holds a negative count. Results depend only on the commands applied; how much history is kept may differ between
 * voters, and no result depends on it. Everything belongs to the loop, except a checkpoint once it has been taken.
 */
@NullMarked
package io.freshet.store.shard;

import org.jspecify.annotations.NullMarked;
