/**
 * Maps of rows that use memory as far as it goes, and the disk beyond that.
 *
 * <p>A {@link io.freshet.storage.SpillingMap} never writes to the disk by itself. Its loop's {@link
 * io.freshet.storage.Storage} moves the biggest one's changes there in the background. The maps on disk are scratch: a
 * restart trusts only a checkpoint, which links their files and holds the changes that were still in memory.
 *
 * <p>Maps and their storage belong to one loop. An image never changes, and any thread may read it.
 */
@NullMarked
package io.freshet.storage;

import org.jspecify.annotations.NullMarked;
