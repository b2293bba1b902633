/**
 * Lets a gateway serve views that it doesn't mirror, by passing reads and subscriptions to one that does.
 *
 * <p>An owner answers as it would its own clients, so forwarding weakens no promise. When it fails, reads are asked again
 * elsewhere, and subscriptions go on from the last moment that arrived. One loop asks, and another answers.
 */
@NullMarked
package io.freshet.mirror.forward;

import org.jspecify.annotations.NullMarked;
