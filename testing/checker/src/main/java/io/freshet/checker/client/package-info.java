/** Ordinary clients, each on a thread of its own. They report everything that they send and get, and retry for ever. */
@NullMarked
package io.freshet.checker.client;

import org.jspecify.annotations.NullMarked;
