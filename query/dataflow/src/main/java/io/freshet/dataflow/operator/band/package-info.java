/**
 * Joins on an inequality. One side's rows are points and the other's are intervals, and each is kept so that a change
 * finds its matches in O(log n) searches. Values are compared as their sort keys, so every ordered type is served alike.
 */
@NullMarked
package io.freshet.dataflow.operator.band;

import org.jspecify.annotations.NullMarked;
