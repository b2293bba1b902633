/**
 * Real PostgreSQL servers on this machine, for {@code bench --postgres} and for tests. If PostgreSQL can't be found or
 * started, that is an error. Safe on any thread.
 */
@NullMarked
package io.freshet.servers;

import org.jspecify.annotations.NullMarked;
