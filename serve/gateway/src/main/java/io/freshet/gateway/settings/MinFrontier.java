package io.freshet.gateway.settings;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.SourceDef;
import io.freshet.core.Frontier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a session has set as {@code freshet.min_frontier}, and what has been found out about that since. */
public final class MinFrontier {
    private LeastFrontier least = LeastFrontier.parse("");
    private Map<String, String> unfoundPlaces = Map.of();
    private List<String> uncheckedSources = List.of();
    private Frontier known = Frontier.EMPTY;

    /** What {@code freshet.wait_for} has reached, by the source's id. */
    private final Map<Long, Frontier> awaited = new HashMap<>(0);

    MinFrontier() {}

    /** By source, the sets of GTIDs in the setting that {@link #known} does not have yet. */
    public Map<String, String> unfoundPlaces() {
        return unfoundPlaces;
    }

    /** The sources of {@link #known} whose histories have not been checked since it was set. */
    public List<String> uncheckedSources() {
        return uncheckedSources;
    }

    /** The positions as they were set, with their labels. */
    public Frontier asked() {
        return least.positions();
    }

    public Frontier known() {
        return known;
    }

    public void noteFound(String source, long position) {
        Map<String, String> others = new HashMap<>(unfoundPlaces);
        others.remove(source);
        unfoundPlaces = others;
        known = known.join(Frontier.of(source, position));
    }

    public void noteChecked(String source) {
        uncheckedSources =
                uncheckedSources.stream().filter(other -> !other.equals(source)).toList();
    }

    /** Has the session's later reads reflect a position too. No rollback undoes that, since the client has been told that they will. */
    public void noteAwaited(SourceDef source, long position) {
        awaited.merge(source.id(), Frontier.of(source.name(), position), Frontier::join);
    }

    /** The positions that it has waited for. Those of a dropped source say nothing of another that takes its name. */
    public Frontier awaitedIn(Catalog catalog) {
        if (awaited.isEmpty()) {
            return Frontier.EMPTY;
        }
        awaited.keySet()
                .retainAll(catalog.followed().stream().map(SourceDef::id).toList());
        return awaited.values().stream().reduce(Frontier.EMPTY, Frontier::join);
    }

    /** As a client is shown it. */
    String text() {
        return new LeastFrontier(awaited.values().stream().reduce(least.positions(), Frontier::join), least.places())
                .toString();
    }

    void forgetAwaited() {
        awaited.clear();
    }

    void use(LeastFrontier asked) {
        if (!asked.equals(least)) {
            Frontier positions = asked.positions().withoutLabels();
            uncheckedSources = positions.sources().stream()
                    .filter(source -> uncheckedSources.contains(source)
                            || !known.has(source)
                            || known.position(source) != positions.position(source))
                    .toList();
            least = asked;
            unfoundPlaces = asked.places();
            known = positions;
        }
    }
}
