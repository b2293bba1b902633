/**
 * The messages between a source's nodes and its clients. All of them are immutable.
 */
@NullMarked
package io.freshet.source.wire;

import org.jspecify.annotations.NullMarked;
