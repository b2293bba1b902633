/**
 * The relations and functions that a gateway computes itself: the {@code freshet} schema, those that depend on a session, and the way to
 * the rest of PostgreSQL's catalogs.
 *
 * <p>Nothing is stored. Each statement reads the catalog and the cluster as they are then.
 */
@NullMarked
package io.freshet.gateway.system;

import org.jspecify.annotations.NullMarked;
