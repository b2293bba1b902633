/**
 * Times each way in and out of a cluster, one at a time, on a table of a given size.
 *
 * <p>It uses the ordinary JDBC driver and HTTP client on one thread, and a schema that has nothing to do with Lumen.
 * Every answer's size is checked, so a route can't be fast by being wrong.
 */
@NullMarked
package io.freshet.bench.routes;

import org.jspecify.annotations.NullMarked;
