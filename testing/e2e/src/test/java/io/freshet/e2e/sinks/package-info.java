/** Sinks of clusters of processes, into a real PostgreSQL and a real Kafka broker. */
@NullMarked
package io.freshet.e2e.sinks;

import org.jspecify.annotations.NullMarked;
