/**
 * Runs expressions over batches of columns. A compiled expression is an immutable tree of kernels, which any thread may run. A failing row becomes an ERROR value and never disturbs its neighbours.
 */
@NullMarked
package io.freshet.expr.eval;

import org.jspecify.annotations.NullMarked;
