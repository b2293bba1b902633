/**
 * Real PostgreSQL, MySQL and Kafka servers on this machine, for {@code bench} and for tests. If one can't be found or
 * started, that is an error. Safe on any thread.
 */
@NullMarked
package io.freshet.servers;

import org.jspecify.annotations.NullMarked;
