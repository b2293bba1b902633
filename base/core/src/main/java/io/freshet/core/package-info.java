/**
 * The vocabulary that every module shares: frontiers, moments, key ranges and errors. All of it is immutable.
 */
@NullMarked
package io.freshet.core;

import org.jspecify.annotations.NullMarked;
