/**
 * Backups of a running cluster, and the two ways to restore one.
 *
 * <p>A backup holds the catalog and every table at one real moment, read from the replicas as a worker reads them, and a copy of one voter of each view store shard. The stores can be put back into the same cluster. The tables can only start a new cluster, whose positions begin in a fresh range.
 */
@NullMarked
package io.freshet.cli.backup;

import org.jspecify.annotations.NullMarked;
