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
    private static final List<Fate> PRECEDENCE =
            List.of(Fate.COMMITTED, Fate.UNISSUED, Fate.UNDECIDED, Fate.FORGOTTEN, Fate.ABORTED);

    private TransactionFates() {}

    public static CompletableFuture<Fate> of(Cluster cluster, Job job, TransactionId id) {
        return job.await(cluster.transactionIds().ask(id)).thenCompose(standing -> switch (standing) {
            case Standing.Known(Fate fate) -> CompletableFuture.completedFuture(fate);
            case Standing.AtSource(String source) -> atSource(cluster, job, source, id);
            case Standing.AtController _ -> atController(cluster, job, id);
            case Standing.Unheard _ -> anywhere(cluster, job, id);
        });
    }

    private static CompletableFuture<Fate> anywhere(Cluster cluster, Job job, TransactionId id) {
        List<CompletableFuture<Fate>> answers = new ArrayList<>(List.of(atController(cluster, job, id)));
        cluster.env().config().sources().forEach(source -> answers.add(atSource(cluster, job, source, id)));
        return Futures.all(answers)
                .thenApply(fates -> Collections.min(fates, Comparator.comparingInt(PRECEDENCE::indexOf)));
    }

    private static CompletableFuture<Fate> atSource(Cluster cluster, Job job, String source, TransactionId id) {
        CompletableFuture<Fate> fate = job.newWait();
        cluster.writer(source).decide(id, TIMEOUT, fate::complete);
        return fate;
    }

    private static CompletableFuture<Fate> atController(Cluster cluster, Job job, TransactionId id) {
        return job.await(cluster.controller().decide(id, TIMEOUT).exceptionally(_ -> Fate.UNDECIDED));
    }
}
