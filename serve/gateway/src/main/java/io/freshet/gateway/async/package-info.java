/**
 * Waiting without blocking a loop.
 *
 * <p>Work for a client is a chain of futures that all complete on the client's loop. Every wait goes through a
 * {@link io.freshet.gateway.async.Job}, so a cancel, a timeout or a disconnect can end any of them at once.
 */
@NullMarked
package io.freshet.gateway.async;

import org.jspecify.annotations.NullMarked;
