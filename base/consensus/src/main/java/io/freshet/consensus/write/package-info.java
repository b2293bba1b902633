/**
 * What a replicated group remembers of its writers, so that a write takes effect at most once and its fate can be
 * asked for. Sources and the controller keep these in their replicated state. Each is used on the group's loop.
 */
@NullMarked
package io.freshet.consensus.write;

import org.jspecify.annotations.NullMarked;
