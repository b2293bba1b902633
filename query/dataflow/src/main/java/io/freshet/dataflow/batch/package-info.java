/**
 * Changes on their way between operators: chunks of columns, and their conversion to and from encoded rows.
 *
 * <p>A chunk is valid only during the call that it is passed to, because its bytes may lie in a buffer that the sender
 * uses again. A retraction directly followed by an insertion is a <em>pair</em>, usually an update. Operators keep pairs
 * together, so that one which changes nothing that a reader uses can be dropped without a search.
 */
@NullMarked
package io.freshet.dataflow.batch;

import org.jspecify.annotations.NullMarked;
