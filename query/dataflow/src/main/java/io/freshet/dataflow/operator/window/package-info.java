/**
 * Window functions. Nothing but the rows is stored. For a change, the functions are computed twice over a segment of the
 * partition around it, as it was and as it is, and the difference is the output.
 */
@NullMarked
package io.freshet.dataflow.operator.window;

import org.jspecify.annotations.NullMarked;
