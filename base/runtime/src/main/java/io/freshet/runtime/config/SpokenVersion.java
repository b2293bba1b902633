package io.freshet.runtime.config;

import io.freshet.core.Versions;
import java.util.function.IntConsumer;

/**
 * The highest cluster version that one process has heard of: from its cluster file, its folder, the membership or any link. All of
 * those have it from the controller's log. Any thread may use it.
 */
public final class SpokenVersion {
    private final Versions own;
    private final IntConsumer allow;
    private IntConsumer stamp = _ -> {};
    private volatile int spoken;

    SpokenVersion(int ofFile, Versions own, IntConsumer allow) {
        require(ofFile, own);
        this.own = own;
        this.spoken = ofFile;
        this.allow = allow;
        allow.accept(ofFile);
    }

    /** Throws {@link VersionException} unless such a build speaks the version. */
    public static void require(int version, Versions own) {
        if (!own.include(version)) {
            throw new VersionException(version, own);
        }
    }

    public int get() {
        return spoken;
    }

    /** Those that the process's build speaks. */
    public Versions own() {
        return own;
    }

    /** Runs the step with the present version, and later with each higher one, before any thread gets to know of that. */
    public synchronized void stampWith(IntConsumer step) {
        step.accept(spoken);
        stamp = step;
    }

    /**
     * Notes that the cluster has reached a version.
     *
     * @throws VersionException if this build is too old for it
     */
    public synchronized void hear(int version) {
        if (version > spoken) {
            require(version, own);
            stamp.accept(version);
            spoken = version;
            // Last, so that a link announces the version before anything that the codec lets through.
            allow.accept(version);
        }
    }
}
