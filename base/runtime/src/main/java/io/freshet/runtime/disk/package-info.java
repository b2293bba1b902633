/**
 * Files in the folder of a node, and a checksummed log on top of them.
 *
 * <p>Nothing is durable until it is synced. File calls block, so all but start-up work goes through
 * {@link io.freshet.runtime.Env#offload}.
 */
@NullMarked
package io.freshet.runtime.disk;

import org.jspecify.annotations.NullMarked;
