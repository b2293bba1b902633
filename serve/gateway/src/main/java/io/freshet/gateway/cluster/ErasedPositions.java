package io.freshet.gateway.cluster;

import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.source.Lives;
import io.freshet.source.SourceWitnesses;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a {@code freshet.min_frontier} whose position in a built-in source stood for a commit that the source no longer has. A commit's
 * position comes with the source's {@linkplain Lives life}, and a view's with an {@linkplain History era}. One with neither means
 * whatever commit has it now.
 */
final class ErasedPositions {
    private static final Duration POLL = Duration.ofMillis(20);

    private final Cluster cluster;
    private final SourceWitnesses witnesses;

    ErasedPositions(Cluster cluster, SourceWitnesses witnesses) {
        this.cluster = cluster;
        this.witnesses = witnesses;
    }

    /** The sources whose positions this gateway can't accept without asking. */
    List<String> doubted(Frontier asked) {
        if (asked.sources().isEmpty()) {
            return List.of();
        }
        return asked.sources().stream()
                .filter(source ->
                        cluster.history().isBuiltIn(source) && (!isKept(asked, source) || restsOnASavedCatalog(asked)))
                .toList();
    }

    /** Fails with 72000 if the position of a source that is read has been erased. */
    CompletableFuture<Done> check(Job job, Frontier asked, Supplier<List<String>> read) {
        List<String> doubted = doubted(asked);
        if (doubted.isEmpty()) {
            return Futures.done();
        }
        return Futures.inTurn(
                read.get().stream().filter(doubted::contains).toList(),
                source -> catchUp(job, asked, source).thenCompose(_ -> ask(job, asked, source)));
    }

    private boolean restsOnASavedCatalog(Frontier asked) {
        return asked.has(Frontier.HISTORY) && !cluster.controller().isCatalogConfirmed();
    }

    private CompletableFuture<?> catchUp(Job job, Frontier asked, String source) {
        if (!asked.has(Frontier.HISTORY)) {
            return Futures.done();
        }
        return cluster.awaitFirstCatalog(job)
                .thenCompose(_ -> cluster.history().mayLackEraOf(asked) && !isKept(asked, source)
                        ? job.await(cluster.controller().refreshCatalog()).thenApply(_ -> Done.DONE)
                        : Futures.done());
    }

    /** Only a word that the primary gives after now can rule a life out. */
    private CompletableFuture<Done> ask(Job job, Frontier asked, String source) {
        BooleanSupplier isAnswered = witnesses.askAgain(source);
        return Futures.repeat(() -> {
            cluster.requireSource(source);
            // First, so that the lives which are read next are no older than the answer.
            boolean hasAnswer = isAnswered.getAsBoolean();
            if (isKept(asked, source)) {
                return Futures.stop();
            }
            if (hasAnswer) {
                throw new SqlException(
                        SqlState.SNAPSHOT_TOO_OLD,
                        "freshet.min_frontier names a commit that source \"" + source
                                + "\" no longer has: since then it was put back from a copy, or has lost commits");
            }
            return Futures.againAfter(job.sleep(POLL));
        });
    }

    private boolean isKept(Frontier asked, String source) {
        long position = asked.position(source);
        Lives lives = witnesses.lives(source);
        String label = Frontier.lifeOf(source);
        if (asked.has(label)) {
            long life = asked.position(label);
            // A client may have joined a commit's frontier with a later one of a view.
            return lives != null
                    && (lives.have(life, position)
                            || (lives.include(life) && !lives.skip(position) && isInAnEra(asked, source)));
        }
        return !isSkipped(lives, position)
                && (!asked.has(Frontier.HISTORY)
                        || isInAnEra(asked, source)
                        || (lives != null && lives.have(Lives.UNNAMED, position)));
    }

    private static boolean isSkipped(@Nullable Lives lives, long position) {
        return lives != null && lives.skip(position);
    }

    private boolean isInAnEra(Frontier asked, String source) {
        return asked.has(Frontier.HISTORY) && cluster.history().hasEraOf(asked, source);
    }
}
