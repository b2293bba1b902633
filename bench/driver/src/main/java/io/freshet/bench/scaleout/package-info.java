/**
 * Measures how the changes a second of one heavy view grow with its workers. It is an ordinary client, on one thread.
 */
@NullMarked
package io.freshet.bench.scaleout;

import org.jspecify.annotations.NullMarked;
