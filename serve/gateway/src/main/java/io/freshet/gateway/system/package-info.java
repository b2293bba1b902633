/**
 * The relations and functions that a gateway computes itself: the {@code freshet} schema, and as much of
 * {@code pg_catalog} and {@code information_schema} as clients read.
 *
 * <p>Nothing is stored. Each read builds its rows from the catalog and the cluster as they are then, on the caller's
 * loop.
 */
@NullMarked
package io.freshet.gateway.system;

import org.jspecify.annotations.NullMarked;
