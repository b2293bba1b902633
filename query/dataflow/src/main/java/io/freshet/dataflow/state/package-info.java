/**
 * What operators remember, behind {@link io.freshet.dataflow.state.StateStore}. The implementation here packs it into
 * pages on the heap, with no object for each row, and moves what is big to sorted files.
 *
 * <p>Keys and rows are encoded values end to end. Those of one structure all have the same number of values, so none
 * begins another. A hash is the low half of {@link io.freshet.core.Hashing#hash} of the key. Counts may be negative
 * within a step. A store and its structures belong to one thread.
 */
@NullMarked
package io.freshet.dataflow.state;

import org.jspecify.annotations.NullMarked;
