/**
 * What a member keeps on disk: its log, its term and vote, and its latest checkpoint.
 *
 * <p>Each is a segment log, so no call here blocks the loop. Changes show in memory at once and reach the disk later.
 * Nothing that depends on one may leave the node before {@link io.freshet.consensus.storage.RaftLog#whenDurable}.
 */
@NullMarked
package io.freshet.consensus.storage;

import org.jspecify.annotations.NullMarked;
