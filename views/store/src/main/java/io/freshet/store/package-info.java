/**
 * View stores: replicated shards that hold each view's contents, version, recent deltas and lease.
 *
 * <p>This package has the node and the clients that administer and inspect it. Workers write through {@code publish},
 * and gateways read through the feed of {@code protocol}. Every class belongs to the loop that created it.
 */
@NullMarked
package io.freshet.store;

import org.jspecify.annotations.NullMarked;
