/**
 * Incremental computation of views. {@link io.freshet.dataflow.Dataflow} compiles a group of views, {@link
 * io.freshet.dataflow.RangeDataflow} runs one key range of it, and {@link io.freshet.dataflow.OneShot} answers a single
 * query with the same operators.
 *
 * <p>The sum of a view's output is a function of the inputs' contents alone: it doesn't depend on the other views of the
 * group, the hints, the number of ranges, or how changes were cut into batches and passes. Nothing here does I/O or
 * starts a thread.
 */
@NullMarked
package io.freshet.dataflow;

import org.jspecify.annotations.NullMarked;
