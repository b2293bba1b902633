package io.freshet.core;

/**
 * The memory that a node plans for. Every cache, queue, history and table takes a share of it, and spills, forgets or
 * slows its producer beyond that. A launcher gives the JVM more, as room for the copies of one request of the largest size.
 */
public final class Heap {
    /** The system property with the planned megabytes. Without it, the plan is the whole heap. */
    public static final String PROPERTY = "freshet.heap_mb";

    public static final long BYTES =
            Math.min(Runtime.getRuntime().maxMemory(), Long.getLong(PROPERTY, Integer.MAX_VALUE) << 20);

    /** What tables and recent entries take shares of. Half of a small heap goes to what doesn't shrink with it, such as messages in transit. */
    public static final long FOR_CACHES = Math.clamp(2 * (BYTES - (96L << 20)), BYTES / 2, BYTES);

    /** A row of the largest size is copied about 25 times on its way through a node. This is idle otherwise. */
    public static final long REQUEST_ROOM_MB = 512;

    private Heap() {}

    /** As much of {@link #FOR_CACHES} as leaves that room, or half of the JVM's heap, even if no launcher has added it. */
    public static long forCachesBesideRequests() {
        long whole = Runtime.getRuntime().maxMemory();
        return Math.min(FOR_CACHES, whole - Math.min(REQUEST_ROOM_MB << 20, whole / 2));
    }

    /** One of so many equal parts, for something that gains nothing from more than {@code most}. */
    public static long share(int parts, long most) {
        return Math.min(BYTES / parts, most);
    }
}
