/**
 * Turns plans into a graph of a few simple operations: pushes filters down, orders joins, and rewrites what the operators
 * don't have (full joins, outer joins on any condition, DISTINCT aggregates, offsets) into what they do.
 *
 * <p>This is where it is settled which errors a view raises. So it uses no hints and never looks at a view's neighbours,
 * and every build of a view raises the same errors equally often.
 */
@NullMarked
package io.freshet.dataflow.lower;

import org.jspecify.annotations.NullMarked;
