/**
 * Runs statements on the primary. A transaction reads the tables through its workspace and writes only to that, so
 * one that fails leaves nothing to undo. Work is done in turns of a few hundred rows, on the primary's loop.
 */
@NullMarked
package io.freshet.source.execute;

import org.jspecify.annotations.NullMarked;
