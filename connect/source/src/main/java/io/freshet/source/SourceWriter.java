package io.freshet.source;

import io.freshet.consensus.client.Requester;
import io.freshet.consensus.write.Fate;
import io.freshet.consensus.write.TransactionId;
import io.freshet.core.SqlError;
import io.freshet.runtime.Env;
import io.freshet.source.client.PrimaryWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs serializable transactions on a source's primary. It finds the primary by itself and rides out a failover: what
 * was in flight is sent again, and takes effect exactly once.
 */
public interface SourceWriter {
    /** A writer for one loop. It connects at once. */
    static SourceWriter connect(Env env, String source) {
        return new PrimaryWriter(env, source, _ -> {});
    }

    /** Starts a transaction. This costs no round trip, so an autocommitted statement is {@code begin().commit(...)}. */
    Transaction begin();

    /** The {@linkplain Lives life} in which the source gave its latest answer. */
    long life();

    /**
     * Commits whole transactions of changes that return no rows, in this order, and in one round trip. The callback gets the results of the
     * first, and of as many more as could follow at once. The others have not run, and never will. Errors are those of {@link Transaction}.
     * Only the first can have one, but for 40003, which all then get. In that case some of the first may have been committed.
     *
     * @param client see {@link Transaction#askedBy}
     * @return what does the work of {@link Transaction#cancel}
     */
    Consumer<SqlError> commitInOrder(
            List<List<Operation.Change>> transactions,
            @Nullable Requester client,
            Prepare wish,
            Consumer<List<TransactionResult>> callback);

    /**
     * Tells whether the source has committed a transaction. If it has not and {@code bars} is set, it never will. The answer is
     * empty if no primary gives one in time.
     */
    void decide(TransactionId transaction, boolean bars, Duration timeout, Consumer<Optional<Fate>> callback);

    /** Tells the primary, if there is one, that a transaction can commit at no other source. */
    void tie(TransactionId transaction);

    /** Says that its whole process has been paused since then. */
    void notePause(long sinceNanos);

    /** How many requests wait for their answers. */
    int unanswered();

    /** Disconnects for good. No callback runs after this. */
    void close();

    /** Brings news of the catalog, and says whether it arrived. A slow failover makes a commit lapse, so it tries twice. */
    default CompletableFuture<Boolean> tell(Operation news) {
        return tellAndCount(news).thenApply(Optional::isPresent);
    }

    /** Likewise, but gives the operation's count if the source has heard. */
    default CompletableFuture<Optional<Long>> tellAndCount(Operation news) {
        return tellOnce(news)
                .thenCompose(first -> first.isPresent() ? CompletableFuture.completedFuture(first) : tellOnce(news));
    }

    private CompletableFuture<Optional<Long>> tellOnce(Operation news) {
        CompletableFuture<TransactionResult> answer = new CompletableFuture<>();
        begin().commit(List.of(news), answer::complete);
        return answer.thenApply(result -> result instanceof TransactionResult.Done done
                ? Optional.of(done.effects().getFirst().count())
                : Optional.empty());
    }
}
