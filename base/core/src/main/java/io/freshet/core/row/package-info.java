/**
 * Rows and columns without a schema. A value is NULL, a 64-bit word, bytes or an error, whatever its SQL type, and has one encoding. A finished batch or vector is never changed and may cross threads; builders and readers belong to one thread.
 */
@NullMarked
package io.freshet.core.row;

import org.jspecify.annotations.NullMarked;
