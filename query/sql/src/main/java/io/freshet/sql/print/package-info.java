/** Writes definitions as SQL. Nothing here has state that outlives a call. */
@NullMarked
package io.freshet.sql.print;

import org.jspecify.annotations.NullMarked;
