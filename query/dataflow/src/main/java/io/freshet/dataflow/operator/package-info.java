/**
 * The incremental operators of one key range. Each states its delta rule, in which dX is a change to X.
 *
 * <p>Changes are pushed depth first, a chunk at a time. Within a step they may come in any order, so a count may be
 * negative for a while. An operator that is not linear therefore only updates its state as chunks come, and gives its
 * output in {@link io.freshet.dataflow.operator.DeferringOperator#flush}, once its input is whole. Operators belong to one thread.
 */
@NullMarked
package io.freshet.dataflow.operator;

import org.jspecify.annotations.NullMarked;
