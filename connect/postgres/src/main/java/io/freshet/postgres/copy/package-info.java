/**
 * Reads tables in chunks, for capture to join with the stream. A chunk is a range of one leaf's tuple ids, read by one statement,
 * so it holds a lock and a snapshot only for that long. Its threads do nothing but what they are asked.
 */
@NullMarked
package io.freshet.postgres.copy;

import org.jspecify.annotations.NullMarked;
