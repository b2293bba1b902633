/**
 * Grouping. A group's state is a few words beside its key, and each aggregate owns some of them. DISTINCT, FILTER and
 * the row of an empty input are not here: the compiler rewrites them into plain grouping.
 */
@NullMarked
package io.freshet.dataflow.operator.aggregate;

import org.jspecify.annotations.NullMarked;
