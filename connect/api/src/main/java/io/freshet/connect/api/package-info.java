/**
 * What capture and a connector say to each other. A connector knows one kind of upstream, and does all the I/O with it.
 * Capture knows none: it gives commands through {@link io.freshet.connect.api.Connection}, and hears
 * {@link io.freshet.connect.api.Observation}s.
 *
 * <p>An upstream's positions are even. Capture gives the odd ones to changes of its own.
 */
@NullMarked
package io.freshet.connect.api;

import org.jspecify.annotations.NullMarked;
