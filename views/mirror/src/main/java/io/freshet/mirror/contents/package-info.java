/**
 * The rows of a followed view, indexed by the columns that clients filter on, and the queries over them.
 *
 * <p>Contents belong to the loop. What they hand out is immutable, so a big query runs on another thread.
 */
@NullMarked
package io.freshet.mirror.contents;

import org.jspecify.annotations.NullMarked;
