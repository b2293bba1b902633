/**
 * WITH RECURSIVE. Rows carry the round in which they were derived, and changes are settled in order of rounds. So a row
 * can never support itself through a cycle: what it leads to belongs to later rounds, and is taken back before they come.
 * A whole loop runs in one key range.
 */
@NullMarked
package io.freshet.dataflow.operator.recursion;

import org.jspecify.annotations.NullMarked;
