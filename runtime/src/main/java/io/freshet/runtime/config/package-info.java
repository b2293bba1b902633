/**
 * The cluster file: which nodes exist and where they listen. Immutable, and safe to share between threads.
 */
@NullMarked
package io.freshet.runtime.config;

import org.jspecify.annotations.NullMarked;
