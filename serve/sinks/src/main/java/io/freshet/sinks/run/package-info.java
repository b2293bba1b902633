/**
 * Keeps targets outside equal to views. Each gateway runs the sinks that the controller leases to it, on one loop, and calls their
 * {@link io.freshet.sinks.run.Target}s on other threads.
 *
 * <p>A sink keeps nothing durable here. Its target stores the frontier with the rows, so after any failure the sink claims the
 * target again, reads that frontier, and goes on from it.
 */
@NullMarked
package io.freshet.sinks.run;

import org.jspecify.annotations.NullMarked;
