/** Whole simulated clusters that follow a model of PostgreSQL. Only the connector and the probe's line are doubles. */
@NullMarked
package io.freshet.e2e.simulation.capture;

import org.jspecify.annotations.NullMarked;
