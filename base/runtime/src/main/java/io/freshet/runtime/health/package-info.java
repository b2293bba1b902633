/**
 * Tells a sick node, which is slow but answers, from a busy one and from a cluster that is slow all over.
 *
 * <p>A node measures itself, and whoever can move its work compares that with its peers. No answer depends on any of it. Each
 * object belongs to one loop.
 */
@NullMarked
package io.freshet.runtime.health;

import org.jspecify.annotations.NullMarked;
