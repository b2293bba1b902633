/**
 * SQL text to plans. {@link io.freshet.sql.Sql} is the way in: parse a text into statements, then bind each against a
 * catalog. Nothing here keeps state between calls, so any thread may call it, and results may be shared and cached
 * for as long as the catalog's version stands.
 */
@NullMarked
package io.freshet.sql;

import org.jspecify.annotations.NullMarked;
