package io.freshet.capture.follow;

import io.freshet.connect.api.Chunk;
import io.freshet.connect.api.Observation;
import io.freshet.core.Check;
import io.freshet.source.log.RowBlock;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A chunk, from when it is asked for until the log has it. */
final class ChunkRequest {
    final CopyJob job;
    final Chunk chunk;
    final long askedAtNanos;
    Observation.@Nullable Read answer;

    /** Where a range of keys ends, once that is known. */
    Observation.@Nullable Bounded bounded;

    /** False once its copy has ended, or its table may have been altered as it was read. */
    boolean trusted = true;

    int loggedBlocks;

    ChunkRequest(CopyJob job, Chunk chunk, long askedAtNanos) {
        this.job = job;
        this.chunk = chunk;
        this.askedAtNanos = askedAtNanos;
    }

    /** Whether a log with this head has every commit that it saw, and has dealt with any DDL that it met. */
    boolean isPassedBy(long head) {
        return answer != null && answer.upto() <= head;
    }

    /** The next blocks to log: one, and then more until they have so many bytes. */
    List<RowBlock> nextBlocks(int bytes) {
        List<RowBlock> all = Check.notNull(answer, "the answer").blocks();
        int first = loggedBlocks;
        long taken = 0;
        do {
            taken += all.get(loggedBlocks++).plainBytes();
        } while (taken < bytes && loggedBlocks < all.size());
        return all.subList(first, loggedBlocks);
    }
}
