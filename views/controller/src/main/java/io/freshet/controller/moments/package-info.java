/**
 * Finding real moments of the sources, and keeping their log. Clocks decide only when to try and when to give up: a moment is real because of what the sources answered.
 */
@NullMarked
package io.freshet.controller.moments;

import org.jspecify.annotations.NullMarked;
