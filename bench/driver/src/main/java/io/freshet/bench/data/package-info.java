/**
 * Lumen's schema, views and rows.
 *
 * <p>Every value is held as one {@code int}, which its column's {@link io.freshet.bench.data.Format} writes as
 * PostgreSQL's text, so ten million rows take a few hundred megabytes and no object each. The same seed and scale
 * always give the same rows. Nothing here is thread-safe while rows change.
 */
@NullMarked
package io.freshet.bench.data;

import org.jspecify.annotations.NullMarked;
