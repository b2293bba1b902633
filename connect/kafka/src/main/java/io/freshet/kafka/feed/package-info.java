/** Reads topics for capture's leader. A connection has one thread for its batches, one for its readings, and one for each table. */
@NullMarked
package io.freshet.kafka.feed;

import org.jspecify.annotations.NullMarked;
