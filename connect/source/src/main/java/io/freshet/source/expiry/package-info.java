/**
 * Works out the commits by which rows expire, for the leader of a built-in source or of a captured one. It changes no row itself, and belongs to
 * that leader's loop.
 */
@NullMarked
package io.freshet.source.expiry;

import org.jspecify.annotations.NullMarked;
