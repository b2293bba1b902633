/**
 * Aggregates' signatures, and sums that are exact, so that they don't depend on the order of rows and can be retracted. An accumulator belongs to one thread.
 */
@NullMarked
package io.freshet.expr.aggregate;

import org.jspecify.annotations.NullMarked;
