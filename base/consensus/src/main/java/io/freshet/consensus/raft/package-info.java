/**
 * MicroRaft, fitted to an Env. No other package names the library.
 *
 * <p>MicroRaft elects leaders, matches logs and decides what is committed. It swallows exceptions, so it is never given
 * code to call that does more than note something down. Its snapshots carry no state: they only free its memory.
 */
@NullMarked
package io.freshet.consensus.raft;

import org.jspecify.annotations.NullMarked;
