/**
 * The production code of every kind of node, on one thread and a simulated clock, network and disk, under random
 * faults. A seed replays exactly.
 */
package io.freshet.e2e.simulation;
