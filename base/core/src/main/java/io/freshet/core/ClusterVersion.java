package io.freshet.core;

/**
 * The cluster version that this process speaks. It only rises, and does so before the process reads anything that was written at
 * the higher one. So whatever has been received may be stored and sent on.
 */
public final class ClusterVersion {
    private static volatile int spoken = Versions.OF_THIS_BUILD.newest();

    private ClusterVersion() {}

    public static int spoken() {
        return spoken;
    }

    /** A node or a command begins with this. A process that belongs to no cluster speaks its build's newest version. */
    public static void startAtOldest() {
        spoken = Versions.OF_THIS_BUILD.oldest();
    }

    /** Only the runtime calls this, once it has stamped the node's folder. */
    public static synchronized void raiseTo(int version) {
        spoken = Math.max(spoken, version);
    }
}
