/**
 * How the key ranges of one run talk to each other. Each has links to a few others, however many there are: rows reach the rest in hops, and steps and output travel along a tree. A link is never made twice, so every message arrives once and in order, or else the run fails. Everything runs on the range's loop.
 */
@NullMarked
package io.freshet.worker.exchange;

import org.jspecify.annotations.NullMarked;
