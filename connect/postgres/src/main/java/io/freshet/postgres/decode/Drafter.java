package io.freshet.postgres.decode;

import io.freshet.postgres.server.CodePage;
import org.jspecify.annotations.Nullable;

/** Chooses the one open transaction that gets a {@link Draft}, since a log takes one big transaction at a time. It is the stream's thread's. */
final class Drafter implements AutoCloseable {
    /** A transaction that has grown this many times as big as the drafted one takes its place. */
    private static final int OUTGROWN = 4;

    private final ChangeStream.Job job;
    private final @Nullable CodePage codePage;
    private @Nullable Draft draft;

    /** The last transaction to lose its draft, which gets another only at this size, so that little work is done twice. */
    private record Setback(Parts parts, long retryAtBlocks) {}

    private @Nullable Setback setback;

    Drafter(ChangeStream.Job job, @Nullable CodePage codePage) {
        this.job = job;
        this.codePage = codePage;
    }

    void onBlock(Parts parts) {
        Draft own = of(parts);
        if (own != null) {
            own.onBlock();
        } else if (deservesDraft(parts)) {
            withdraw();
            draft = new Draft(parts, job.outbox(), job.log(), codePage);
            Thread.ofPlatform()
                    .daemon()
                    .name(Thread.currentThread().getName() + "-draft")
                    .start(draft::run);
        }
    }

    boolean isDrafting() {
        return draft != null;
    }

    @Nullable
    Draft of(Parts parts) {
        return draft != null && draft.parts().equals(parts) ? draft : null;
    }

    /** Has the log forget the draft, if there is one. */
    void withdraw() {
        if (draft != null) {
            setback = new Setback(draft.parts(), (long) OUTGROWN * draft.parts().blocks());
            close();
            job.outbox().withdraw();
        }
    }

    /** Lets go of the draft, and leaves in the log whatever that has of it. */
    @Override
    public void close() {
        if (draft != null) {
            draft.end();
            draft = null;
        }
    }

    /** Commits may be held back for rows that enter a filter, and a draft must not overtake them. */
    private boolean deservesDraft(Parts parts) {
        return (draft == null
                        || parts.blocks() > (long) OUTGROWN * draft.parts().blocks())
                && (setback == null || !setback.parts().equals(parts) || parts.blocks() >= setback.retryAtBlocks())
                && job.outbox().tables().followed().stream()
                        .flatMap(table -> table.published().leaves().stream())
                        .allMatch(leaf -> leaf.filter() == 0);
    }
}
