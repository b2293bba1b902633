/**
 * What each type's values mean: their text, binary and JSON forms, their order and their canonical keys. Bad input throws a {@code SqlException} with PostgreSQL's SQLSTATE. Everything here is stateless and safe on any thread.
 */
@NullMarked
package io.freshet.expr.value;

import org.jspecify.annotations.NullMarked;
