package io.freshet.sinks.run;

import io.freshet.core.Frontier;

/**
 * A frontier of a view, as clients see it.
 *
 * @param moment the {@link io.freshet.core.Moment#seq} of a moment at which the view stood there
 */
public record ViewVersion(Frontier frontier, long moment) {}
