/**
 * How one read of one relation finds its rows, whether that is a view in memory, a view on disk or a source's table.
 *
 * <p>A path may give more rows than the condition allows, which is always tested again. It leaves out only rows that the
 * condition rejects without failing, so every path gives the rows and the errors that a scan does. Everything is immutable.
 */
@NullMarked
package io.freshet.plan.read;

import org.jspecify.annotations.NullMarked;
