package io.freshet.expr.value;

import io.freshet.core.ClusterVersion;
import org.jspecify.annotations.Nullable;

/**
 * What the zone of a type or a session says: the zone itself, and the cluster version whose rules hold for it and for any zone that a value
 * names. That is the version which the process speaks, unless a plan has been pinned to one.
 *
 * @param name null for UTC
 */
public record ZoneSetting(@Nullable String name, int version) {
    /** No client can spell this, since a name that is not a region's is put in capitals. */
    private static final String PINNED = " as of ";

    private static final String UTC = "UTC";

    public static ZoneSetting of(@Nullable String zone) {
        int end = zone == null ? -1 : zone.indexOf(PINNED);
        if (zone == null || end < 0) {
            return new ZoneSetting(zone, ClusterVersion.spoken());
        }
        String name = zone.substring(0, end);
        return new ZoneSetting(name.equals(UTC) ? null : name, Integer.parseInt(zone.substring(end + PINNED.length())));
    }

    /** The zone for a type that means this, whichever version is spoken where it is computed. */
    public String pinned() {
        return (name == null ? UTC : name) + PINNED + version;
    }
}
