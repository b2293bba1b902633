package io.freshet.gateway.rows;

import io.freshet.core.row.RowBatch;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.mirror.contents.LazyRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The rows of several sources, one after another. A source is not polled until those before it have ended. */
public final class Concatenation implements RowSource {
    private final Deque<RowSource> left;

    public Concatenation(List<RowSource> parts) {
        this.left = new ArrayDeque<>(parts);
    }

    @Override
    public @Nullable RowBatch poll() {
        while (!left.isEmpty()) {
            RowBatch rows = left.getFirst().poll();
            if (rows != null || !left.getFirst().ended()) {
                return rows;
            }
            left.removeFirst().close();
        }
        return null;
    }

    @Override
    public boolean ended() {
        return left.stream().allMatch(RowSource::ended);
    }

    @Override
    public CompletableFuture<Done> await(Job job) {
        return left.isEmpty() ? Futures.done() : left.getFirst().await(job);
    }

    @Override
    public @Nullable List<RowBatch> rest() {
        List<List<RowBatch>> parts = new ArrayList<>();
        for (RowSource part : left) {
            List<RowBatch> rest = part.rest();
            if (rest == null) {
                return null;
            }
            parts.add(rest);
        }
        return LazyRows.joined(parts);
    }

    @Override
    public void close() {
        left.forEach(RowSource::close);
    }
}
