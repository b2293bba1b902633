/**
 * The plans and writes that pass between nodes, and the shapes of the tables that they read.
 *
 * <p>Everything here is an immutable record tree that {@code Codec} can encode, with structural equality. Plans are
 * typed and hold no correlation: an expression reads only the row of the operator that it belongs to.
 */
@NullMarked
package io.freshet.plan;

import org.jspecify.annotations.NullMarked;
