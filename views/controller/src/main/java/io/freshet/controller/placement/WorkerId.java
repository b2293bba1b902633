package io.freshet.controller.placement;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One life of a worker. A worker's state dies with its process, so what was placed on an earlier life is lost.
 *
 * @param boot a random number that the process drew when it started
 * @param build the name of what it runs; null before format 5
 */
public record WorkerId(String name, long boot, @Nullable String build) {
    /** Two builds give the same answers, but need not lay out rows or state alike. So they share neither a run nor a checkpoint. */
    boolean hasBuildOf(WorkerId other) {
        return Objects.equals(build, other.build);
    }
}
