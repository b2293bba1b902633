package io.freshet.core;

import java.util.Collection;

/**
 * An entry in the log of real moments: positions that the sources all stood at, at one instant.
 *
 * @param seq its place in the log, from 1. A view's version is the {@code seq} of the moment that it reflects. A view
 *     steps only through the moments that serve its sources, so its versions have gaps.
 * @param timeMicros microseconds since 1970. It goes back only while no view reads it.
 * @param tickMicros when it was taken, on the controller's monotonic clock. Only lag is measured with it.
 * @param frontier the positions
 */
public record Moment(long seq, long timeMicros, long tickMicros, Frontier frontier) {
    /** This moment as a view over {@code sources} publishes it. */
    public Moment restrict(Collection<String> sources) {
        return new Moment(seq, timeMicros, tickMicros, frontier.restrict(sources));
    }
}
