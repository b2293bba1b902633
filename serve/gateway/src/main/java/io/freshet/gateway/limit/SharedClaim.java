package io.freshet.gateway.limit;

/** The memory of something that many clients read, claimed once for as long as any of them holds it. Any thread may use it. */
public final class SharedClaim {
    private final Claim memory = new Claim();
    private final long bytes;
    private int holders;

    public SharedClaim(long bytes) {
        this.bytes = bytes;
    }

    /** Adds a holder, or fails as {@link Claim#add} does. */
    public synchronized void retain() {
        memory.resize(bytes);
        holders++;
    }

    public synchronized void release() {
        if (--holders == 0) {
            memory.release();
        }
    }
}
