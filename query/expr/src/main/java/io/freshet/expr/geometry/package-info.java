/** Shapes in the plane, with PostgreSQL's tolerance and rounding, so that a point on a fence is on the same side in both. */
@NullMarked
package io.freshet.expr.geometry;

import org.jspecify.annotations.NullMarked;
