/**
 * Rows with signed counts, as stores and mirrors keep and add them up. Nothing here allocates for each row.
 *
 * <p>Batches are immutable and may be shared between threads. A bag belongs to one thread at a time.
 */
@NullMarked
package io.freshet.store.rows;

import org.jspecify.annotations.NullMarked;
