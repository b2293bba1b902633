/**
 * A cluster whose nodes are processes on this machine, all under one folder.
 *
 * <p>No supervisor stays behind: every command works from the folder alone. A node's own folder holds nothing but its data, so it may be wiped or swapped while the node is stopped.
 */
@NullMarked
package io.freshet.cli.cluster;

import org.jspecify.annotations.NullMarked;
