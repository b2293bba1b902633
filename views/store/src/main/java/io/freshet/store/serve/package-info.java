/**
 * What the leader of a shard does for its peers: proposes their commands, reports leases, and feeds mirrors.
 *
 * <p>A session says nothing until a quorum has confirmed the leader, so a later session never shows an older state than
 * an earlier one. Sessions end with the leadership. Everything belongs to the loop.
 */
@NullMarked
package io.freshet.store.serve;

import org.jspecify.annotations.NullMarked;
