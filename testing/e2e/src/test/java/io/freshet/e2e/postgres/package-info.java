/** PostgreSQL sources: real primaries and standbys, followed by a cluster of real processes. */
@NullMarked
package io.freshet.e2e.postgres;

import org.jspecify.annotations.NullMarked;
