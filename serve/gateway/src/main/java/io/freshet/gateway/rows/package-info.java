/**
 * Streams of rows on their way to a client, and what can be done to them a batch at a time.
 *
 * <p>Rows are pulled, so a client that reads slowly slows its own stream and nothing piles up. Every count in these
 * batches is positive. A stream belongs to one loop.
 */
@NullMarked
package io.freshet.gateway.rows;

import org.jspecify.annotations.NullMarked;
