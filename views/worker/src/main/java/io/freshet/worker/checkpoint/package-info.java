/**
 * Checkpoints of key ranges on a worker's disk. They are a cache: nothing is synced, everything is checked as it is
 * read, and one that is missing or damaged costs a rebuild. A new run may start from a copy of another's.
 * Calls of {@link io.freshet.worker.checkpoint.Checkpoints} block, and may come from any thread.
 */
@NullMarked
package io.freshet.worker.checkpoint;

import org.jspecify.annotations.NullMarked;
