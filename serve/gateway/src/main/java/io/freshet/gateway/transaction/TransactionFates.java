package io.freshet.gateway.transaction;

import io.freshet.consensus.write.Fate;
import io.freshet.consensus.write.TransactionId;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.cluster.TransactionIds.Standing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds out what became of a transaction of any gateway. Its own gateway knows whether it is still open. If that can't
 * be asked, every log is, and each that has not committed it promises that it never will. So an answer is final.
 */
public final class TransactionFates {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** Of the logs' answers, the first of these counts. */
    private static final List<Fate> PRECEDENCE = List.of(Fate.COMMITTED, Fate.UNDECIDED, Fate.FORGOTTEN, Fate.ABORTED);

    private TransactionFates() {}

    public static CompletableFuture<Fate> of(Cluster cluster, Job job, TransactionId id) {
        return job.await(cluster.transactionIds().ask(id)).thenCompose(standing -> switch (standing) {
            case Standing.Known(Fate fate) -> CompletableFuture.completedFuture(fate);
            case Standing.AtSource(String source) -> atSource(cluster, job, source, id, true);
            case Standing.AtController _ -> atController(cluster, job, id);
            case Standing.Unheard _ -> anywhere(cluster, job, id);
        });
    }

    /** A source bars only an id that the controller has barred, or a client could fill it with ids of its own making. */
    private static CompletableFuture<Fate> anywhere(Cluster cluster, Job job, TransactionId id) {
        return atController(cluster, job, id).thenCompose(first -> {
            if (first == Fate.COMMITTED || first == Fate.UNISSUED) {
                return CompletableFuture.completedFuture(first);
            }
            List<CompletableFuture<Fate>> answers = new ArrayList<>(List.of(CompletableFuture.completedFuture(first)));
            cluster.env()
                    .config()
                    .sources()
                    .forEach(source -> answers.add(atSource(cluster, job, source, id, first == Fate.ABORTED)));
            // Sources that were not asked to bar it can only show that it was committed.
            return Futures.all(answers)
                    .thenApply(fates -> first == Fate.ABORTED || fates.contains(Fate.COMMITTED)
                            ? Collections.min(fates, Comparator.comparingInt(PRECEDENCE::indexOf))
                            : first);
        });
    }

    private static CompletableFuture<Fate> atSource(
            Cluster cluster, Job job, String source, TransactionId id, boolean bars) {
        CompletableFuture<Fate> fate = job.newWait();
        cluster.writer(source).decide(id, bars, TIMEOUT, fate::complete);
        return fate;
    }

    private static CompletableFuture<Fate> atController(Cluster cluster, Job job, TransactionId id) {
        return job.await(cluster.controller().decide(id, TIMEOUT).exceptionally(_ -> Fate.UNDECIDED));
    }
}
