package io.freshet.runtime.real;

/** How fast the old generation is growing, and so how much free room the heap needs if no pause is to enlarge it. */
final class HeapGrowth {
    /** It covers the time until the next marking has ended. */
    private static final double SECONDS_OF_ROOM = 2;

    private static final long LEAST_GROWTH_BYTES = 24 << 20;

    /** The most of the old generation that G1 takes into one mixed collection. */
    private static final int SHARE_COPIED_AT_ONCE = 10;

    private static final double AVERAGED_NANOS = 1e9;

    /** A big transaction rests between its stages, and may be followed by another. */
    private static final double FORGETTING_NANOS = 7e9;

    private static final int SHARE_OF_PLAN = 6;
    private static final long MOST_ROOM_BYTES = 768 << 20;

    private final long plannedBytes;
    private final long youngBytes;
    private long oldBytes;
    private long heardNanos;
    private double bytesASecond;
    private double peakBytesASecond;

    HeapGrowth(long plannedBytes, long youngBytes, long nowNanos) {
        this.plannedBytes = plannedBytes;
        this.youngBytes = youngBytes;
        this.heardNanos = nowNanos;
    }

    /** Takes the old generation's size after a collection. One that shrank it says nothing of what it added. */
    void collected(long bytes, long nowNanos) {
        double nanos = (double) (nowNanos - heardNanos);
        if (bytes >= oldBytes) {
            bytesASecond =
                    (bytesASecond * AVERAGED_NANOS + 1e9 * (double) (bytes - oldBytes)) / (AVERAGED_NANOS + nanos);
        }
        double kept = Math.exp(-nanos / FORGETTING_NANOS);
        peakBytesASecond = Math.max(bytes >= oldBytes ? bytesASecond : 0, kept * peakBytesASecond);
        oldBytes = bytes;
        heardNanos = nowNanos;
    }

    /** What should be free beside the young generation. It is 0 if so little is needed that the launcher's options will do. */
    long roomBytes() {
        long growth = (long) (SECONDS_OF_ROOM * peakBytesASecond);
        long most = Math.min(MOST_ROOM_BYTES, plannedBytes / SHARE_OF_PLAN);
        long withinPlan = Math.clamp(plannedBytes - oldBytes - youngBytes, 0, most);
        return growth < LEAST_GROWTH_BYTES ? 0 : Math.min(withinPlan, growth + oldBytes / SHARE_COPIED_AT_ONCE);
    }

    /** The part of the heap that is free with that room, in percent. */
    int freePercent() {
        long free = roomBytes() == 0 ? 0 : youngBytes + roomBytes();
        return (int) (100 * free / Math.max(1, oldBytes + free));
    }
}
