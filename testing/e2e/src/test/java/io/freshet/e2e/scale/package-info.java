/**
 * Clusters of up to thousands of nodes in the simulator, with the production placement and protocols, to count what the busiest node of each kind has to do.
 */
@NullMarked
package io.freshet.e2e.scale;

import org.jspecify.annotations.NullMarked;
