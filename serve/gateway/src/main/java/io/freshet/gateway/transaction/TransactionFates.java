package io.freshet.gateway.transaction;

import io.freshet.consensus.write.Fate;
import io.freshet.consensus.write.TransactionId;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.cluster.TransactionIds.Standing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Finds out what became of a transaction of any gateway. Its own gateway knows whether it is still open. If that can't
 * be asked, every log is, and each that has not committed it promises that it never will. So an answer is final.
 */
public final class TransactionFates {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    /** Of the logs' answers, the first of these counts. An empty one stands for a log that gave none. */
    private static final List<Optional<Fate>> PRECEDENCE = List.of(
            Optional.of(Fate.COMMITTED),
            Optional.of(Fate.ABORTED_AT_ITS_SOURCE),
            Optional.empty(),
            Optional.of(Fate.UNDECIDED),
            Optional.of(Fate.FORGOTTEN),
            Optional.of(Fate.ABORTED));

    private TransactionFates() {}

    /** Fails with 57P03 if those that know stay out of reach. The transaction may have ended, so it is not called undecided. */
    public static CompletableFuture<Fate> of(Cluster cluster, Job job, TransactionId id) {
        return askUntil(cluster, job, id, cluster.env().nanoTime() + PATIENCE.toNanos());
    }

    private static CompletableFuture<Fate> askUntil(Cluster cluster, Job job, TransactionId id, long deadline) {
        return ask(cluster, job, id).thenCompose(fate -> {
            if (fate.isPresent()) {
                return CompletableFuture.completedFuture(fate.get());
            }
            if (cluster.env().nanoTime() - deadline >= 0) {
                throw new SqlException(
                        SqlState.CANNOT_CONNECT_NOW,
                        "the outcome of transaction " + Long.toUnsignedString(id.value())
                                + " can't be learned while the controller or a source is out of reach");
            }
            return job.sleep(RETRY_DELAY).thenCompose(_ -> askUntil(cluster, job, id, deadline));
        });
    }

    private static CompletableFuture<Optional<Fate>> ask(Cluster cluster, Job job, TransactionId id) {
        return job.await(cluster.transactionIds().ask(id)).thenCompose(standing -> switch (standing) {
            case Standing.Known(Fate fate) -> CompletableFuture.completedFuture(Optional.of(fate));
            case Standing.AtSource(String source) -> atSource(cluster, job, source, id, true);
            case Standing.AtController _ -> atController(cluster, job, id);
            case Standing.Unheard _ -> anywhere(cluster, job, id);
        });
    }

    /** A source bars only an id that the controller has barred, or a client could fill it with ids of its own making. */
    private static CompletableFuture<Optional<Fate>> anywhere(Cluster cluster, Job job, TransactionId id) {
        return atController(cluster, job, id).thenCompose(first -> {
            Fate told = first.orElse(null);
            if (told == Fate.COMMITTED || told == Fate.UNISSUED || told == Fate.UNDECIDED) {
                return CompletableFuture.completedFuture(first);
            }
            List<CompletableFuture<Optional<Fate>>> answers =
                    new ArrayList<>(List.of(CompletableFuture.completedFuture(first)));
            cluster.env()
                    .config()
                    .sources()
                    .forEach(source -> answers.add(atSource(cluster, job, source, id, told == Fate.ABORTED)));
            // Sources that were not asked to bar it can only show that it was committed.
            return Futures.all(answers)
                    .thenApply(fates -> told == Fate.ABORTED || fates.contains(Optional.of(Fate.COMMITTED))
                            ? Collections.min(fates, Comparator.comparingInt(PRECEDENCE::indexOf))
                            : first);
        });
    }

    private static CompletableFuture<Optional<Fate>> atSource(
            Cluster cluster, Job job, String source, TransactionId id, boolean bars) {
        CompletableFuture<Optional<Fate>> fate = job.newWait();
        cluster.writer(source).decide(id, bars, TIMEOUT, fate::complete);
        return fate;
    }

    private static CompletableFuture<Optional<Fate>> atController(Cluster cluster, Job job, TransactionId id) {
        return job.await(cluster.controller().decide(id, TIMEOUT).handle((fate, _) -> Optional.ofNullable(fate)));
    }
}
