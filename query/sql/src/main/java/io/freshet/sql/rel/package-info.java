/**
 * Relational trees between the binder and a {@code Plan}, and the removal of correlation from them.
 *
 * <p>Here the index of an {@code Expr.Column} is not a place in a row but an identity, drawn from {@link
 * io.freshet.sql.rel.ColumnIds}, so trees can be rearranged without renumbering. A tree may use columns that it doesn't
 * produce. They are <em>free</em>, and belong to a query around it. Subqueries are joined in innermost first, and each
 * such join binds the columns of one level. Trees are immutable and may be shared; the rest serves one statement on one
 * thread.
 */
@NullMarked
package io.freshet.sql.rel;

import org.jspecify.annotations.NullMarked;
