/**
 * The cluster file: which nodes exist and where they listen. All of it is safe to share between threads.
 */
@NullMarked
package io.freshet.runtime.config;

import org.jspecify.annotations.NullMarked;
