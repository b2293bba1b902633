/**
 * PostgreSQL 18's {@code pg_catalog} and {@code information_schema}, and the functions that read them, as one role sees one catalog.
 *
 * <p>Every relation and column exists, as {@link io.freshet.pgcatalog.Facts} lists them. A relation that nothing here fills is
 * empty. An {@link io.freshet.pgcatalog.Image} never changes, so any thread may use it, and its rows are made once.
 */
@NullMarked
package io.freshet.pgcatalog;

import org.jspecify.annotations.NullMarked;
