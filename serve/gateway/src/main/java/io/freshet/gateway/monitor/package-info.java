/**
 * What a gateway knows of the whole cluster, for the console and the metrics.
 *
 * <p>The {@link io.freshet.gateway.monitor.Monitor} takes one sample a second on a loop of its own, however many people
 * watch. It talks to the controller's voters and each shard's leader, and to no other node. A sample is immutable, and
 * reaches a client only as an {@link io.freshet.gateway.monitor.Overview}, which holds what that user may see.
 */
@NullMarked
package io.freshet.gateway.monitor;

import org.jspecify.annotations.NullMarked;
