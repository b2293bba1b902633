/**
 * The binary form of every message and every stored record. Codecs are thread-safe.
 */
@NullMarked
package io.freshet.core.codec;

import org.jspecify.annotations.NullMarked;
