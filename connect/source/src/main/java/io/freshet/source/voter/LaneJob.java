package io.freshet.source.voter;

import io.freshet.source.execute.Job;
import org.jspecify.annotations.Nullable;

/** A request that has started in the {@link Lane}, and how far it has come. */
final class LaneJob {
    /** How many started before it. */
    final long number;

    final Submission submission;
    final Footprint footprint;
    final Job job;

    /** Set once its steps have run, and only its commit is left. */
    boolean hasRun;

    @Nullable
    BigCommit bigCommit;

    /** Set if a commit touched the workspace while the job only read an image. */
    boolean spoiled;

    /** The head just before that. */
    long spoiledAfter;

    /** Set while its commit waits for the writer's lease. */
    boolean awaitingLease;

    /** Set while another thread computes an expression for it. */
    boolean away;

    LaneJob(long number, Submission submission, Footprint footprint, Job job) {
        this.number = number;
        this.submission = submission;
        this.footprint = footprint;
        this.job = job;
    }

    void abandon() {
        job.detour().abandon();
    }

    boolean uses(long table) {
        return submission.uses(table) || job.workspace().uses(table);
    }

    /**
     * Whether others may change what it has read, at no greater cost than running its transaction again. The workspace
     * can't say whether it commits writes: a table that was emptied may have had no rows, and a rollback may bring writes back.
     */
    boolean mayBeSpoiled() {
        return job.onlyReadsAnImage() && mayYield();
    }

    /** Whether it may leave the lane while it computes what to read, and then start again. */
    boolean mayStartAgain() {
        return job.seeksKeysOfLastRead() && mayYield();
    }

    private boolean mayYield() {
        return !submission.commitsWrites() && !submission.insists();
    }
}
