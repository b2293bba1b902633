/**
 * The worker's side of the stores: gathers a run's output, takes leases, and applies steps under them.
 *
 * <p>Safety never rests on anything here. A publisher's timers decide only when it asks for a lease; the store's token
 * and version checks decide what is applied. Every class belongs to the loop that created the publisher.
 */
@NullMarked
package io.freshet.store.publish;

import org.jspecify.annotations.NullMarked;
