package io.freshet.source.voter;

import io.freshet.source.execute.Job;
import io.freshet.source.execute.Workspace;
import org.jspecify.annotations.Nullable;

/** A request in the {@link Lane}, from its start until it has been answered or has committed. */
final class LaneJob {
    /** Past any of these, it is long: some 20 ms of work. */
    private static final int MOST_SHORT_TURNS = 64;

    private static final long MOST_SHORT_ROWS = 16_384;
    private static final long MOST_SHORT_BYTES = 4 << 20;

    final Submission submission;

    /** Its place among the requests by their arrival. A transaction that locks keeps that of the request with which it began to. */
    final long age;

    /** Whether it commits DDL, and so has its tables to itself. */
    final boolean fences;

    Job job;
    int turns;

    /** If it locks from its first step, until when it lets earlier commits to its tables go first. */
    long defersUntilNanos;

    /** Whether its steps have all run. */
    boolean hasRun;

    @Nullable
    BigCommit bigCommit;

    /** The earlier transaction that its commit waits for. */
    @Nullable
    Workspace blocker;

    /** Set if a commit touched the workspace while the job could yield. */
    boolean spoiled;

    /** The head just before that. */
    long spoiledAfter;

    /** Set while its commit waits for the writer's lease. */
    boolean awaitingLease;

    /** Set while another thread computes an expression for it. */
    boolean away;

    LaneJob(Submission submission, Workspace workspace, long age) {
        this.submission = submission;
        this.age = age;
        this.fences = submission.commits()
                && (submission.fences() || !workspace.fences().isEmpty());
        this.job = new Job(workspace, submission.calls());
    }

    Workspace workspace() {
        return job.workspace();
    }

    boolean isLong() {
        return turns > MOST_SHORT_TURNS
                || workspace().loggedRows() > MOST_SHORT_ROWS
                || workspace().loggedBytes() > MOST_SHORT_BYTES;
    }

    boolean isSealing() {
        return bigCommit != null && bigCommit.isSealing();
    }

    boolean uses(long table) {
        return submission.uses(table) || workspace().uses(table);
    }

    /** Whether a request, with the workspace that is kept for it, uses any of this one's tables. */
    boolean sharesTableWith(Submission other, @Nullable Workspace kept) {
        return other.usesAny(this::uses) || (kept != null && kept.usesAny(this::uses));
    }

    /** Whether later commits wait rather than change what it has used. One that waits for another holds nobody up. */
    boolean guards() {
        return (turns > 0 || !fences) && blocker == null && !yields();
    }

    /**
     * Whether it can give its answer although others change what it has read: from an image, or by starting again with the keys that it is
     * computing. Its transaction can then run again if it goes on. The workspace can't say whether it commits writes: a table that was
     * emptied may have had no rows, and a rollback may bring writes back.
     */
    boolean yields() {
        return (spoiled || job.onlyReadsAnImage() || job.seeksKeysOfLastRead())
                && !submission.commitsWrites()
                && !submission.isLocking();
    }
}
