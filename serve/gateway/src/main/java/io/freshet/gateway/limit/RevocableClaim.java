package io.freshet.gateway.limit;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A claim on what is kept only in case, which is taken back rather than let another claim fail. Any thread may use it. */
public final class RevocableClaim implements AutoCloseable {
    /** Smaller ones aren't worth taking back, and never touch {@link #OFFERED}. */
    private static final long LEAST_BYTES = Claim.SMALL_BYTES;

    /** Those that may be taken back, the longest unused first. It is the lock for their {@link #offeredBytes}. */
    private static final Set<RevocableClaim> OFFERED = new LinkedHashSet<>();

    private final Claim claim = new Claim();
    private final Runnable onRevoked;
    private volatile long offeredBytes;

    /** {@code onRevoked} runs on any thread, and must have the memory freed soon. */
    public RevocableClaim(Runnable onRevoked) {
        this.onRevoked = onRevoked;
    }

    /**
     * Claims this much in all, as {@link Claim#tryKeep} does.
     *
     * @param revocable whether the holder could do without it now
     */
    public boolean tryKeep(long bytes, boolean revocable) {
        withdraw();
        boolean granted = claim.tryKeep(bytes);
        if (granted && revocable && bytes > LEAST_BYTES) {
            synchronized (OFFERED) {
                offeredBytes = bytes;
                OFFERED.add(this);
            }
        }
        return granted;
    }

    @Override
    public void close() {
        withdraw();
        claim.close();
    }

    private void withdraw() {
        if (offeredBytes > 0) {
            synchronized (OFFERED) {
                offeredBytes = 0;
                OFFERED.remove(this);
            }
        }
    }

    /** Takes back at least this much, or nothing if there isn't as much. */
    static boolean revoke(long bytes) {
        synchronized (OFFERED) {
            if (OFFERED.stream().mapToLong(holder -> holder.offeredBytes).sum() < bytes) {
                return false;
            }
            long left = bytes;
            for (RevocableClaim holder : List.copyOf(OFFERED)) {
                if (left > 0) {
                    left -= holder.claim.release();
                    holder.withdraw();
                    holder.onRevoked.run();
                }
            }
            return true;
        }
    }
}
