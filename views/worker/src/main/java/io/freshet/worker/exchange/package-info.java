/**
 * How the key ranges of a run that is spread over several workers talk to each other. Each has a link to every other, and sends it one message in each stage. Steps come from range 0, and output goes to it. A link is never made twice, so every message arrives once and in order, or else the run fails. Everything runs on the range's loop.
 */
@NullMarked
package io.freshet.worker.exchange;

import org.jspecify.annotations.NullMarked;
