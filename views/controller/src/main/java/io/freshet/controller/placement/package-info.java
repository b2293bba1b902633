/**
 * Which views are computed together, and on which workers. Placement affects cost and delay, never an answer: the view stores check every lease.
 */
@NullMarked
package io.freshet.controller.placement;

import org.jspecify.annotations.NullMarked;
