/**
 * Compact tables of rows, with no object for each row, and images of them that cost no copy of the rows.
 *
 * <p>Entries are ordered by their key's <em>place</em>, the high 32 bits of its hash. Every node agrees on places, so a
 * scan can stop at one and go on from it later, after changes or on another copy of the table. A table belongs to one
 * thread. An image never changes, and any thread may read it.
 */
@NullMarked
package io.freshet.core.storage;

import org.jspecify.annotations.NullMarked;
