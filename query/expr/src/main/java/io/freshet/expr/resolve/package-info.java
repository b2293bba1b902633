/**
 * PostgreSQL's rules for choosing overloads, casts and common types. A resolver serves one statement on one thread.
 */
@NullMarked
package io.freshet.expr.resolve;

import org.jspecify.annotations.NullMarked;
