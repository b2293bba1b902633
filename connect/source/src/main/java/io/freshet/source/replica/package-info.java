/**
 * A source's replica: it follows the committed log, keeps it on disk, replays it, and serves reads. Its disk is only
 * a cache, since all of it can be fetched again, so it never waits for a sync and discards whatever is damaged.
 *
 * <p>State belongs to the node's loop. Long reads work on images and immutable entries, on other threads.
 */
@NullMarked
package io.freshet.source.replica;

import org.jspecify.annotations.NullMarked;
