package io.freshet.source.voter;

import io.freshet.source.execute.ExecutionContext;
import io.freshet.source.execute.Job;
import io.freshet.source.execute.Turn;
import io.freshet.source.execute.Workspace;

/**
 * Commits the transactions that a session has sent together. They run in one turn of the loop, under the first one's lease, up to one that
 * would fail or have to wait. That one and the rest are left to the writer, which sends them again as a new request. So only a pipeline's
 * first transaction ever waits or fails here, and whatever part of the log survives holds some of its first ones, and a receipt for just those.
 */
final class Pipelines {
    private final ExecutionContext context;
    private final Proposer proposer;
    private final Committer committer;
    private final Fences fences;
    private final Preparations preparations;
    private final Committer.Guard guard;

    /** @param guard keeps no commit waiting */
    Pipelines(
            ExecutionContext context,
            Proposer proposer,
            Committer committer,
            Fences fences,
            Preparations preparations,
            Committer.Guard guard) {
        this.context = context;
        this.proposer = proposer;
        this.committer = committer;
        this.fences = fences;
        this.preparations = preparations;
        this.guard = guard;
    }

    /**
     * Commits a request's own transaction, which has run and been cleared, and its followers in the rest of the turn.
     *
     * @return false if it has done nothing, and the transaction is to be committed by itself
     */
    boolean commit(Submission request, Job first, Turn turn) {
        if (request.followers().isEmpty()) {
            return false;
        }
        PipedCommits piped = new PipedCommits(request);
        if (!committer.commitPiped(request, first, guard, piped)) {
            return false;
        }
        int next = 0;
        while (next < request.followers().size() && !turn.isSpent() && follow(request.follower(next), turn, piped)) {
            next++;
        }
        long head = proposer.head();
        proposer.whenAcknowledged(() -> request.succeed(piped.receipt(), head));
        return true;
    }

    private boolean follow(Submission follower, Turn turn, PipedCommits piped) {
        if (!fences.isEmpty() && fences.before(follower, null) != null) {
            return false;
        }
        Job job = new Job(new Workspace(context, false), follower.calls());
        return job.advance(turn)
                && job.workspace().isSmall()
                && !preparations.isWanted(follower, job.workspace())
                && committer.commitPiped(follower, job, guard, piped);
    }
}
