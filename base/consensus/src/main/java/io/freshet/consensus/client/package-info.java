/**
 * Talking to whichever member leads a replicated group.
 *
 * <p>A session lives within one leadership of one member. Each class is used on the loop that created it.
 */
@NullMarked
package io.freshet.consensus.client;

import org.jspecify.annotations.NullMarked;
