/**
 * Checkpoints of key ranges on a worker's disk. They are a cache: nothing is synced, everything is checked as it is
 * read, and one that is missing or damaged costs a rebuild. Calls block, and may come from any thread.
 */
@NullMarked
package io.freshet.worker.checkpoint;

import org.jspecify.annotations.NullMarked;
