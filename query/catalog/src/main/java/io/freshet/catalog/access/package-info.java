/**
 * Roles, their passwords and what they have been granted. They are part of the catalog, and change with it atomically.
 *
 * <p>Roles, tables and views are named by their ids, so a grant never passes to something that is made again under the
 * same name. Everything here is immutable.
 */
@NullMarked
package io.freshet.catalog.access;

import org.jspecify.annotations.NullMarked;
