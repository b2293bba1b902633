package io.freshet.cli.status;

import io.freshet.bench.wire.Endpoint;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One row of {@code freshet.views}. A view that is still filling has no frontier and no lag. */
public record ViewStatus(
        String name,
        @Nullable String frontier,
        @Nullable Long lagMs,
        List<String> workers,
        @Nullable String waitingFor) {
    private static final Pattern NODE_NAME = Pattern.compile("[\\w.-]+");
    /** How long the other gateways get once one has answered. */
    private static final Duration AFTER_FIRST = Duration.ofMillis(400);

    /**
     * Asks all the gateways, since one may be dead, paused or cut off, and takes the answer in which the fewest views
     * wait. The result is empty if every one fails.
     */
    static CompletableFuture<Optional<List<ViewStatus>>> ask(Collection<Endpoint> gateways, Deadline deadline) {
        List<CompletableFuture<Optional<List<ViewStatus>>>> answers = gateways.stream()
                .map(gateway -> CompletableFuture.supplyAsync(
                        () -> query(gateway), Thread.ofPlatform().daemon()::start))
                .toList();
        CompletableFuture<Void> enough = CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new));
        for (CompletableFuture<Optional<List<ViewStatus>>> answer : answers) {
            var _ = answer.thenAccept(views -> views.ifPresent(_ ->
                    enough.completeOnTimeout(null, deadline.cap(AFTER_FIRST).toMillis(), TimeUnit.MILLISECONDS)));
        }
        return enough.thenApply(_ -> answers.stream()
                .flatMap(answer -> answer.getNow(Optional.empty()).stream())
                .min(Comparator.comparingLong(ViewStatus::countWaiting)));
    }

    private static long countWaiting(List<ViewStatus> views) {
        return views.stream()
                .map(ViewStatus::waitingFor)
                .filter(Objects::nonNull)
                .count();
    }

    private static Optional<List<ViewStatus>> query(Endpoint gateway) {
        try (Connection connection = gateway.connect();
                Statement sql = connection.createStatement();
                ResultSet row =
                        sql.executeQuery("SELECT name, frontier, lag_ms, workers, waiting_for FROM freshet.views")) {
            List<ViewStatus> views = new ArrayList<>();
            while (row.next()) {
                String lag = row.getString(3);
                List<String> workers = NODE_NAME
                        .matcher(Objects.requireNonNullElse(row.getString(4), ""))
                        .results()
                        .map(MatchResult::group)
                        .toList();
                views.add(new ViewStatus(
                        row.getString(1),
                        row.getString(2),
                        lag == null ? null : Long.valueOf(lag),
                        workers,
                        row.getString(5)));
            }
            views.sort(Comparator.comparing(ViewStatus::name));
            return Optional.of(views);
        } catch (SQLException e) {
            return Optional.empty();
        }
    }
}
