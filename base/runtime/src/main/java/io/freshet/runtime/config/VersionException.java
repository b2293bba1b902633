package io.freshet.runtime.config;

import io.freshet.core.Versions;

/** This build doesn't speak the cluster's version. The process must end, and has changed nothing since it heard. */
public final class VersionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    VersionException(int version, Versions own) {
        super("the cluster is at version " + version + ", and this build speaks only " + own + ": "
                + (version > own.newest()
                        ? "install the release that it was upgraded to"
                        : "stop every node, and start them with this release"));
    }
}
