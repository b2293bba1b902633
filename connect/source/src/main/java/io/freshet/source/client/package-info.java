/**
 * The built-in source's side of the three doors. Each object is used on the loop that made it.
 */
@NullMarked
package io.freshet.source.client;

import org.jspecify.annotations.NullMarked;
