/** Statements with every name resolved and every type known, and what binding needs from its caller. All immutable. */
@NullMarked
package io.freshet.sql.bound;

import org.jspecify.annotations.NullMarked;
