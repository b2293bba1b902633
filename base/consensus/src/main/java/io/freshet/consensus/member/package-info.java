/**
 * One member of a replicated group: recovering, rejoining, catching up, applying, checkpointing and leading.
 *
 * <p>A member cannot tell whether its disk is an old copy, so every start goes through the rejoin rule. At most one disk
 * in a group may have forgotten something at a time. Everything runs on one loop.
 */
@NullMarked
package io.freshet.consensus.member;

import org.jspecify.annotations.NullMarked;
