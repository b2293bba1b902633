package io.freshet.core;

import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * An entry in the log of real moments: positions that the sources all stood at, at one instant.
 *
 * @param seq its place in the log, from 1. A view's version is the {@code seq} of the moment that it reflects. A view
 *     steps only through the moments that serve its sources, so its versions have gaps.
 * @param timeMicros microseconds since 1970. It follows clocks that are set far back, and is then behind its position in the frontier.
 * @param tickMicros when it was taken, on the controller's monotonic clock. Only lag is measured with it.
 * @param frontier the positions
 * @param namesVersion the last version of the catalog before it in which a name came to stand for other rows; null if none has
 */
public record Moment(
        long seq,
        long timeMicros,
        long tickMicros,
        Frontier frontier,
        @Nullable Long namesVersion) {
    public Moment(long seq, long timeMicros, long tickMicros, Frontier frontier) {
        this(seq, timeMicros, tickMicros, frontier, null);
    }

    /** What {@code now()} is in views, if the frontier has a time. A moment that was logged late has an earlier one there. */
    public long nowMicros() {
        return Math.min(timeMicros, frontier.position(Frontier.TIME));
    }

    /** Whether names mean the same at this moment as in a catalog of this version. */
    public boolean isNamedBy(long catalogVersion) {
        return namesVersion == null || namesVersion <= catalogVersion;
    }

    /** This moment as a view over {@code sources} publishes it. */
    public Moment restrict(Collection<String> sources) {
        return new Moment(seq, timeMicros, tickMicros, frontier.restrict(sources), namesVersion);
    }

    /** This moment, which is not to be shown under the names of a catalog before that version either. */
    public Moment namedFrom(long catalogVersion) {
        return catalogVersion > (namesVersion == null ? 0 : namesVersion)
                ? new Moment(seq, timeMicros, tickMicros, frontier, catalogVersion)
                : this;
    }
}
