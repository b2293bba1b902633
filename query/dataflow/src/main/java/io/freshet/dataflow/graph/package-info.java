/**
 * The compiler's form of a group: a graph in which equal subplans are one node.
 *
 * <p>Nodes are immutable, and a node's id is greater than its inputs', so a walk in id order needs no recursion however
 * deep views are stacked. Columns are never renumbered to prune them: one that nothing reads is left out at run time.
 */
@NullMarked
package io.freshet.dataflow.graph;

import org.jspecify.annotations.NullMarked;
