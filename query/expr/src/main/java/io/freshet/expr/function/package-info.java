/**
 * The built-in functions, operators and casts, one class for each family. Each is pure, so every node computes the same result, and reports a failure by throwing a {@code SqlException}. Safe on any thread.
 */
@NullMarked
package io.freshet.expr.function;

import org.jspecify.annotations.NullMarked;
