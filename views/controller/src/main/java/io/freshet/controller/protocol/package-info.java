/**
 * What the controller and its clients say to each other.
 */
@NullMarked
package io.freshet.controller.protocol;

import org.jspecify.annotations.NullMarked;
