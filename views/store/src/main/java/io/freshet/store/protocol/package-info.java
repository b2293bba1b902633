/**
 * What a shard is told and what it answers: the commands of its log, and its conversations with publishers, mirrors
 * and the controller. All of it is immutable. A version is the {@code seq} of a moment, and 0 stands for an empty view.
 */
@NullMarked
package io.freshet.store.protocol;

import org.jspecify.annotations.NullMarked;
