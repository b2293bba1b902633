/**
 * Makes a lowered graph cheap to run. {@link io.freshet.dataflow.optimize.Optimizer} lists the passes. They may use hints
 * and look across views, so none may change a view's rows, its errors, or how often each occurs.
 */
@NullMarked
package io.freshet.dataflow.optimize;

import org.jspecify.annotations.NullMarked;
