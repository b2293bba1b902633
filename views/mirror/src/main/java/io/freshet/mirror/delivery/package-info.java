/**
 * Subscriptions: routes the changed rows of a view to those who want them, and holds updates for slow readers.
 *
 * <p>The updates of a subscriber always add up to the contents of the view at the last of them. Only a mailbox is
 * shared between threads; the rest belongs to the loop of the mirror.
 */
@NullMarked
package io.freshet.mirror.delivery;

import org.jspecify.annotations.NullMarked;
