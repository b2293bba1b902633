package io.freshet.capture.follow;

import io.freshet.capture.log.Command;
import io.freshet.capture.log.PartCopy;
import io.freshet.catalog.Catalog;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Frees the tables that have been replaced, and what finished copies have left. */
final class UnusedTables {
    private static final Logger LOG = LoggerFactory.getLogger(UnusedTables.class);

    private final Try attempt;
    private final Map<Long, Long> unusedSinceNanos = new HashMap<>();

    UnusedTables(Try attempt) {
        this.attempt = attempt;
    }

    /** @param patience how long a table is kept once it is neither described nor in the catalog */
    void free(Set<Long> described, List<PartCopy> copies, Duration patience) {
        long now = attempt.env.nanoTime();
        Catalog catalog = attempt.catalog.latest();
        Set<Long> unused = new LinkedHashSet<>(attempt.log.tableIds());
        // A log that has stopped takes no end of a copy.
        Stream.concat(copies.stream(), attempt.log.copies().stream())
                .forEach(copy ->
                        List.of(copy.target(), copy.partial(), copy.gone()).forEach(unused::remove));
        unused.removeIf(id -> described.contains(id) || catalog.table(id).isPresent());
        unusedSinceNanos.keySet().retainAll(unused);
        for (long id : unused) {
            if (attempt.log.definition(id) == null) {
                attempt.append(new Command.Forget(id));
            } else if (now - unusedSinceNanos.computeIfAbsent(id, _ -> now) >= patience.toNanos()
                    && catalog.runningViews().stream()
                            .noneMatch(view -> view.plan().reads(id))) {
                LOG.info("Freeing an unused copy of source {}", attempt.source.name());
                attempt.append(new Command.Forget(id));
            }
        }
    }
}
